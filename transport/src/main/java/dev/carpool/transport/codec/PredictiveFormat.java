package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The body of a {@link Compression#COMPACT} chunk: the text dictionaries, then one arithmetic code with the columns'
 * headers, their plans, and the rows. NULL is a value just below a column's others.
 */
final class PredictiveFormat {
    private static final int DICTIONARY_LEVEL = 12;
    private static final int HAS_DICTIONARY = 1;
    private static final int HAS_NULLS = 2;
    private static final int IS_CONSTANT = 4;
    private static final int HEADER_VALUES_PER_COLUMN = 8;

    /** The header's fields, each with its own statistics. */
    private enum Field {
        FLAGS,
        DIVISOR,
        VALUE,
        KEY_COUNT,
        COLUMN,
        KIND,
        BASE,
        OFFSET,
        OFFSET_SIGN,
        FIRST_GROUP,
        SECOND_GROUP,
        UNIT,
        CONTEXT
    }

    private final IntegerModel header;

    private PredictiveFormat(BitCoder coder, int columnCount) {
        header = new IntegerModel(coder, HEADER_VALUES_PER_COLUMN * columnCount);
    }

    /** Returns false if there are no values, or a column has NULLs and no value is left to stand for them. */
    static boolean canWrite(List<IntegerColumn> columns) {
        return !columns.isEmpty()
                && columns.getFirst().values.length > 0
                && columns.stream().allMatch(column -> column.nulls.isEmpty() || findMinimum(column) != Long.MIN_VALUE);
    }

    static void write(ByteArrayOutputStream output, List<IntegerColumn> columns) {
        ByteArrayOutputStream dictionaries = new ByteArrayOutputStream();
        columns.forEach(column -> Optional.ofNullable(column.dictionary)
                .ifPresent(texts -> IntegerColumn.writeDictionary(dictionaries, texts)));
        PlaneFormat.writeCompressed(output, dictionaries.toByteArray(), DICTIONARY_LEVEL);
        BitCoder.Encoder coder = new BitCoder.Encoder(output);
        PredictiveFormat format = new PredictiveFormat(coder, columns.size());
        long[][] values = new long[columns.size()][];
        List<Integer> varyingColumns = new ArrayList<>();
        for (int index = 0; index < values.length; index++) {
            values[index] = format.writeColumnHeader(columns.get(index));
            if (!isConstant(values[index])) {
                varyingColumns.add(index);
            }
        }
        if (!varyingColumns.isEmpty()) {
            PlanSearch search = new PlanSearch(values, varyingColumns);
            format.codeRows(coder, values, search.findPlans(), search.getKeyCount());
        }
        coder.finish();
    }

    static List<IntegerColumn> read(ByteBuffer input, int rowCount, int columnCount) {
        ByteBuffer dictionaries = PlaneFormat.readCompressed(input);
        BitCoder coder = new BitCoder.Decoder(input);
        PredictiveFormat format = new PredictiveFormat(coder, columnCount);
        List<IntegerColumn> columns = new ArrayList<>();
        Map<IntegerColumn, Long> nullValues = new HashMap<>();
        int varyingCount = 0;
        for (int index = 0; index < columnCount; index++) {
            int flags = format.codeInt(Field.FLAGS, 0);
            long divisor = format.code(Field.DIVISOR, 0) + 1;
            IntegerColumn column = new IntegerColumn(
                    new long[rowCount],
                    new BitSet(),
                    divisor,
                    (flags & HAS_DICTIONARY) != 0 ? IntegerColumn.readDictionary(dictionaries) : null);
            // A constant column with NULLs has nothing else, so one value serves both flags.
            long value = (flags & (HAS_NULLS | IS_CONSTANT)) != 0 ? format.code(Field.VALUE, 0) : 0;
            Arrays.fill(column.values, value);
            if ((flags & HAS_NULLS) != 0) {
                nullValues.put(column, value);
            }
            varyingCount += (flags & IS_CONSTANT) == 0 ? 1 : 0;
            columns.add(column);
        }
        if (varyingCount > 0) {
            ColumnPlan unknown = new ColumnPlan(0, Predictor.of(Predictor.Kind.ORIGIN), 0, 1, Predictor.NONE);
            format.codeRows(
                    coder,
                    columns.stream().map(column -> column.values).toArray(long[][]::new),
                    Collections.nCopies(varyingCount, unknown),
                    0);
        }
        nullValues.forEach(PredictiveFormat::restoreNulls);
        return columns;
    }

    /** Returns the column's values with NULLs replaced. */
    private long[] writeColumnHeader(IntegerColumn column) {
        boolean hasNulls = !column.nulls.isEmpty();
        long[] values = hasNulls ? column.values.clone() : column.values;
        long nullValue = hasNulls ? findMinimum(column) - 1 : 0;
        column.nulls.stream().forEach(row -> values[row] = nullValue);
        int flags = (column.dictionary != null ? HAS_DICTIONARY : 0)
                | (hasNulls ? HAS_NULLS : 0)
                | (isConstant(values) ? IS_CONSTANT : 0);
        code(Field.FLAGS, flags);
        code(Field.DIVISOR, column.divisor - 1);
        if ((flags & (HAS_NULLS | IS_CONSTANT)) != 0) {
            code(Field.VALUE, hasNulls ? nullValue : values[0]);
        }
        return values;
    }

    /** The decoder passes placeholders for {@code plans} and {@code keyCount}. */
    private void codeRows(BitCoder coder, long[][] values, List<ColumnPlan> plans, int keyCount) {
        int codedKeyCount = codeInt(Field.KEY_COUNT, keyCount);
        List<ColumnPlan> codedPlans = new ArrayList<>();
        for (ColumnPlan plan : plans) {
            int nextColumn = codedPlans.isEmpty() ? 0 : codedPlans.getLast().column() + 1;
            codedPlans.add(new ColumnPlan(
                    nextColumn + codeInt(Field.COLUMN, plan.column() - nextColumn),
                    codePredictor(plan.predictor()),
                    code(Field.VALUE, plan.origin()),
                    code(Field.UNIT, plan.unit() - 1) + 1,
                    codeColumn(Field.CONTEXT, plan.contextColumn())));
        }
        new RowCoder(coder, values, codedPlans, codedKeyCount).codeRows(values[0].length);
    }

    private Predictor codePredictor(Predictor predictor) {
        List<Predictor.Kind> kinds = List.of(Predictor.Kind.values());
        Predictor.Kind kind = kinds.get(codeInt(Field.KIND, kinds.indexOf(predictor.kind())));
        return kind == Predictor.Kind.ORIGIN
                ? Predictor.of(kind)
                : new Predictor(
                        kind,
                        codeColumn(Field.BASE, predictor.base()),
                        codeColumn(Field.OFFSET, predictor.offset()),
                        codeInt(Field.OFFSET_SIGN, predictor.offsetSign()),
                        codeColumn(Field.FIRST_GROUP, predictor.firstGroup()),
                        codeColumn(Field.SECOND_GROUP, predictor.secondGroup()));
    }

    private int codeColumn(Field field, int column) {
        return codeInt(field, column - Predictor.NONE) + Predictor.NONE;
    }

    private int codeInt(Field field, int value) {
        return Math.toIntExact(code(field, value));
    }

    private long code(Field field, long value) {
        int context = field.name().hashCode();
        header.setContexts(context, context, context, context);
        return header.codeValue(value, 1);
    }

    private static void restoreNulls(IntegerColumn column, long nullValue) {
        for (int row = 0; row < column.values.length; row++) {
            if (column.values[row] == nullValue) {
                column.nulls.set(row);
                column.values[row] = 0;
            }
        }
    }

    private static long findMinimum(IntegerColumn column) {
        return IntStream.range(0, column.values.length)
                .filter(row -> !column.nulls.get(row))
                .mapToLong(row -> column.values[row])
                .min()
                .orElse(1);
    }

    private static boolean isConstant(long[] values) {
        return Arrays.stream(values).allMatch(value -> value == values[0]);
    }
}
