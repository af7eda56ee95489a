package dev.carpool.storage.columnar;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Some rows of several blocks of one site, as one undated block. It gathers a column when that is first read. */
public final class ConcatenatedBlock implements Block {
    private final int siteId;
    private final List<Block> parts;
    private final DateRuns dateRuns;
    private final Map<ColumnForm, PackedColumn> columns = new ConcurrentHashMap<>();

    private ConcatenatedBlock(int siteId, List<Block> parts) {
        this.siteId = siteId;
        this.parts = parts;
        dateRuns = DateRuns.createUndated(
                Math.toIntExact(parts.stream().mapToLong(Block::getRowCount).sum()));
    }

    /** Returns all rows of some blocks. A single block is returned as it is. */
    public static Block concatenate(int siteId, List<Block> parts) {
        return parts.size() == 1 ? parts.getFirst() : new ConcatenatedBlock(siteId, parts);
    }

    @Override
    public int getSiteId() {
        return siteId;
    }

    @Override
    public DateRuns getDateRuns() {
        return dateRuns;
    }

    @Override
    public PackedColumn getColumn(ColumnForm form) {
        return columns.computeIfAbsent(
                form,
                _ -> PackedColumn.concatenate(
                        parts.stream().map(part -> part.getColumn(form)).toList(),
                        parts.stream().mapToInt(Block::getRowCount).toArray(),
                        form.dictionary()));
    }
}
