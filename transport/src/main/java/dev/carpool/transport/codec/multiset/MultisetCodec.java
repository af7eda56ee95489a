package dev.carpool.transport.codec.multiset;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Encodes, or decodes, a sequence of multisets of rows for a reader that has their leading columns, in any row order.
 * An instance serves one transfer in one direction.
 */
public final class MultisetCodec {
    private final int givenCount;

    public MultisetCodec(List<SqlType> types, int givenCount) {
        this.givenCount = Objects.checkIndex(givenCount, types.size());
    }

    /** {@code rows} has at least one row, with the given columns and then the added ones. */
    public byte[] encode(ColumnBatch rows) {
        List<ColumnVector> sorted = sortRows(rows).columns();
        List<ColumnVector> given = sorted.subList(0, givenCount);
        List<ColumnVector> added = sorted.subList(givenCount, sorted.size());
        MultisetDigest digest = new MultisetDigest(rows.rowCount());
        byte[] body = ChunkCodec.encode(new ColumnBatch(rows.rowCount(), added), Compression.COMPACT, given);
        return ByteBuffer.allocate(2 * Long.BYTES + body.length)
                .putLong(digest.addColumns(given))
                .putLong(digest.addColumns(added))
                .put(body)
                .array();
    }

    /** Returns all columns, in any row order. Throws DATA_CORRUPTED if {@code given} differs from the encoder's rows. */
    public ColumnBatch decode(byte[] chunk, ColumnBatch given) {
        ByteBuffer input = ByteBuffer.wrap(chunk);
        List<ColumnVector> columns = new ArrayList<>(sortRows(given).columns());
        MultisetDigest digest = new MultisetDigest(given.rowCount());
        verifyDigest("given", input.getLong(), digest.addColumns(columns));
        ColumnBatch added = ChunkCodec.decode(Arrays.copyOfRange(chunk, 2 * Long.BYTES, chunk.length), columns);
        verifyDigest("decoded", input.getLong(), digest.addColumns(added.columns()));
        columns.addAll(added.columns());
        return new ColumnBatch(given.rowCount(), columns);
    }

    private ColumnBatch sortRows(ColumnBatch rows) {
        Comparator<Integer> order = (_, _) -> 0;
        for (ColumnVector column : rows.columns().subList(0, givenCount)) {
            order = order.thenComparing(column::isNull);
            order = switch (column) {
                case ColumnVector.Longs longs -> order.thenComparingLong(longs::get);
                case ColumnVector.Texts texts -> order.thenComparing(row -> String.valueOf(texts.get(row)));
            };
        }
        return rows.selectRows(IntStream.range(0, rows.rowCount())
                .boxed()
                .sorted(order)
                .mapToInt(row -> row)
                .toArray());
    }

    private static void verifyDigest(String kind, long expected, long actual) {
        if (actual != expected) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "The %s rows differ from the site's: digest=%x, expected %x".formatted(kind, actual, expected));
        }
    }
}
