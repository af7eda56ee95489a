package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * The streaming replication protocol, on a connection that pgjdbc has opened. The driver's own stream holds each whole
 * message in memory, up to 1 GB, and reports a write position, which PostgreSQL can take for a standby's.
 */
final class ReplicationStream {
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int STATUS_BYTES = 2 + 4 * Long.BYTES;
    private static final int DATA_HEADER_BYTES = 3 * Long.BYTES;

    private final PGStream socket;
    private final PgOutputReader reader;

    private long lastStatusNanos = System.nanoTime();

    ReplicationStream(Connection connection, ReplicationSlot slot, long startLsn, SourceCatalog catalog)
            throws SQLException {
        BaseConnection driver = connection.unwrap(BaseConnection.class);
        Charset charset = selectEncoding(driver);
        driver.getCopyAPI()
                .copyDual(
                        "START_REPLICATION SLOT \"%s\" LOGICAL %s (proto_version '1', publication_names '%1$s', messages 'true')"
                                .formatted(
                                        slot.name(),
                                        LogSequenceNumber.valueOf(startLsn).asString()));
        socket = SourceAddress.getSocketStream(connection);
        reader = new PgOutputReader(socket, charset, catalog);
    }

    /** Blocks until the next message of the output plugin has arrived. */
    PgOutput readMessage() throws IOException, SQLException {
        while (true) {
            sendStatusIfDue();
            int type = socket.receiveChar();
            int byteCount = socket.receiveInteger4() - Integer.BYTES;
            switch (type) {
                case 'd' -> {
                    if (socket.receiveChar() == 'w') {
                        ByteBuffer header = ByteBuffer.wrap(socket.receive(DATA_HEADER_BYTES));
                        long sendMicros = header.getLong(2 * Long.BYTES) + PgOutput.POSTGRES_EPOCH_MICROS;
                        return reader.readMessage(
                                header.getLong(0), sendMicros, byteCount - Byte.BYTES - DATA_HEADER_BYTES);
                    }
                    // A keepalive, whose last byte requests a reply.
                    socket.skip(2 * Long.BYTES);
                    if (socket.receiveChar() != 0) {
                        sendStatus();
                    }
                }
                case 'E' -> throw new PSQLException(new ServerErrorMessage(socket.receiveString(byteCount)), false);
                case 'N', 'S' -> socket.skip(byteCount);
                default -> throw new IOException("PostgreSQL ended the replication stream");
            }
        }
    }

    /**
     * Releases the WAL before {@code lsn}. PostgreSQL can choose a walsender as a synchronous standby only while its last
     * status has a flush position, so a status without one follows in the same packet.
     */
    void confirmLsn(long lsn) throws IOException {
        writeStatus(lsn);
        sendStatus();
    }

    /** Keeps the connection within {@code wal_sender_timeout}. */
    void sendStatusIfDue() throws IOException {
        if (System.nanoTime() - lastStatusNanos >= STATUS_INTERVAL_NANOS) {
            sendStatus();
        }
    }

    private void sendStatus() throws IOException {
        writeStatus(0);
        socket.flush();
        lastStatusNanos = System.nanoTime();
    }

    private void writeStatus(long confirmedLsn) throws IOException {
        socket.sendChar('d');
        socket.sendInteger4(Integer.BYTES + STATUS_BYTES);
        socket.send(ByteBuffer.allocate(STATUS_BYTES)
                .put((byte) 'r')
                .putLong(confirmedLsn)
                .putLong(confirmedLsn)
                .putLong(confirmedLsn)
                .putLong(System.currentTimeMillis() * 1000 - PgOutput.POSTGRES_EPOCH_MICROS)
                .array());
    }

    /**
     * SQL_ASCII and the Windows code pages admit bytes that are no characters. The server's conversion would end the
     * stream at such a byte in any column, so the site decodes these encodings itself.
     */
    private static Charset selectEncoding(BaseConnection connection) throws SQLException {
        String encoding = String.valueOf(connection.getParameterStatus("server_encoding"));
        boolean isCodePage = encoding.startsWith("WIN125");
        if (isCodePage || encoding.equals("SQL_ASCII")) {
            Database.execute(connection, "SET client_encoding = 'SQL_ASCII'");
        }
        return isCodePage ? Charset.forName(encoding.replace("WIN", "windows-")) : UTF_8;
    }
}
