package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message of version 1 of the pgoutput protocol. */
sealed interface PgOutput {
    /** PostgreSQL counts time from 2000-01-01. */
    long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

    record Commit(long endLsn, long commitMicros) implements PgOutput {}

    /** Describes the tuples of the row messages that follow. */
    record Relation(long oid, List<String> columnNames, Set<String> identityColumns) implements PgOutput {}

    /** An insert has only a new tuple and a delete only an old one. An update has an old one if its key changed. */
    record Row(long oid, @Nullable Tuple oldTuple, @Nullable Tuple newTuple) implements PgOutput {}

    record Truncate(List<Long> oids) implements PgOutput {}

    /** Written by {@code pg_logical_emit_message}. */
    record Message(String prefix, String content) implements PgOutput {}

    /** The begin of a transaction, an origin or a type. */
    record Other() implements PgOutput {}

    /** {@code unchanged} marks the TOAST values that were not sent. Their texts are null. */
    record Tuple(List<@Nullable String> texts, BitSet unchanged) {}

    static PgOutput parse(ByteBuffer input) {
        byte type = input.get();
        return switch (type) {
            case 'C' -> {
                skipBytes(input, Byte.BYTES + Long.BYTES);
                yield new Commit(input.getLong(), input.getLong() + POSTGRES_EPOCH_MICROS);
            }
            case 'R' -> parseRelation(input);
            case 'I', 'U', 'D' -> parseRow(input);
            case 'T' -> {
                int count = input.getInt();
                skipBytes(input, Byte.BYTES);
                yield new Truncate(
                        Stream.generate(() -> readOid(input)).limit(count).toList());
            }
            case 'M' -> {
                skipBytes(input, Byte.BYTES + Long.BYTES);
                yield new Message(readName(input), readText(input, input.getInt()));
            }
            case 'B', 'O', 'Y' -> new Other();
            default -> throw createError("message", type);
        };
    }

    private static Relation parseRelation(ByteBuffer input) {
        long oid = readOid(input);
        // The schema name, the table name and the replica identity setting.
        readName(input);
        readName(input);
        skipBytes(input, Byte.BYTES);
        List<String> columnNames = new ArrayList<>();
        Set<String> identityColumns = new HashSet<>();
        for (int remaining = input.getShort(); remaining > 0; remaining--) {
            boolean isIdentity = (input.get() & 1) != 0;
            columnNames.add(readName(input));
            if (isIdentity) {
                identityColumns.add(columnNames.getLast());
            }
            skipBytes(input, 2 * Integer.BYTES);
        }
        return new Relation(oid, columnNames, identityColumns);
    }

    private static Row parseRow(ByteBuffer input) {
        long oid = readOid(input);
        Tuple oldTuple = null;
        Tuple newTuple = null;
        while (input.hasRemaining()) {
            byte kind = input.get();
            switch (kind) {
                case 'K', 'O' -> oldTuple = parseTuple(input);
                case 'N' -> newTuple = parseTuple(input);
                default -> throw createError("tuple", kind);
            }
        }
        return new Row(oid, oldTuple, newTuple);
    }

    private static Tuple parseTuple(ByteBuffer input) {
        int columnCount = input.getShort();
        List<@Nullable String> texts = new ArrayList<>(columnCount);
        BitSet unchanged = new BitSet();
        for (int index = 0; index < columnCount; index++) {
            byte kind = input.get();
            unchanged.set(index, kind == 'u');
            texts.add(
                    switch (kind) {
                        case 't' -> readText(input, input.getInt());
                        case 'n', 'u' -> null;
                        default -> throw createError("value", kind);
                    });
        }
        return new Tuple(texts, unchanged);
    }

    private static long readOid(ByteBuffer input) {
        return Integer.toUnsignedLong(input.getInt());
    }

    private static String readName(ByteBuffer input) {
        int length = 0;
        while (input.get(input.position() + length) != 0) {
            length++;
        }
        String name = readText(input, length);
        skipBytes(input, Byte.BYTES);
        return name;
    }

    private static String readText(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static void skipBytes(ByteBuffer input, int count) {
        input.position(input.position() + count);
    }

    private static CarpoolException createError(String what, byte type) {
        return new CarpoolException(
                ErrorCode.PROTOCOL_VIOLATION, "Unknown pgoutput %s type 0x%02x".formatted(what, type));
    }
}
