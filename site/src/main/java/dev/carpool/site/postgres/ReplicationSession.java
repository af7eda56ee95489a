package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.PGReplicationStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to follow the source: the preflight check, a copy if the store is fenced, then the stream until it fails. */
final class ReplicationSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationSession.class);
    private static final int CONTROL_TIMEOUT_MILLIS = 30_000;

    private final SourceAddress address;
    private final ReplicationSlot slot;
    private final StoreOptions options;
    private final VersionedStore store;
    private final Heartbeats heartbeats;
    private final Path spillFile;
    private final List<Connection> connections = new CopyOnWriteArrayList<>();

    private volatile boolean isAborted;
    private volatile @Nullable Exception heartbeatError;

    ReplicationSession(
            SourceAddress address, StoreOptions options, VersionedStore store, Heartbeats heartbeats, Path spillFile) {
        this.address = address;
        this.slot = new ReplicationSlot(address.getSlotName());
        this.options = options;
        this.store = store;
        this.heartbeats = heartbeats;
        this.spillFile = spillFile;
    }

    /** Returns only by throwing. */
    void run() throws Exception {
        try {
            Connection control = register(address.connect());
            List<String> copiedTables = store.getSourcePosition()
                    .map(position ->
                            SourcePosition.parse(position).fingerprint().tableNames())
                    .orElse(List.of());
            SourceCatalog catalog = Preflight.prepare(control, options.getTables(), slot.name(), copiedTables);
            Connection replication = register(address.connectForReplication());
            if (store.findUnavailableReason().isPresent()) {
                new InitialCopy(
                                control,
                                catalog,
                                options,
                                step -> heartbeats.setOutageReason(PostgresSource.COPY_PREFIX + step))
                        .run(replication, slot, store);
            }
            control.setNetworkTimeout(Runnable::run, CONTROL_TIMEOUT_MILLIS);
            followStream(control, replication, catalog);
        } finally {
            abort();
        }
    }

    /** Closes the connections, which makes {@link #run} throw. */
    void abort() {
        isAborted = true;
        for (Connection connection : connections) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException e) {
                LOGGER.debug("Cannot abort a connection to {}", address, e);
            }
        }
    }

    private void followStream(Connection control, Connection replication, SourceCatalog catalog) throws Exception {
        // The commits of an earlier session that are still in memory count towards the position.
        store.flush();
        SourcePosition position = SourcePosition.parse(store.getSourcePosition().orElseThrow());
        try (TransactionBuffer buffer = new TransactionBuffer(spillFile)) {
            StreamReader reader =
                    new StreamReader(store, new ChangeDecoder(catalog, options.siteId()), buffer, heartbeats, position);
            reader.verifyCatalog(catalog);
            long confirmedLsn = slot.findConfirmedLsn(control)
                    .orElseThrow(() -> new CopyRequiredException(
                            "Replication slot %s is missing or has lost WAL.".formatted(slot.name())));
            long serverLsn = Database.query(
                            control, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint", row -> row.getLong(1))
                    .getFirst();
            if (serverLsn < position.lsn()) {
                throw new CopyRequiredException(
                        "PostgreSQL's WAL ends before the site's position; it may have been restored from a backup.");
            }
            PGReplicationStream stream = reader.openStream(replication, slot, confirmedLsn);
            // The slot is this session's now. Another consumer may have advanced it since it was read.
            if (!slot.findConfirmedLsn(control).equals(Optional.of(confirmedLsn))) {
                throw new IOException("Another consumer moved replication slot " + slot.name());
            }
            LOGGER.info("Following {} through slot {}", address, slot.name());
            heartbeats.setOutageReason(null);
            Thread writer = Thread.ofPlatform()
                    .name("postgres-heartbeat")
                    .daemon()
                    .start(() -> writeHeartbeats(control, reader));
            try {
                reader.read(stream);
            } catch (SQLException | IOException e) {
                throw Objects.requireNonNullElse(heartbeatError, e);
            } finally {
                heartbeats.setOutageReason("reconnecting");
                abort();
                writer.join();
            }
        }
    }

    /** The catalog is read after a heartbeat's time is taken, so the heartbeat also vouches for all earlier DDL. */
    private void writeHeartbeats(Connection control, StreamReader reader) {
        try {
            for (Optional<String> content = heartbeats.awaitNextContent();
                    content.isPresent();
                    content = heartbeats.awaitNextContent()) {
                SourceCatalog catalog = SourceCatalog.read(control, options.getTables(), slot.name());
                if (catalog.findTable(table ->
                                !table.isPublished() || !table.defects().isEmpty())
                        .isPresent()) {
                    throw new IOException("The tables no longer pass the preflight check");
                }
                reader.verifyCatalog(catalog);
                Database.query(
                        control,
                        "SELECT pg_logical_emit_message(true, ?::text, ?::text)",
                        _ -> true,
                        Heartbeats.PREFIX,
                        content.get());
            }
        } catch (SQLException | IOException | RuntimeException e) {
            heartbeatError = e;
            abort();
        }
    }

    private Connection register(Connection connection) {
        connections.add(connection);
        if (isAborted) {
            abort();
        }
        return connection;
    }
}
