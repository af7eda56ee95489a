package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Codes a sorted dictionary of texts in either direction. A text is the number of bytes that it drops from the previous
 * one, and then its own bytes, each predicted from the bytes before it and from the byte that it replaces.
 */
public final class DictionaryCoder {
    /** Above this size zstd is used, which finds long repeats and is about ten times faster. */
    private static final int MAX_MODELLED_BYTES = 48 * 1024;

    private static final float VARIANCE = 2;
    private static final int ZSTD_LEVEL = 9;
    private static final int MAX_TABLE_BITS = 16;
    private static final int MAX_UNARY_COUNT = 12;
    private static final int MAX_BYTE = 255;
    private static final int DROP_NODE = 256;
    private static final int END_NODE = 0;

    private final DecisionModel decisions;
    private final int tableBits;
    private final int[] contexts = new int[4];

    private DictionaryCoder(RangeCoder coder, int tableBits) {
        this.tableBits = tableBits;
        this.decisions = new DecisionModel(coder, contexts.length << tableBits, VARIANCE, VARIANCE);
    }

    /** The decoder passes an empty list. */
    public static List<String> codeDictionary(RangeCoder coder, List<String> dictionary) {
        ByteArrayOutputStream serialized = new ByteArrayOutputStream();
        IntegerColumn.writeDictionary(serialized, dictionary);
        if (coder.codeBit(serialized.size() > MAX_MODELLED_BYTES, 1 << (RangeCoder.PROBABILITY_BITS - 4))) {
            return codeCompressed(coder, serialized.toByteArray());
        }
        int tableBits = coder.codeIndex(
                Math.min(RangeCoder.getLength(serialized.size()) + 4, MAX_TABLE_BITS), MAX_TABLE_BITS + 1);
        DictionaryCoder model = new DictionaryCoder(coder, tableBits);
        List<String> texts = new ArrayList<>();
        byte[] previous = {};
        for (long count = coder.codeNumber(dictionary.size()); texts.size() < count; ) {
            byte[] actual =
                    coder.isDecoder() ? previous : dictionary.get(texts.size()).getBytes(StandardCharsets.UTF_8);
            previous = model.codeText(actual, previous);
            texts.add(coder.isDecoder() ? new String(previous, StandardCharsets.UTF_8) : dictionary.get(texts.size()));
        }
        return texts;
    }

    private static List<String> codeCompressed(RangeCoder coder, byte[] serialized) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        PlaneFormat.writeCompressed(compressed, serialized, ZSTD_LEVEL);
        byte[] bytes = Arrays.copyOf(compressed.toByteArray(), (int) coder.codeNumber(compressed.size()));
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) coder.codeUniform(bytes[index] & MAX_BYTE, MAX_BYTE);
        }
        return coder.isDecoder()
                ? IntegerColumn.readDictionary(PlaneFormat.readCompressed(ByteBuffer.wrap(bytes)))
                : List.of();
    }

    private byte[] codeText(byte[] actual, byte[] previous) {
        int mismatch = Arrays.mismatch(previous, actual);
        int length = codePrefixLength(mismatch < 0 ? previous.length : mismatch, previous);
        int prefixLength = length;
        byte[] text = Arrays.copyOf(previous, length + Long.BYTES);
        while (true) {
            int replaced = length < previous.length ? previous[length] & MAX_BYTE : 0;
            int last = getByte(text, length - 1);
            int isFirst = length == prefixLength ? 1 : 0;
            setContexts(
                    isFirst,
                    2 * replaced + isFirst,
                    2 * last + isFirst,
                    (last << 16 | getByte(text, length - 2) << 8 | getByte(text, length - 3)) * 2 + isFirst);
            if (codeBit(END_NODE, length == actual.length, -2)) {
                return Arrays.copyOf(text, length);
            }
            int node = 1;
            for (int shift = Byte.SIZE - 1; shift >= 0; shift--) {
                node = 2 * node + (codeBit(node, (getByte(actual, length) >> shift & 1) != 0, getPrior(node)) ? 1 : 0);
            }
            text = length < text.length ? text : Arrays.copyOf(text, 2 * length);
            text[length++] = (byte) node;
        }
    }

    /** Walks back from the end of the previous text, in the context of the byte at which it might stop. */
    private int codePrefixLength(int prefixLength, byte[] previous) {
        int length = previous.length;
        for (; length > 0; length--) {
            int dropCount = Math.min(previous.length - length, MAX_UNARY_COUNT);
            int dropped = getByte(previous, length);
            setContexts(
                    0,
                    dropCount * 256 + dropped,
                    length,
                    (dropped << 8 | getByte(previous, length - 1)) << 4 | dropCount);
            if (codeBit(DROP_NODE, length == prefixLength, -1)) {
                break;
            }
        }
        return length;
    }

    private void setContexts(int first, int second, int third, int fourth) {
        contexts[0] = first;
        contexts[1] = second;
        contexts[2] = third;
        contexts[3] = fourth;
    }

    /** Most text is ASCII, and most letters are lowercase. */
    private static float getPrior(int node) {
        return switch (node) {
            case 1 -> -5;
            case 2, 5 -> 1;
            case 4 -> 4;
            default -> 0;
        };
    }

    private boolean codeBit(int node, boolean bit, float bias) {
        return decisions.codeBit(bit, bias, getSlot(0, node), getSlot(1, node), getSlot(2, node), getSlot(3, node));
    }

    private int getSlot(int input, int node) {
        long hash = (contexts[input] * 512L + node + 1) * 0x9e3779b97f4a7c15L;
        return input << tableBits | (int) (((hash ^ hash >>> 29) * 0xbf58476d1ce4e5b9L) >>> (Long.SIZE - tableBits));
    }

    private static int getByte(byte[] bytes, int index) {
        return index >= 0 && index < bytes.length ? bytes[index] & MAX_BYTE : 0;
    }
}
