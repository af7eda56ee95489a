package dev.carpool.storage.columnar;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns and dictionaries that a set of {@link ColumnBlock}s share. Column 0 is {@link Cells#SITE}. */
public final class BlockLayout {
    static final int SITE_INDEX = 0;

    /** The index of the date column, or -1. */
    final int dateIndex;

    private final List<Column> columns;
    private final List<String> names;
    private final List<ValueDictionary> dictionaries;
    private final Set<String> keyNames;

    /**
     * @param batchColumns the columns of the batches, without the site
     * @param keyNames the columns to store as dictionary codes: those that rows are grouped or filtered by. The
     *     others are stored as numbers, and are coded in addition when an aggregation first needs that.
     * @param dateName a date column without NULLs, by which scans skip rows; null if there is none
     * @param dictionaries returns the dictionary of a column, or of {@link Cells#SITE}. Layouts that share a dictionary
     *     share the evaluation of expressions over it.
     */
    public BlockLayout(
            List<Column> batchColumns,
            Set<String> keyNames,
            @Nullable String dateName,
            Function<Column, ValueDictionary> dictionaries) {
        this.columns =
                Stream.concat(Stream.of(Cells.SITE), batchColumns.stream()).toList();
        this.names = columns.stream().map(Column::name).toList();
        this.dictionaries = columns.stream().map(dictionaries).toList();
        this.keyNames = Set.copyOf(keyNames);
        this.dateIndex = dateName == null ? -1 : getIndex(dateName);
    }

    /** Creates a layout with dictionaries of its own. */
    public BlockLayout(List<Column> batchColumns, Set<String> keyNames, @Nullable String dateName) {
        this(batchColumns, keyNames, dateName, column -> new ValueDictionary(column.type()));
    }

    /** Returns the site column, then the columns of the batches. */
    public List<Column> getColumns() {
        return columns;
    }

    /** Returns the dictionary of each column. */
    public List<ValueDictionary> getDictionaries() {
        return dictionaries;
    }

    /** Packs the rows of one site. Throws DATA_CORRUPTED if the batch has other columns than this layout. */
    public ColumnBlock createBlock(int siteId, ColumnBatch batch) {
        if (batch.columns().size() != columns.size() - 1) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Batch does not match its layout: columnCount=%d, expectedColumnCount=%d"
                            .formatted(batch.columns().size(), columns.size() - 1));
        }
        return ColumnBlock.pack(this, siteId, batch);
    }

    /** Reads a block that {@link ColumnBlock#toBytes} wrote with this instance, whose dictionaries it refers to. */
    public ColumnBlock readBlock(ByteBuffer input) {
        return ColumnBlock.read(this, input);
    }

    int getIndex(String name) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException("Unknown column: name=%s, columns=%s".formatted(name, names));
        }
        return index;
    }

    ValueDictionary getDictionary(int columnIndex) {
        return dictionaries.get(columnIndex);
    }

    boolean isKey(int columnIndex) {
        return columnIndex == SITE_INDEX
                || columnIndex == dateIndex
                || keyNames.contains(names.get(columnIndex))
                || !ValueDictionary.isOrderedInteger(columns.get(columnIndex).type());
    }
}
