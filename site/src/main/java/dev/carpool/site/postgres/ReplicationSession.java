package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to follow the source: the preflight check, a copy if the store is fenced, a repair after DDL, then the
 * stream until it fails or the source's catalog changes.
 */
final class ReplicationSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationSession.class);
    private static final int CONTROL_TIMEOUT_MILLIS = 30_000;
    private static final long BACKFILL_POLL_MILLIS = 100;
    private static final long ADDITION_RETRY_MILLIS = 2000;

    private final SourceAddress address;
    private final ReplicationSlot slot;
    private final StoreOptions options;
    private List<TableSchema> schemas;
    private final VersionedStore store;
    private final SourceState state;
    private final Heartbeats heartbeats;
    private final Path dataDirectory;
    private final List<Connection> connections = new CopyOnWriteArrayList<>();
    private final CountDownLatch aborted = new CountDownLatch(1);
    private volatile @Nullable Exception heartbeatError;
    private boolean isCopying;
    private volatile boolean isBackfilling;

    ReplicationSession(
            SourceAddress address, StoreOptions options, VersionedStore store, SourceState state, Path dataDirectory) {
        this.address = address;
        this.slot = new ReplicationSlot(address.getSlotName());
        this.options = options;
        this.schemas = options.getTables();
        this.store = store;
        this.state = state;
        this.heartbeats = state.heartbeats;
        this.dataDirectory = dataDirectory;
    }

    /** Returns only by throwing. */
    void run() throws Exception {
        try {
            Connection control = register(address.connect());
            Optional<String> position = store.getSourcePosition();
            boolean isFenced = store.findUnavailableReason().isPresent();
            if (isFenced && position.isPresent()) {
                // The slot is of no more use, and would retain WAL for as long as the preflight check fails.
                slot.awaitRelease(control);
                slot.dropIfExists(control);
            }
            SourceCatalog catalog = prepareSource(
                    control,
                    table -> position.filter(json -> SourcePosition.hasTable(json, table))
                            .isPresent(),
                    isFenced);
            state.setCatalog(catalog, schemas);
            Connection replication = register(address.connectForReplication());
            Connection heartbeat = register(address.connect());
            heartbeat.setNetworkTimeout(Runnable::run, CONTROL_TIMEOUT_MILLIS);
            isCopying = true;
            if (isFenced) {
                new InitialCopy(control, catalog, store, options, this::reportProgress)
                        .run(replication, heartbeat, slot);
            }
            updateTableStatuses(catalog);
            try (TransactionBuffer buffer = new TransactionBuffer(dataDirectory.resolve("transaction.spill"));
                    TransactionBuffer repairBuffer = new TransactionBuffer(dataDirectory.resolve("repair.spill"))) {
                followStream(new Connections(control, heartbeat, replication), catalog, buffer, repairBuffer);
            }
        } catch (CarpoolException e) {
            abort();
            try (Connection connection = address.connect()) {
                checkWalLimit(connection, e.getMessage());
            }
            throw e;
        } finally {
            abort();
        }
    }

    /** Returns whether the session ended while it read the source's tables. */
    boolean isCopying() {
        return isCopying;
    }

    /** Like {@link #abort()}, with the reason that the site reports until the next session. */
    void abort(String reason) {
        heartbeatError = new IOException(reason);
        abort();
    }

    /** Closes the connections, which makes {@link #run} throw. */
    void abort() {
        aborted.countDown();
        for (Connection connection : connections) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException e) {
                LOGGER.debug("Cannot abort a connection to {}", address, e);
            }
        }
    }

    /** A table that the site has not followed yet and cannot read is left out, so that only its own queries fail. */
    private SourceCatalog prepareSource(Connection control, Predicate<TableSchema> isFollowed, boolean isFenced)
            throws SQLException {
        state.additionError = null;
        SourceCatalog catalog;
        try {
            catalog = Preflight.prepare(control, schemas, slot.name(), isFollowed);
        } catch (CarpoolException e) {
            if (isFenced) {
                throw e;
            }
            SourceCatalog complete = SourceCatalog.read(control, schemas, slot.name());
            schemas = schemas.stream()
                    .filter(table -> isFollowed.test(table) || !complete.hasTable(table))
                    .toList();
            catalog = Preflight.prepare(control, schemas, slot.name(), isFollowed);
            state.additionError = e.getMessage();
        }
        return catalog;
    }

    /** Makes the queries of the tables that the session does not follow fail. It runs before any version can be closed. */
    private void updateTableStatuses(SourceCatalog catalog) {
        for (TableSchema table : options.getTables()) {
            if (!schemas.contains(table) || catalog.isUnlogged(table)) {
                store.createColumnFiller().setStatus(table.name(), ColumnStates.ROWS, ColumnStates.Status.MISSING);
            } else if (store.getColumnStates()
                            .getState(table.name(), ColumnStates.ROWS)
                            .status()
                    == ColumnStates.Status.MISSING) {
                store.createColumnFiller().setStatus(table.name(), ColumnStates.ROWS, ColumnStates.Status.PENDING);
            }
        }
    }

    /** Runs beside the stream: backfills the added columns, then ends the session once the left-out tables can be read. */
    private void completeAdditions(ColumnBackfill backfill) {
        String tableError = state.additionError;
        try {
            long delayMillis = 0;
            while ((backfill.hasWork() || tableError != null) && !aborted.await(delayMillis, TimeUnit.MILLISECONDS)) {
                delayMillis = heartbeats.findOutageReason().isPresent()
                        ? BACKFILL_POLL_MILLIS
                        : attemptAdditions(backfill, tableError);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the delay before the next attempt, in milliseconds. */
    private long attemptAdditions(ColumnBackfill backfill, @Nullable String tableError) {
        long startNanos = System.nanoTime();
        try (Connection connection = register(address.connect())) {
            try {
                isBackfilling = backfill.hasWork();
                if (isBackfilling) {
                    backfill.run(connection, slot.name());
                    state.additionError = tableError;
                } else {
                    Preflight.prepare(
                            connection,
                            options.getTables(),
                            slot.name(),
                            table -> SourcePosition.hasTable(
                                    store.getSourcePosition().orElseThrow(), table));
                    heartbeatError = new SessionRestartException("An added table can be read now");
                    abort();
                }
            } finally {
                isBackfilling = false;
                connections.remove(connection);
            }
        } catch (SQLException | RuntimeException e) {
            if (aborted.getCount() > 0 && !Objects.equals(e.getMessage(), state.additionError)) {
                LOGGER.error("Cannot read an added column or table from {}: {}", address, e.getMessage());
                state.additionError = e.getMessage();
            }
        }
        return ADDITION_RETRY_MILLIS
                + PostgresSource.FAILED_COPY_DELAY_FACTOR
                        * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private record Connections(Connection control, Connection heartbeat, Connection replication) {}

    private void followStream(
            Connections source, SourceCatalog catalog, TransactionBuffer buffer, TransactionBuffer repairBuffer)
            throws Exception {
        // The commits of an earlier session that are still in memory count towards the position.
        store.flush();
        SourcePosition position =
                SourcePosition.parse(store.getSourcePosition().orElseThrow(), source.control, catalog, slot.name());
        long confirmedLsn = slot.requireContinuation(source.control, position.lsn());
        ColumnBackfill backfill = new ColumnBackfill(store, heartbeats, catalog, options.siteId());
        backfill.updateStatuses();
        Repair repair = Repair.begin(source.control, position, catalog, state.tablesToRepair, backfill, slot.name());
        repair.readRows(new TableReader(source.control, options.siteId(), this::reportProgress), buffer);
        // The repair's locks are held until its end is verified, so frequent truncations cannot starve it.
        long heartbeatNanos = heartbeats.writeHeartbeat(source.heartbeat);
        SourceCatalog verified = catalog.readUnchanged(source.heartbeat, slot.name());
        source.control.setAutoCommit(true);
        source.control.setNetworkTimeout(Runnable::run, CONTROL_TIMEOUT_MILLIS);
        isCopying = false;
        state.copyError = null;

        ReplicationStream stream = new ReplicationStream(source.replication, slot, confirmedLsn, verified);
        // The slot is this session's now. Another consumer may have advanced it since it was read.
        if (!slot.findConfirmedLsn(source.control).equals(Optional.of(confirmedLsn))) {
            throw new IOException("Another consumer moved replication slot " + slot.name());
        }
        if (heartbeats.findOutageReason().isPresent()) {
            LOGGER.info("Following {} through slot {}", address, slot.name());
        }
        CommitGate gate = new CommitGate(store, heartbeats, createGateSource(source.control, stream), verified);
        TransactionAssembler assembler = new TransactionAssembler(
                new ChangeDecoder(verified, repair, backfill, options.siteId(), source.control),
                gate,
                heartbeats,
                buffer,
                repair.tables().isEmpty()
                        ? null
                        : new TransactionAssembler.OpenRepair(repair.snapshot(), repairBuffer, heartbeatNanos),
                position.commitMicros());
        StreamReader reader = new StreamReader(store, stream, assembler, gate);
        Thread writer =
                Thread.ofPlatform().name("postgres-heartbeat").daemon().start(() -> writeHeartbeats(source.heartbeat));
        Thread additions =
                Thread.ofPlatform().name("postgres-backfill").daemon().start(() -> completeAdditions(backfill));
        try {
            if (confirmedLsn < position.lsn()) {
                reader.skipThrough(position);
            }
            reader.readMessages(verified.isStandbyCandidate(), () -> isBackfilling);
        } catch (SessionRestartException e) {
            releaseSlot(source, verified.isStandbyCandidate() ? gate.getAppliedLsn() : 0);
            throw e;
        } catch (SQLException | IOException e) {
            throw Objects.requireNonNullElse(heartbeatError, e);
        } finally {
            if (gate.getAppliedLsn() > 0) {
                state.tablesToRepair.clear();
            }
            abort();
            writer.interrupt();
            writer.join();
            additions.join();
        }
    }

    private CommitGate.Source createGateSource(Connection control, ReplicationStream stream) {
        return new CommitGate.Source() {
            @Override
            public SourceCatalog readCatalog() throws SQLException {
                return SourceCatalog.read(control, schemas, slot.name());
            }

            @Override
            public void handleStall(String reason) throws SQLException, IOException {
                heartbeats.setOutageReason(reason);
                stream.sendStatusIfDue();
                checkWalLimit(control, reason);
            }
        };
    }

    /** Ends the stream, and confirms {@code appliedLsn} unless it is 0. */
    private void releaseSlot(Connections source, long appliedLsn) throws SQLException, InterruptedException {
        source.replication.abort(Runnable::run);
        slot.awaitRelease(source.control);
        if (appliedLsn > 0) {
            store.flush();
            slot.advanceTo(source.control, appliedLsn);
        }
    }

    /** A stalled site gives up its slot before the WAL fills the database's disk, unless the server has its own limit. */
    private void checkWalLimit(Connection connection, String stallReason) throws SQLException {
        if (store.findUnavailableReason().isEmpty()
                && slot.getUnconfirmedBytes(connection) > address.getMaxWalMib() << 20
                && Database.query(connection, "SHOW max_slot_wal_keep_size", row -> row.getString(1))
                        .contains("-1")) {
            throw new CopyRequiredException("Replication slot %s was given up at max_wal_mib=%d, after this stall: %s."
                    .formatted(slot.name(), address.getMaxWalMib(), stallReason));
        }
    }

    private void writeHeartbeats(Connection connection) {
        try {
            while (aborted.getCount() > 0) {
                heartbeats.awaitDueTime();
                heartbeats.writeHeartbeat(connection);
            }
        } catch (SQLException | RuntimeException e) {
            heartbeatError = e;
            abort();
        }
    }

    private void reportProgress(String step) {
        heartbeats.setOutageReason(PostgresSource.COPY_PREFIX + step);
    }

    private Connection register(Connection connection) {
        connections.add(connection);
        if (aborted.getCount() == 0) {
            abort();
        }
        return connection;
    }
}
