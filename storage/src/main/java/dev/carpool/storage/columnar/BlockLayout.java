package dev.carpool.storage.columnar;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns that a scan finds in a set of blocks besides {@link AggregateRows#SITE}, and their dictionaries. */
public final class BlockLayout {
    final List<String> names;
    final @Nullable String dateName;

    private final Map<String, ValueDictionary> dictionaries = new HashMap<>();
    private final Set<String> codedNames;

    /**
     * @param keyNames the columns to read as dictionary codes: those that rows are grouped or filtered by, unless they are
     *     nearly unique. The others are read as numbers, and as codes only where DuckDB must evaluate an expression.
     * @param dateName the date column, by which scans skip rows; null if there is none
     * @param dictionaryFactory returns the dictionary of a column, or of {@link AggregateRows#SITE}. Layouts that share a
     *     dictionary share the evaluation of expressions over it.
     */
    public BlockLayout(
            List<Column> columns,
            Set<String> keyNames,
            @Nullable String dateName,
            Function<Column, ValueDictionary> dictionaryFactory) {
        this.names = columns.stream().map(Column::name).toList();
        this.dateName = dateName;
        codedNames = new HashSet<>(keyNames);
        dictionaries.put(AggregateRows.SITE.name(), dictionaryFactory.apply(AggregateRows.SITE));
        for (Column column : columns) {
            dictionaries.put(column.name(), dictionaryFactory.apply(column));
            if (!ValueDictionary.isOrderedInteger(column.type())) {
                codedNames.add(column.name());
            }
        }
    }

    /** Creates a layout with dictionaries of its own. */
    public BlockLayout(List<Column> columns, Set<String> keyNames, @Nullable String dateName) {
        this(columns, keyNames, dateName, column -> new ValueDictionary(column.type()));
    }

    public List<String> getNames() {
        return names;
    }

    /** Packs the rows of one site. Throws DATA_CORRUPTED if the batch has other columns than this layout. */
    public ColumnBlock createBlock(int siteId, ColumnBatch batch) {
        if (batch.columns().size() != names.size()) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Batch does not match its layout: columnCount=%d, expectedColumnCount=%d"
                            .formatted(batch.columns().size(), names.size()));
        }
        List<long[]> values = new ArrayList<>();
        @Nullable ValueDictionary[] used = new ValueDictionary[names.size()];
        for (int index = 0; index < names.size(); index++) {
            ColumnVector vector = batch.columns().get(index);
            ValueDictionary dictionary = getDictionary(names.get(index));
            long[] numbers = isCoded(names.get(index)) && !names.get(index).equals(dateName)
                    ? null
                    : PackedColumn.toNumbers(vector);
            used[index] = numbers == null ? dictionary : null;
            values.add(numbers == null ? dictionary.encode(vector) : numbers);
        }
        return ColumnBlock.pack(
                siteId,
                batch.rowCount(),
                names,
                values,
                index -> used[index],
                dateName == null ? -1 : names.indexOf(dateName));
    }

    /**
     * Returns the rows of a block in this layout's representations, and sorted by its date.
     *
     * @param sourceNames for each column, its name in the block
     */
    public ColumnBlock convertBlock(Block block, List<String> sourceNames) {
        List<PackedColumn> columns = IntStream.range(0, names.size())
                .mapToObj(index -> block.getColumn(new ColumnForm(
                        sourceNames.get(index), null, getForm(names.get(index)).dictionary())))
                .toList();
        return ColumnBlock.sortColumns(
                block.getSiteId(),
                block.getRowCount(),
                names,
                columns,
                dateName == null ? -1 : names.indexOf(dateName));
    }

    /** Returns the representation in which scans read a column by default. */
    public ColumnForm getForm(String name) {
        return new ColumnForm(name, null, isCoded(name) ? getDictionary(name) : null);
    }

    /** Returns a representation that also exists for decimals beyond 64 bits. */
    public ColumnForm getIdentityForm(Column column) {
        return column.type().precision() > FunctionCompiler.MAX_LONG_DIGITS
                ? new ColumnForm(column.name(), null, getDictionary(column.name()))
                : getForm(column.name());
    }

    ValueDictionary getDictionary(String name) {
        return Objects.requireNonNull(
                dictionaries.get(name), () -> "Unknown column: name=%s, columns=%s".formatted(name, names));
    }

    boolean isCoded(String name) {
        return isConstant(name) || codedNames.contains(name);
    }

    /** Returns whether a column has one value in each run of a block's {@link DateRuns}. */
    boolean isConstant(String name) {
        return name.equals(dateName) || name.equals(AggregateRows.SITE.name());
    }
}
