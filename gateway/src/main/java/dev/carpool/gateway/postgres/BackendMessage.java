package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.syntax.SyntaxException;
import dev.carpool.gateway.session.Notice;
import dev.carpool.gateway.session.ResultTypeChangedException;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.gateway.types.Field;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message to a client. */
final class BackendMessage {
    private static final int HEADER_LENGTH = 5;

    private ByteBuffer buffer = ByteBuffer.allocate(128);

    BackendMessage(char type) {
        buffer.put((byte) type).position(HEADER_LENGTH);
    }

    static BackendMessage createError(CarpoolException error, boolean isFatal, String sql) {
        BackendMessage report =
                startReport('E', isFatal ? "FATAL" : "ERROR", error.getCode().getSqlState(), error.getMessage());
        SyntaxException.findPosition(error, sql).ifPresent(position -> report.addString("P" + position));
        if (error instanceof ResultTypeChangedException) {
            // Drivers prepare a statement again by themselves if the error names this routine of PostgreSQL.
            report.addString("RRevalidateCachedQuery");
        }
        return report.addByte('\0');
    }

    static BackendMessage createNotice(Notice notice) {
        return startReport(
                        'N',
                        notice.isWarning() ? "WARNING" : "NOTICE",
                        notice.isWarning() ? "01000" : "00000",
                        notice.message())
                .addByte('\0');
    }

    /** Returns RowDescription, or NoData if fields is null. */
    static BackendMessage createRowDescription(@Nullable List<Field> fields, BitSet binaryColumns) {
        if (fields == null) {
            return new BackendMessage('n');
        }
        BackendMessage message = new BackendMessage('T').addShort(fields.size());
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            message.addString(field.name())
                    .addInt(0) // No source table.
                    .addShort(0) // No source column.
                    .addInt(field.type().oid())
                    .addShort(field.type().getLength())
                    .addInt(-1) // No type modifier.
                    .addShort(binaryColumns.get(index) ? 1 : 0);
        }
        return message;
    }

    static BackendMessage createDataRow(List<@Nullable String> row, List<Field> fields, BitSet binaryColumns) {
        BackendMessage message = new BackendMessage('D').addShort(row.size());
        for (int index = 0; index < row.size(); index++) {
            String text = row.get(index);
            if (text == null) {
                message.addInt(-1);
            } else {
                byte[] bytes = binaryColumns.get(index)
                        ? BinaryFormat.encode(fields.get(index).type(), text)
                        : text.getBytes(StandardCharsets.UTF_8);
                message.addInt(bytes.length).addBytes(bytes);
            }
        }
        return message;
    }

    BackendMessage addByte(char value) {
        reserve(1).put((byte) value);
        return this;
    }

    BackendMessage addShort(int value) {
        reserve(2).putShort((short) value);
        return this;
    }

    BackendMessage addInt(int value) {
        reserve(4).putInt(value);
        return this;
    }

    BackendMessage addBytes(byte[] bytes) {
        reserve(bytes.length).put(bytes);
        return this;
    }

    BackendMessage addString(String text) {
        return addBytes(text.replace('\0', '?').getBytes(StandardCharsets.UTF_8))
                .addByte('\0');
    }

    void writeTo(OutputStream output) throws IOException {
        output.write(buffer.putInt(1, buffer.position() - 1).array(), 0, buffer.position());
    }

    private ByteBuffer reserve(int length) {
        if (buffer.remaining() < length) {
            buffer = ByteBuffer.allocate(buffer.capacity() * 2 + length).put(buffer.flip());
        }
        return buffer;
    }

    private static BackendMessage startReport(char type, String severity, String sqlState, String message) {
        return new BackendMessage(type)
                .addString("S" + severity)
                .addString("V" + severity)
                .addString("C" + sqlState)
                .addString("M" + message);
    }
}
