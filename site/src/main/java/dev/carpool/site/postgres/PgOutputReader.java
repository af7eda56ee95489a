package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.PGStream;

/** Parses pgoutput messages straight from the socket, so that a value that the site does not store takes no memory. */
final class PgOutputReader {
    private static final int MAX_MESSAGE_CONTENT_BYTES = 1024;

    private final PGStream input;
    private final Charset charset;
    private final SourceCatalog catalog;
    private final Map<Long, BitSet> followedIndexesByOid = new HashMap<>();

    PgOutputReader(PGStream input, Charset charset, SourceCatalog catalog) {
        this.input = input;
        this.charset = charset;
        this.catalog = catalog;
    }

    PgOutput readMessage(long lsn, long sendMicros, int byteCount) throws IOException {
        int type = input.receiveChar();
        return switch (type) {
            case 'B' -> {
                long commitLsn = readLong();
                input.skip(Long.BYTES);
                yield new PgOutput.Begin(commitLsn, input.receiveInteger4());
            }
            case 'C' -> {
                input.skip(Byte.BYTES + Long.BYTES);
                yield new PgOutput.Commit(readLong(), readLong() + PgOutput.POSTGRES_EPOCH_MICROS);
            }
            case 'R' -> readRelation();
            case 'I', 'U', 'D' -> readRow(lsn, type);
            case 'T' -> {
                int count = input.receiveInteger4();
                input.skip(Byte.BYTES);
                List<Long> oids = new ArrayList<>();
                while (oids.size() < count) {
                    oids.add(readUnsignedInt());
                }
                yield new PgOutput.Truncate(oids);
            }
            case 'M' -> {
                input.skip(Byte.BYTES + Long.BYTES);
                yield new PgOutput.Message(readName(), readText(MAX_MESSAGE_CONTENT_BYTES));
            }
            case 'O' -> {
                input.skip(byteCount - Byte.BYTES);
                yield new PgOutput.Origin(sendMicros);
            }
            // PostgreSQL 18 sends Stream Abort after a large rollback, although it has streamed none of its changes.
            case 'Y', 'A' -> {
                input.skip(byteCount - Byte.BYTES);
                yield new PgOutput.Other();
            }
            default -> throw createError("message", type);
        };
    }

    private PgOutput.Relation readRelation() throws IOException {
        long oid = readUnsignedInt();
        // The schema name, the table name and the replica identity setting.
        readName();
        readName();
        input.skip(Byte.BYTES);
        Optional<SourceTable> table =
                catalog.findTable(candidate -> candidate.relation().oid() == oid);
        List<String> columnNames = new ArrayList<>();
        Set<String> identityColumns = new HashSet<>();
        BitSet followedIndexes = new BitSet();
        for (int remaining = input.receiveInteger2(); remaining > 0; remaining--) {
            boolean isIdentity = (input.receiveChar() & 1) != 0;
            String name = readName();
            followedIndexes.set(
                    columnNames.size(),
                    table.filter(found -> found.isFollowed(name)).isPresent());
            columnNames.add(name);
            if (isIdentity) {
                identityColumns.add(name);
            }
            input.skip(2 * Integer.BYTES);
        }
        followedIndexesByOid.put(oid, followedIndexes);
        return new PgOutput.Relation(oid, columnNames, identityColumns);
    }

    private PgOutput.Row readRow(long lsn, int type) throws IOException {
        long oid = readUnsignedInt();
        BitSet followedIndexes = Objects.requireNonNull(followedIndexesByOid.get(oid));
        PgOutput.Tuple oldTuple = input.peekChar() == 'N' ? null : readTuple(followedIndexes);
        return new PgOutput.Row(lsn, oid, type == 'I', oldTuple, type == 'D' ? null : readTuple(followedIndexes));
    }

    private PgOutput.Tuple readTuple(BitSet followedIndexes) throws IOException {
        input.skip(Byte.BYTES);
        int columnCount = input.receiveInteger2();
        List<@Nullable String> texts = new ArrayList<>(columnCount);
        BitSet unchanged = new BitSet();
        for (int index = 0; index < columnCount; index++) {
            int kind = input.receiveChar();
            String text = null;
            if (kind == 't' && followedIndexes.get(index)) {
                text = readText(RowConverter.MAX_VALUE_BYTES);
            } else if (kind == 't') {
                input.skip(input.receiveInteger4());
            } else if (kind == 'u') {
                unchanged.set(index);
            } else if (kind != 'n') {
                throw createError("value", kind);
            }
            texts.add(text);
        }
        return new PgOutput.Tuple(texts, unchanged);
    }

    /** Equal unreadable values get equal stand-ins, so that a later change of their row finds it. */
    private String readText(int maxByteCount) throws IOException {
        int byteCount = input.receiveInteger4();
        if (byteCount > maxByteCount) {
            input.skip(byteCount);
            return RowConverter.UNREADABLE_PREFIX + byteCount + " bytes";
        }
        byte[] bytes = input.receive(byteCount);
        String text = new String(bytes, charset);
        boolean isValid = text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(charset), bytes);
        return isValid ? text : RowConverter.UNREADABLE_PREFIX + new String(bytes, StandardCharsets.ISO_8859_1);
    }

    private String readName() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int character = input.receiveChar(); character != 0; character = input.receiveChar()) {
            bytes.write(character);
        }
        return bytes.toString(charset);
    }

    private long readUnsignedInt() throws IOException {
        return Integer.toUnsignedLong(input.receiveInteger4());
    }

    private long readLong() throws IOException {
        return (readUnsignedInt() << Integer.SIZE) | readUnsignedInt();
    }

    private static CarpoolException createError(String what, int type) {
        return new CarpoolException(
                ErrorCode.PROTOCOL_VIOLATION, "Unknown pgoutput %s type 0x%02x".formatted(what, type));
    }
}
