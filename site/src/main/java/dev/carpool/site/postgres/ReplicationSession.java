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
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to follow the source: the preflight check, a copy if the store is fenced, a repair after DDL, then the
 * stream until it fails or the source's catalog changes.
 */
final class ReplicationSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationSession.class);

    private static final long BACKFILL_POLL_MILLIS = 100;
    private static final long ADDITION_RETRY_MILLIS = 2000;

    private final SourceAddress address;
    private final ReplicationSlot slot;
    private final StoreOptions options;
    /** The tables that are not suspended. */
    private List<TableSchema> candidateSchemas;

    private List<TableSchema> schemas;
    private final VersionedStore store;
    private final Database database;
    private final SourceState state;
    private final Absences absences;
    private final Heartbeats heartbeats;
    private final Path dataDirectory;
    private final List<Connection> connections = new CopyOnWriteArrayList<>();
    private final CountDownLatch aborted = new CountDownLatch(1);
    private volatile @Nullable Exception heartbeatError;
    private boolean isCopying;

    private volatile @Nullable Connection backfillConnection;

    ReplicationSession(
            SourceAddress address,
            StoreOptions options,
            VersionedStore store,
            Database database,
            SourceState state,
            Absences absences,
            Path dataDirectory) {
        this.database = database;
        this.address = address;
        this.slot = new ReplicationSlot(address.getSlotName());
        this.options = options;
        this.candidateSchemas = options.getTables();
        this.schemas = candidateSchemas;
        this.store = store;
        this.state = state;
        this.absences = absences;
        this.heartbeats = state.heartbeats;
        this.dataDirectory = dataDirectory;
    }

    /** Returns only by throwing. */
    void run() throws Exception {
        try {
            followSource();
        } catch (BlockedTablesException e) {
            String reason = String.valueOf(e.getMessage());
            abortStalledSession(reason);
            if (!canSuspendTables()) {
                throw e;
            }
            LOGGER.warn("Following {} without a table: {}", address, reason);
            state.suspendedTables.putAll(e.getBlocks());
            throw new SessionRestartException(reason);
        }
    }

    /** A copy needs every table, and the position of an earlier release may need a repair of any. */
    boolean canSuspendTables() {
        return store.getHealth().findUnavailableReason().isEmpty()
                && SourcePosition.parse(store.getApplier().getSourcePosition().orElseThrow())
                                .formatVersion()
                        == SourcePosition.FORMAT_VERSION;
    }

    private void followSource() throws Exception {
        try {
            Connection control = register(address.connect());
            BackendMonitor.requireSinglePrimary(address);
            Optional<String> position = store.getApplier().getSourcePosition();
            boolean isFenced = store.getHealth().findUnavailableReason().isPresent();
            if (isFenced && position.isPresent()) {
                // The slot is of no more use, and would retain WAL for as long as the preflight check fails.
                slot.awaitRelease(control);
                slot.dropIfExists(control);
            }
            Connection replication = register(address.connectForReplication());
            String systemId =
                    readVerifiedTimeline(replication, control, isFenced).systemId();
            if (isFenced) {
                slot.dropFromOtherDatabase(
                        control,
                        position.map(json -> SourcePosition.getLsn(json, systemId))
                                .orElse(0L));
            }
            updateSuspendedTables(control, isFenced);
            if (!isFenced) {
                ControlConnection.setLockTimeout(control);
            }
            if (!isFenced && SourcePosition.parse(position.orElseThrow()).hasUncheckedZones()) {
                revokeLocalTimes(control);
            }
            AddedTables addedTables = new AddedTables(candidateSchemas, slot.name(), store, state);
            state.additionError = null;
            AddedTables.Selection selection = addedTables.selectTables(control);
            SourceCatalog catalog = selection.catalog();
            position.ifPresent(json -> ZoneConversions.checkRetypedColumns(catalog, json));
            schemas = catalog.schemas();
            state.additionError = selection.error();
            state.setCatalog(catalog, schemas);
            absences.updateNames(catalog);
            // The server may have been promoted just before the preflight check. A primary keeps its timeline.
            SourceTimeline timeline = readVerifiedTimeline(replication, control, isFenced);
            Connection heartbeat = register(address.connect());

            new BackendMonitor(address, heartbeat, List.of(control, replication)).start(aborted, this::fail);
            isCopying = true;
            if (isFenced) {
                timeline = timeline.writeMarker(control);
                new InitialCopy(control, catalog, store, options, this::reportProgress)
                        .run(replication, heartbeat, slot, timeline);
                ControlConnection.setLockTimeout(control);
            }
            SourceZone zone = SourceZone.read(control, catalog.tables());
            updateTableStatuses(catalog, zone);
            try (TransactionBuffer buffer = new TransactionBuffer(dataDirectory.resolve("transaction.spill"));
                    TransactionBuffer repairBuffer = new TransactionBuffer(dataDirectory.resolve("repair.spill"));
                    TransactionBuffer mergeBuffer = new TransactionBuffer(dataDirectory.resolve("merge.spill"))) {
                followStream(
                        new Connections(control, heartbeat, replication, timeline),
                        catalog,
                        zone,
                        buffer,
                        repairBuffer,
                        mergeBuffer);
            }
        } catch (CarpoolException e) {
            abortStalledSession(e.getMessage());
            throw e;
        } catch (SQLException | IOException e) {
            if (e instanceof SQLException sqlError && ControlConnection.isLockTimeout(sqlError)) {
                throwIfLocked();
                abortStalledSession("a lock timeout");
            }
            throw Objects.requireNonNullElse(heartbeatError, e);
        } finally {
            abort();
        }
    }

    /** Resumes the tables whose blocking transactions have ended. */
    private void updateSuspendedTables(Connection control, boolean isFenced) throws SQLException {
        for (Map.Entry<String, TableBlock> entry :
                Map.copyOf(state.suspendedTables).entrySet()) {
            if (isFenced || entry.getValue().hasEnded(control)) {
                state.suspendedTables.remove(entry.getKey());
            }
        }
        candidateSchemas = options.getTables().stream()
                .filter(table -> !state.suspendedTables.containsKey(table.name()))
                .toList();
    }

    private List<TableSchema> getSuspendedSchemas() {
        return options.getTables().stream()
                .filter(table -> !candidateSchemas.contains(table))
                .toList();
    }

    /** Finds the cause of a lock timeout. */
    private void throwIfLocked() throws SQLException {
        abort();
        try (Connection connection = address.connect()) {
            ControlConnection.setLockTimeout(connection);
            Map<String, TableBlock> blocks = TableBlock.findLockedTables(
                    connection, SourceCatalog.readWithoutExpressions(connection, candidateSchemas, slot.name()));
            if (!blocks.isEmpty()) {
                throw new BlockedTablesException(blocks);
            }
        }
    }

    /** Returns the server's timeline, and throws if the rows of a store that is not fenced belong to another. */
    private SourceTimeline readVerifiedTimeline(Connection replication, Connection control, boolean isFenced)
            throws SQLException {
        SourceTimeline timeline = SourceTimeline.read(replication);
        if (isFenced) {
            return timeline;
        }
        String position = store.getApplier().getSourcePosition().orElseThrow();
        return timeline.requireContinuation(SourcePosition.parse(position).timeline(), control);
    }

    /** Makes the tables unreadable whose stored times may be shifted. A stall alone would still serve their old versions. */
    private void revokeLocalTimes(Connection control) throws SQLException {
        for (SourceTable table :
                SourceCatalog.read(control, options.getTables(), slot.name()).tables()) {
            if (!SourceZone.read(control, List.of(table)).isUtc()) {
                store.createColumnFiller()
                        .setStatus(table.schema().name(), ColumnStates.ROWS, ColumnStates.Status.MISSING);
            }
        }
    }

    private void abortStalledSession(String stallReason) throws SQLException {
        abort();
        try (Connection connection = address.connect()) {
            checkWalLimit(connection, stallReason);
        }
    }

    /** Returns whether the session ended while it read the source's tables. */
    boolean isCopying() {
        return isCopying;
    }

    /** Like {@link #abort()}, but the next session starts at once and no error is logged. */
    void restart(String reason) {
        heartbeats.setOutageReason(reason);
        fail(new SessionRestartException(reason));
    }

    /** Ends the session with {@code error}, unless it has ended already. */
    private void fail(Exception error) {
        if (aborted.getCount() > 0) {
            heartbeatError = error;
        }
        abort();
    }

    /** Closes the connections, which makes {@link #run} throw. */
    void abort() {
        aborted.countDown();
        connections.forEach(this::abortConnection);
    }

    private void abortConnection(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            LOGGER.debug("Cannot abort a connection to {}", address, e);
        }
    }

    /** Makes the queries of the tables that the session does not follow fail. It runs before any version can be closed. */
    private void updateTableStatuses(SourceCatalog catalog, SourceZone zone) {
        for (TableSchema table : candidateSchemas) {
            if (!schemas.contains(table)
                    || catalog.isUnlogged(table)
                    || !(catalog.hasTable(table) || absences.isAllowed(table.declaredName()))) {
                store.createColumnFiller().setStatus(table.name(), ColumnStates.ROWS, ColumnStates.Status.MISSING);
            } else if (!catalog.hasTable(table) && !store.findEmptyTables().contains(table)) {
                throw new CopyRequiredException("Table \"%s\" is declared absent, but the site has its former rows."
                        .formatted(table.declaredName()));
            } else if (catalog.findTable(found -> found.schema().equals(table)).stream()
                    .flatMap(found -> zone.findUnknownColumns(found).stream())
                    .anyMatch(column -> Preflight.isRequired(table, column))) {
                store.createColumnFiller().setStatus(table.name(), ColumnStates.ROWS, ColumnStates.Status.UNKNOWN_ZONE);
            } else if (store.getColumnStates()
                    .getState(table.name(), ColumnStates.ROWS)
                    .status()
                    .isRefused()) {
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
    private long attemptAdditions(ColumnBackfill backfill, @Nullable String tableError) throws InterruptedException {
        long startNanos = System.nanoTime();
        try (Connection connection = register(address.connect())) {
            try {
                if (backfill.hasWork()) {
                    backfillConnection = connection;
                    connection.setNetworkTimeout(Runnable::run, 0);
                    backfill.run(connection, slot.name());
                    state.additionError = tableError;
                } else {
                    checkLeftOutTables(connection);
                }
            } finally {
                backfillConnection = null;
                connections.remove(connection);
            }
        } catch (SessionRestartException e) {
            // The stream sees the same DDL at its next heartbeat.
            heartbeats.requestHeartbeat();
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

    /** Ends the session if one of the left-out tables can be read now. */
    private void checkLeftOutTables(Connection connection) throws SQLException, InterruptedException {
        AddedTables addedTables = new AddedTables(candidateSchemas, slot.name(), store, state);
        SourceCatalog complete = SourceCatalog.read(connection, candidateSchemas, slot.name());
        List<String> errors = new ArrayList<>();
        for (TableSchema table : candidateSchemas) {
            if (!schemas.contains(table)) {
                Optional<String> error =
                        complete.hasTable(table) ? addedTables.findDefect(connection, table) : Optional.empty();
                if (error.isEmpty()) {
                    fail(new SessionRestartException("An added table can be read now"));
                    return;
                }
                errors.add(error.get());
            }
        }
        state.additionError = String.join("; ", errors);
    }

    private record Connections(
            Connection control, Connection heartbeat, Connection replication, SourceTimeline timeline) {}

    private void followStream(
            Connections source,
            SourceCatalog catalog,
            SourceZone zone,
            TransactionBuffer buffer,
            TransactionBuffer repairBuffer,
            TransactionBuffer mergeBuffer)
            throws Exception {
        // The commits of an earlier session that are still in memory count towards the position.
        store.flush();
        SourcePosition position =
                SourcePosition.parse(store.getApplier().getSourcePosition().orElseThrow());
        long confirmedLsn = slot.requireContinuation(source.control, position);
        if (confirmedLsn == position.lsn()) {
            position.checkConfirmedSlot(source.control, slot.name());
        }
        Set<String> suspendedNames =
                getSuspendedSchemas().stream().map(TableSchema::declaredName).collect(Collectors.toSet());
        store.getApplier().suspendTables(suspendedNames);
        ColumnBackfill backfill =
                new ColumnBackfill(store, state, absences, catalog, options.siteId(), () -> aborted.getCount() == 0);
        backfill.updateStatuses(zone);
        PartitionProbe partitions = new PartitionProbe(source.heartbeat, catalog);
        Repair repair = Repair.begin(source.control, position, catalog, state.tablesToRepair, backfill, slot.name());
        // The repair holds its locks, so frequent truncations cannot starve it.
        StreamStart start = StreamStart.write(source.heartbeat, heartbeats, partitions, catalog, slot.name());
        repair.readRows(new TableReader(source.control, options.siteId(), this::reportProgress), buffer);
        SourceCatalog verified = start.catalog();
        repair.end(source.control, source.heartbeat, verified, slot.name());
        Optional<PartitionProbe.Invalidation> probeStart = start.firstInvalidation();
        isCopying = false;
        state.copyError = null;
        state.copyConnectionLossCount = 0;
        EnumLabelLsns labels = new EnumLabelLsns(position, catalog);
        Map<Long, Long> resumedLsns = position.getResumedLsns(verified);
        boolean isRepairing = !repair.tables().isEmpty() || !resumedLsns.isEmpty();
        RecentCommits commits = !isRepairing
                        && probeStart.isEmpty()
                        && labels.getNewXids().isEmpty()
                ? new RecentCommits(0, Map.of())
                : RecentCommits.read(
                        source.control,
                        slot,
                        probeStart.map(PartitionProbe.Invalidation::micros).orElse(repair.snapshotMicros()),
                        labels.getNewXids());
        long lastCommitMicros = Math.max(position.commitMicros(), commits.lastCommitMicros());
        // Any commit between two sessions may have attached a partition that a later one has removed.
        PartitionMerge partitionMerge = new PartitionMerge(mergeBuffer);
        probeStart.ifPresent(first -> partitionMerge.extendTo(lastCommitMicros, first.lsn()));
        start.laterInvalidation().ifPresent(later -> partitionMerge.extendTo(later.micros(), verified.readLsn()));
        Map<String, Long> labelLsns = labels.getLsns(commits, catalog.readLsn());

        ReplicationStream stream = new ReplicationStream(source.replication, slot, confirmedLsn, verified);
        // The slot is this session's now. Another consumer may have advanced it since it was read.
        if (!slot.findConfirmedLsn(source.control).equals(Optional.of(confirmedLsn))) {
            throw new IOException("Another consumer moved replication slot " + slot.name());
        }
        if (heartbeats.findOutageReason().isPresent()) {
            LOGGER.info("Following {} through slot {}", address, slot.name());
        }
        StallHandler stalls = new StallHandler(source.control, stream);
        ControlConnection control = new ControlConnection(source.control, stalls);
        CommitGate gate = new CommitGate(
                store,
                heartbeats,
                createGateSource(control, verified, partitions, stalls),
                verified,
                position,
                new SourcePosition.Encoder(source.timeline, verified, labelLsns, position, getSuspendedSchemas()),
                partitionMerge,
                suspendedNames);
        TransactionAssembler assembler = new TransactionAssembler(
                new ChangeDecoder(
                        verified,
                        repair,
                        database,
                        table -> new TableDecoder(
                                table,
                                column -> backfill.isPending(table.schema(), column),
                                options.siteId(),
                                control,
                                verified.snapshot(),
                                position.xmin(),
                                labelLsns)),
                control,
                gate,
                heartbeats,
                buffer,
                isRepairing
                        ? new TransactionAssembler.OpenRepair(repair.snapshot(), repairBuffer, start.heartbeatNanos())
                        : null,
                lastCommitMicros,
                this::isPlausibleVersion);
        StreamReader reader = new StreamReader(store, stream, assembler, gate);
        Thread writer = Thread.ofPlatform()
                .name("postgres-heartbeat")
                .daemon()
                .start(() -> writeHeartbeats(source.heartbeat, catalog, zone));
        Thread additions =
                Thread.ofPlatform().name("postgres-backfill").daemon().start(() -> completeAdditions(backfill));
        try {

            if (confirmedLsn < position.lsn()) {
                reader.skipThrough(position, resumedLsns);
            }
            reader.readMessages(verified.isStandbyCandidate(), () -> backfillConnection != null);
        } catch (SessionRestartException e) {
            control.setSnapshotRetained(false);
            releaseSlot(source, verified.isStandbyCandidate() ? gate.getConfirmableLsn() : 0);
            throw e;
        } finally {
            if (gate.getAppliedLsn() > 0) {
                state.tablesToRepair.keySet().retainAll(state.suspendedTables.keySet());
                schemas.forEach(table -> state.unpublishedWriters.remove(table.name()));
            }
            abort();
            writer.interrupt();
            writer.join();
            // This wakes a backfill that waits for a heartbeat of the ended stream.
            heartbeats.requestHeartbeat();
            additions.join();
        }
    }

    private boolean isPlausibleVersion(long version) {
        return version <= store.getLatestCommitVersion()
                || version
                        <= ChronoUnit.MICROS.between(
                                Instant.EPOCH, options.clock().instant().plus(options.maxClockSkew()));
    }

    private CommitGate.Source createGateSource(
            ControlConnection control, SourceCatalog verified, PartitionProbe partitions, StallHandler stalls) {

        return new CommitGate.Source() {
            @Override
            public SourceCatalog readCatalog() throws SQLException, IOException {
                return control.readCatalog(verified, slot.name());
            }

            @Override
            public Optional<PartitionProbe.Invalidation> pollInvalidation() throws SQLException {
                return partitions.pollInvalidation();
            }

            @Override
            public void keepStreamAlive() {
                try {
                    stalls.stream.sendStatusIfDue();
                } catch (IOException e) {
                    // The transaction is complete, and the next read of the stream fails.
                    LOGGER.debug("Cannot send a status to {}", address, e);
                }
            }

            @Override
            public void handleStall(String reason) throws SQLException, IOException {
                stalls.handleStall(reason);
            }
        };
    }

    /** Keeps the stream's connection alive while the session does not read it. */
    private final class StallHandler implements ControlConnection.Listener {
        private final Connection control;
        private final ReplicationStream stream;

        StallHandler(Connection control, ReplicationStream stream) {
            this.control = control;
            this.stream = stream;
        }

        @Override
        public void handleLockTimeout() throws IOException {
            Optional.ofNullable(backfillConnection).ifPresent(ReplicationSession.this::abortConnection);
            stream.sendStatusIfDue();
        }

        @Override
        public void handleStall(String reason) throws SQLException, IOException {
            heartbeats.setOutageReason(reason);
            stream.sendStatusIfDue();
            checkWalLimit(control, reason);
        }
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
        if (store.getHealth().findUnavailableReason().isEmpty()
                && slot.getUnconfirmedBytes(connection) > address.getMaxWalMib() << 20
                && !ReplicationSlot.hasWalLimit(connection)) {
            throw new CopyRequiredException("Replication slot %s was given up at max_wal_mib=%d, after this stall: %s."
                    .formatted(slot.name(), address.getMaxWalMib(), stallReason));
        }
    }

    private void writeHeartbeats(Connection connection, SourceCatalog catalog, SourceZone zone) {
        PartitionIdentities identities = new PartitionIdentities(catalog, new Publication(slot.name()), state);
        try {
            while (aborted.getCount() > 0) {
                identities.setIdentities(connection);
                long dueNanos = heartbeats.awaitDueTime();
                // A reload of the configuration files can change the zone, and leaves no trace in the catalog.
                if (!SourceZone.read(connection, catalog.tables()).equals(zone)) {
                    throw new SessionRestartException("PostgreSQL's time zone changed");
                }
                for (TableBlock block : state.suspendedTables.values()) {
                    if (block.hasEnded(connection)) {
                        throw new SessionRestartException("A suspended table can be read now");
                    }
                    checkWalLimit(connection, block.reason());
                }
                heartbeats.writeHeartbeat(connection, dueNanos);
                if (absences.hasPassedDeadline()) {
                    throw new SessionRestartException("An added table or column has exceeded schema.rollout_timeout_s");
                }
            }
        } catch (SQLException | RuntimeException e) {
            fail(e);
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
