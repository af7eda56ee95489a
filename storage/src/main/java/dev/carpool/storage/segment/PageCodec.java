package dev.carpool.storage.segment;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowOrder;
import dev.carpool.storage.columnar.RunBitmap;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnVector;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The format of a page, which holds one column of one block. It starts with the kind of its dictionary, if the column has
 * text or the integer that represents NULL. Then come an encoding, and the numbers or codes in that encoding.
 */
final class PageCodec {
    private static final int NO_DICTIONARY = 0;
    private static final int NUMBER_DICTIONARY = 1;
    private static final int TEXT_DICTIONARY = 2;

    private static final int PLAIN = 0;
    private static final int RUNS = 1;
    private static final int COMMON_VALUE = 2;
    private static final int PREDICTED_BY_PARENT = 3;

    /** A smaller block is written plainly, since its size does not matter and its latency does. */
    static final int MIN_ANALYZED_ROWS = 128;

    private PageCodec() {}

    /** A column as integers: its numbers, or the codes of a dictionary of its own. */
    static final class Integers {
        final long[] values;
        private final @Nullable ColumnVector dictionary;

        private Integers(long[] values, @Nullable ColumnVector dictionary) {
            this.values = values;
            this.dictionary = dictionary;
        }

        static Integers of(ColumnVector vector) {
            long[] numbers = PackedColumn.toNumbers(vector);
            if (numbers != null) {
                return new Integers(numbers, null);
            }
            ValueDictionary dictionary = createDictionary(vector);
            return new Integers(
                    dictionary.encode(vector),
                    dictionary.decode(LongStream.range(0, dictionary.size()).toArray()));
        }

        Integers selectRows(int[] rows) {
            return new Integers(RowOrder.selectValues(values, rows), dictionary);
        }
    }

    /** {@code parent} is null for the block's parent column, and if it has none. */
    static byte[] encode(Integers column, Prediction.@Nullable Contexts parent) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream output = new DataOutputStream(bytes)) {
            writeDictionary(output, column.dictionary);
            writeIntegers(output, column.values, parent);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** {@code parentPage} returns the page of the block's parent column. */
    static PackedColumn decode(byte[] page, int rowCount, Supplier<byte[]> parentPage) {
        ByteBuffer input = ByteBuffer.wrap(page);
        ValueDictionary dictionary = readDictionary(input);
        int encoding = input.get();
        RunBitmap runs = encoding == RUNS ? new RunBitmap(IntegerCodec.readBits(input, rowCount)) : null;
        return PackedColumn.pack(
                readIntegers(input, encoding, runs == null ? rowCount : runs.getRunCount(), parentPage),
                dictionary,
                runs);
    }

    private static void writeIntegers(DataOutputStream output, long[] values, Prediction.@Nullable Contexts parent)
            throws IOException {
        boolean isAnalyzed = values.length >= MIN_ANALYZED_ROWS;
        RunBitmap runs = isAnalyzed ? RunBitmap.findRuns(values) : null;
        if (runs != null) {
            output.writeByte(RUNS);
            IntegerCodec.writeBits(output, runs.getWords());
            IntegerCodec.write(output, runs.selectRunValues(values));
            return;
        }
        Prediction common =
                isAnalyzed ? new Prediction(values, Prediction.Contexts.createConstant(values.length)) : null;
        Prediction predicted = parent == null ? null : new Prediction(values, parent);
        int commonCount = common == null ? values.length : common.getStoredValueCount();
        // The bitmap of the exceptions costs about a fifth of a value, and reading the parent costs time.
        if (predicted != null && predicted.getStoredValueCount() < 0.7 * commonCount) {
            output.writeByte(PREDICTED_BY_PARENT);
            predicted.write(output);
        } else if (common != null && commonCount > 1 && commonCount < 0.6 * values.length) {
            output.writeByte(COMMON_VALUE);
            common.write(output);
        } else {
            output.writeByte(PLAIN);
            IntegerCodec.write(output, values);
        }
    }

    private static long[] readIntegers(ByteBuffer input, int encoding, int count, Supplier<byte[]> parentPage) {
        return switch (encoding) {
            case COMMON_VALUE -> Prediction.read(input, Prediction.Contexts.createConstant(count));
            case PREDICTED_BY_PARENT -> {
                ByteBuffer parent = ByteBuffer.wrap(parentPage.get());
                readDictionary(parent);
                yield Prediction.read(
                        input, Prediction.Contexts.of(readIntegers(parent, parent.get(), count, parentPage)));
            }
            default -> IntegerCodec.read(input, count);
        };
    }

    /** Writes the UTF-8 length of each entry's text, and then the texts. */
    private static void writeDictionary(DataOutputStream output, @Nullable ColumnVector entries) throws IOException {
        output.writeByte(
                entries == null
                        ? NO_DICTIONARY
                        : entries instanceof ColumnVector.Longs ? NUMBER_DICTIONARY : TEXT_DICTIONARY);
        if (entries == null) {
            return;
        }
        ByteArrayOutputStream texts = new ByteArrayOutputStream();
        long[] lengths = new long[entries.size()];
        for (int index = 0; index < lengths.length; index++) {
            String text = ColumnBatches.getText(entries, index);
            byte[] bytes = text == null ? new byte[0] : text.getBytes(StandardCharsets.UTF_8);
            lengths[index] = text == null ? PackedColumn.NULL : bytes.length;
            texts.writeBytes(bytes);
        }
        output.writeInt(lengths.length);
        IntegerCodec.write(output, lengths);
        output.writeInt(texts.size());
        IntegerCodec.writeBytes(output, texts.toByteArray());
    }

    private static @Nullable ValueDictionary readDictionary(ByteBuffer input) {
        int kind = input.get();
        if (kind == NO_DICTIONARY) {
            return null;
        }
        long[] lengths = IntegerCodec.read(input, input.getInt());
        byte[] bytes = IntegerCodec.readBytes(input, input.getInt());
        List<@Nullable String> texts = new ArrayList<>();
        long[] numbers = new long[lengths.length];
        BitSet nulls = new BitSet();
        int offset = 0;
        for (int index = 0; index < lengths.length; index++) {
            String text = lengths[index] == PackedColumn.NULL
                    ? null
                    : new String(bytes, offset, (int) lengths[index], StandardCharsets.UTF_8);
            offset += (int) Math.max(0, lengths[index]);
            texts.add(text);
            nulls.set(index, text == null);
            numbers[index] = (kind == NUMBER_DICTIONARY && text != null) ? Long.parseLong(text) : 0;
        }
        ColumnVector entries =
                kind == NUMBER_DICTIONARY ? new ColumnVector.Longs(numbers, nulls) : new ColumnVector.Texts(texts);
        ValueDictionary dictionary = createDictionary(entries);
        dictionary.encode(entries);
        return dictionary;
    }

    /** These two types keep every value as it is. */
    private static ValueDictionary createDictionary(ColumnVector vector) {
        return new ValueDictionary(vector instanceof ColumnVector.Longs ? SqlType.BIGINT : SqlType.TEXT);
    }
}
