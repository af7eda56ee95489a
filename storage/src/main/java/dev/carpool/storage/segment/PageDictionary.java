package dev.carpool.storage.segment;

import com.github.luben.zstd.Zstd;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnVector;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The dictionary of a page whose column has text, or the integer that represents NULL. Its entries are stored as text. */
final class PageDictionary {
    static final int NONE = 0;
    private static final int NUMBERS = 1;
    private static final int TEXTS = 2;
    private static final int MIN_COMPRESSED_BYTES = 256;

    private PageDictionary() {}

    /** These two types keep every value as it is. */
    static ValueDictionary create(ColumnVector vector) {
        return new ValueDictionary(vector instanceof ColumnVector.Longs ? SqlType.BIGINT : SqlType.TEXT);
    }

    /** Writes the kind, the UTF-8 length of each entry's text, and then the texts. */
    static void write(DataOutputStream output, ColumnVector entries) throws IOException {
        ByteArrayOutputStream texts = new ByteArrayOutputStream();
        long[] lengths = new long[entries.size()];
        for (int index = 0; index < lengths.length; index++) {
            String text = ColumnBatches.getText(entries, index);
            byte[] bytes = text == null ? new byte[0] : text.getBytes(StandardCharsets.UTF_8);
            lengths[index] = text == null ? PackedColumn.NULL : bytes.length;
            texts.writeBytes(bytes);
        }
        output.writeInt(entries instanceof ColumnVector.Longs ? NUMBERS : TEXTS);
        PackedIntegers.write(output, lengths);
        byte[] bytes = texts.toByteArray();
        byte[] compressed = bytes.length < MIN_COMPRESSED_BYTES ? bytes : Zstd.compress(bytes, 1);
        byte[] stored = compressed.length < bytes.length ? compressed : bytes;
        output.writeInt(bytes.length);
        output.writeInt(stored.length);
        output.write(stored);
    }

    static ValueDictionary read(PageReader page, int offset) {
        PackedIntegers lengths = new PackedIntegers(page, offset + Integer.BYTES);
        int length = page.readInt(lengths.endOffset);
        byte[] stored =
                page.readBytes(lengths.endOffset + 2 * Integer.BYTES, page.readInt(lengths.endOffset + Integer.BYTES));
        return parseEntries(page.readInt(offset), lengths.readAll(), decompressBytes(stored, length));
    }

    /** Bytes that compression would not shorten are stored as they are. */
    static byte[] decompressBytes(byte[] stored, int length) {
        return stored.length == length ? stored : Zstd.decompress(stored, length);
    }

    static ValueDictionary parseEntries(int kind, long[] lengths, byte[] bytes) {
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
            numbers[index] = (kind == NUMBERS && text != null) ? Long.parseLong(text) : 0;
        }
        ColumnVector entries = kind == NUMBERS ? new ColumnVector.Longs(numbers, nulls) : new ColumnVector.Texts(texts);
        ValueDictionary dictionary = create(entries);
        dictionary.encode(entries);
        return dictionary;
    }
}
