package dev.carpool.engine.table;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The signed rows of one site's table, up to the site's head version: the commit version, the weight, then columns of
 * the table. It is immutable.
 *
 * @param startVersions the logged columns. For each, the log has every change after that version, on all dates. Earlier
 *     rows remain only where a segment still needs them, and are NULL in a column that was not logged then.
 * @param chunks in the order of their versions
 */
public record ChangeLog(Map<String, Long> startVersions, List<Segment> chunks) {
    public static final ChangeLog EMPTY = new ChangeLog(Map.of(), List.of());

    /** Merging stops at this size, which bounds the time of one append. */
    private static final int MAX_MERGED_ROWS = 65_536;

    private static final int MAX_MERGED_BYTES = 8 << 20;

    /** Chooses the rows of a log. */
    interface RowSelector {
        /** Returns 1 to take a row, -1 to take it with its weight negated, and 0 to leave it out. */
        int getSign(long version, int date);
    }

    /** Returns the version after which the log is complete for some columns; Long.MAX_VALUE if it lacks one. */
    public long getStartVersion(Collection<String> columnNames) {
        long startVersion = columnNames.isEmpty() ? Long.MAX_VALUE : 0;
        for (String name : columnNames) {
            startVersion = Math.max(startVersion, startVersions.getOrDefault(name, Long.MAX_VALUE));
        }
        return startVersion;
    }

    public long getRowCount() {
        return chunks.stream().mapToLong(Segment::getRowCount).sum();
    }

    /** Returns the size of all rows, which a read may decode at once. */
    public long getDecodedBytes() {
        return chunks.stream().mapToLong(Segment::getDecodedBytes).sum();
    }

    /** Adds all changes after fromVersion, where this log ends. Other columns than those given leave the log. */
    public ChangeLog appendRows(TableSchema table, long fromVersion, List<String> columnNames, List<ColumnBatch> rows) {
        Map<String, Long> newStartVersions = columnNames.stream()
                .collect(Collectors.toUnmodifiableMap(
                        name -> name, name -> Math.min(fromVersion, startVersions.getOrDefault(name, fromVersion))));
        if (ColumnBatches.countRows(rows) == 0) {
            return new ChangeLog(newStartVersions, chunks);
        }
        // Chunk sizes fall geometrically, so a log has few chunks and a row is rewritten few times.
        List<Segment> kept = new ArrayList<>(chunks);
        List<ColumnBatch> merged = new ArrayList<>(rows);
        while (!kept.isEmpty()
                && kept.getLast().getRowCount() <= Math.min(MAX_MERGED_ROWS, 2 * ColumnBatches.countRows(merged))
                && kept.getLast().getDecodedBytes()
                                + merged.stream()
                                        .mapToLong(ColumnBatch::getDecodedBytes)
                                        .sum()
                        <= MAX_MERGED_BYTES) {
            merged.addAll(0, selectRows(kept.removeLast(), table, columnNames, (_, _) -> 1));
        }
        kept.add(createChunk(table, columnNames, merged));
        return new ChangeLog(newStartVersions, List.copyOf(kept));
    }

    /** Returns the log as it was when it ended at a version. */
    public ChangeLog removeRowsAfter(TableSchema table, long endVersion) {
        return retainRows(table, 0, (version, _) -> version <= endVersion ? 1 : 0);
    }

    /** Returns a log that is complete only after startVersion, with the selected rows. */
    ChangeLog retainRows(TableSchema table, long startVersion, RowSelector selector) {
        List<String> columnNames = startVersions.keySet().stream().sorted().toList();
        List<Segment> retained = new ArrayList<>();
        for (Segment chunk : chunks) {
            long rowCount = DecodingLimiter.PROCESS.call(
                    chunk.getDecodedBytes(),
                    () -> ColumnBatches.countRows(selectRows(chunk, table, List.of(), selector)));
            if (rowCount == chunk.getRowCount()) {
                retained.add(chunk);
            } else if (rowCount > 0) {
                retained.add(DecodingLimiter.PROCESS.call(
                        chunk.getDecodedBytes(),
                        () -> createChunk(table, columnNames, selectRows(chunk, table, columnNames, selector))));
            }
        }
        return new ChangeLog(startVersions, List.copyOf(retained)).withStartVersion(startVersion);
    }

    /** Returns a log that claims to be complete only after startVersion. */
    ChangeLog withStartVersion(long startVersion) {
        Map<String, Long> raised = new HashMap<>(startVersions);
        raised.replaceAll((_, version) -> Math.max(version, startVersion));
        return new ChangeLog(Map.copyOf(raised), chunks);
    }

    /** Returns the selected rows: the version, the weight times the sign, then the columns. */
    List<ColumnBatch> selectRows(TableSchema table, List<String> columnNames, RowSelector selector) {
        return chunks.stream()
                .flatMap(chunk -> selectRows(chunk, table, columnNames, selector).stream())
                .toList();
    }

    /** Returns the sign with which a change belongs to the difference from one version to another, which may be older. */
    static int getSign(long changeVersion, long fromVersion, long toVersion) {
        return (changeVersion <= toVersion ? 1 : 0) - (changeVersion <= fromVersion ? 1 : 0);
    }

    private static List<ColumnBatch> selectRows(
            Segment chunk, TableSchema table, List<String> columnNames, RowSelector selector) {
        Optional<String> dateName = table.findDateColumn().map(ColumnSchema::name);
        List<ColumnBatch> batches = new ArrayList<>();
        for (int block = 0; block < chunk.getBlockCount(); block++) {
            ColumnBatch header = chunk.readBlock(
                    block,
                    Stream.concat(Stream.of(HistoryTable.VERSION.name(), Segment.WEIGHT.name()), dateName.stream())
                            .toList());
            ColumnVector.Longs versions = (ColumnVector.Longs) header.columns().get(0);
            ColumnVector.Longs weights = (ColumnVector.Longs) header.columns().get(1);
            long[] signedWeights = new long[header.rowCount()];
            Arrays.setAll(
                    signedWeights,
                    row -> weights.get(row)
                            * selector.getSign(
                                    versions.get(row),
                                    dateName.isEmpty()
                                            ? 0
                                            : DateRuns.readDate(header.columns().get(2), row)));
            int[] rows = IntStream.range(0, signedWeights.length)
                    .filter(row -> signedWeights[row] != 0)
                    .toArray();
            if (rows.length > 0) {
                List<ColumnVector> vectors = new ArrayList<>(List.of(
                        versions.selectRows(rows),
                        ColumnVector.Longs.of(signedWeights).selectRows(rows)));
                for (Column column : TableRows.getColumns(table, columnNames)) {
                    vectors.add(
                            chunk.getColumns().contains(column)
                                    ? chunk.readBlock(block, List.of(column.name()))
                                            .columns()
                                            .getFirst()
                                            .selectRows(rows)
                                    : TableRows.createNulls(column.type(), rows.length));
                }
                batches.add(new ColumnBatch(rows.length, vectors));
            }
        }
        return batches;
    }

    private static Segment createChunk(TableSchema table, List<String> columnNames, List<ColumnBatch> rows) {
        return Segment.of(TableRows.getColumns(table, columnNames, HistoryTable.VERSION, Segment.WEIGHT), null, rows);
    }
}
