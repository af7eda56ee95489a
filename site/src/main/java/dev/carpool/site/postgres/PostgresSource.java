package dev.carpool.site.postgres;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Settings;
import dev.carpool.site.source.SettingWriter;
import dev.carpool.site.source.SiteSource;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.ReplicatedCommit;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a PostgreSQL database: an initial copy, then logical replication. It reconnects and copies again as needed. */
public final class PostgresSource implements SiteSource {
    static final String COPY_PREFIX = "initial copy: ";

    private static final String COPY_ERROR_PREFIX = "The last copy failed: ";
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSource.class);
    private static final long DRAIN_TIMEOUT_SECONDS = 3;
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(30);

    /** After a copy failed at the site, wait this many times its duration, to keep the load on the source low. */
    static final int FAILED_COPY_DELAY_FACTOR = 5;

    /** A copy counts as failed once it has lost its connection more often than this. */
    static final int MAX_IMMEDIATE_COPY_RETRIES = 3;

    /** Every second attempt has spare memory, of which queries may have taken a part. */
    private static final int MAX_MEMORY_ERROR_COUNT = 4;
    /** A value that cannot be converted, a row of more than 1 GB, or a publication that did not exist at the time. */
    private static final Pattern UNDECODABLE_SQL_STATES = Pattern.compile("22...|54000|42704");

    private final SourceAddress address;
    private final StoreOptions options;
    private final Path dataDirectory;
    private final SourceState state = new SourceState();
    private final Heartbeats heartbeats = state.heartbeats;
    private final VersionedStore store;
    private final Database database;
    private final Absences absences;
    private final SettingWriter settingWriter;
    /** Held during a session, all of whose changes have the columns of one catalog. */
    private final ReentrantLock sessionLock = new ReentrantLock(true);

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().name("postgres-source").daemon().unstarted(this::followSource);
    private volatile @Nullable ReplicationSession session;
    private Optional<String> memoryErrorPosition = Optional.empty();
    private int memoryErrorCount;

    record CommitVersionResponse(long commitVersion) {}

    /** The body of PUT /v1/absent_tables. {@code names} has the format of the setting. */
    public record AbsenceDeclaration(
            @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL)
            String names) {}

    private PostgresSource(
            SourceAddress address,
            StoreOptions options,
            Settings settings,
            SettingWriter settingWriter,
            Path dataDirectory,
            Database database) {
        this.address = address;
        this.options = options;
        this.dataDirectory = dataDirectory;
        this.database = database;
        this.store = VersionedStore.openReplica(database, options, heartbeats);
        this.absences = new Absences(options, store, settings);
        this.settingWriter = settingWriter;
    }

    public static PostgresSource start(NodeConfig config, SettingWriter settingWriter, Database database, String url) {
        return start(StoreOptions.of(config), config.settings(), settingWriter, config.dataDirectory(), database, url);
    }

    /** Starts to follow in the background. A site's first start fails at once if the preflight check does. */
    static PostgresSource start(
            StoreOptions options,
            Settings settings,
            SettingWriter settingWriter,
            Path dataDirectory,
            Database database,
            String url) {
        SourceAddress address = new SourceAddress(url, options.siteId());
        if (!Files.exists(options.markerFile())) {
            try (Connection connection = address.connect()) {
                Preflight.prepareFirstStart(connection, options.getTables(), address.getSlotName());
            } catch (SQLException | CarpoolException e) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "Site %d cannot follow PostgreSQL at %s: %s"
                                .formatted(options.siteId(), address, e.getMessage()),
                        e);
            }
        }
        PostgresSource source = new PostgresSource(address, options, settings, settingWriter, dataDirectory, database);
        source.absences.revokeDisallowedAbsences();
        Metrics.gauge(
                "carpool.site.undeclared_absences",
                source.absences,
                current -> current.getUndeclaredNames().size());
        Metrics.gauge("carpool.site.wal_unlimited", source, current -> current.hasUnlimitedWal() ? 1 : 0);
        source.thread.start();
        return source;
    }

    /** Returns whether the reason in a site's health report is a copy that has not failed, and so will end by itself. */
    public static boolean isCopying(String unavailableReason) {
        return unavailableReason.contains(COPY_PREFIX) && !unavailableReason.contains(COPY_ERROR_PREFIX);
    }

    @Override
    public VersionedStore getStore() {
        return store;
    }

    @Override
    public Optional<String> findUnavailableReason() {
        String reason = Stream.of(
                        store.getHealth().findUnavailableReason(),
                        heartbeats.findOutageReason().map(outage -> "PostgreSQL at %s: %s".formatted(address, outage)),
                        Optional.ofNullable(state.copyError).map(error -> COPY_ERROR_PREFIX + error),
                        Optional.ofNullable(state.additionError))
                .flatMap(Optional::stream)
                .collect(Collectors.joining(" "));
        return reason.isEmpty() ? Optional.empty() : Optional.of(reason);
    }

    @Override
    public Optional<String> findPartialStallCause() {
        return state.suspendedTables.values().stream()
                .map(TableBlock::reason)
                .sorted()
                .reduce((left, right) -> left + "; " + right)
                .map(reasons -> reasons + ". The other tables are current");
    }

    @Override
    public List<String> getAbsentTables() {
        return state.absentTables;
    }

    @Override
    public List<String> getUndeclaredAbsences() {
        return absences.getUndeclaredNames();
    }

    @Override
    public List<String> getWarnings() {
        List<String> warnings = new ArrayList<>(state.warnings);
        warnings.addAll(state.identityWarnings);
        warnings.addAll(absences.getWarnings());
        describeColumns(ColumnStates.Status.MISSING, "the site cannot read %s yet, so queries that need it fail")
                .ifPresent(warnings::add);
        describeColumns(
                        ColumnStates.Status.UNKNOWN_ZONE,
                        "the site's user cannot read PostgreSQL's TimeZone, so queries that need %s fail: if it is UTC, run"
                                + " ALTER DATABASE ... SET TimeZone = 'UTC'; otherwise give the column the same type on both sides")
                .ifPresent(warnings::add);
        describeColumns(ColumnStates.Status.DEFAULTED, "PostgreSQL has no column %s, so queries read its default")
                .ifPresent(warnings::add);
        return warnings;
    }

    /** Omits the undeclared absences, which have their own warning. */
    private Optional<String> describeColumns(ColumnStates.Status status, String format) {
        List<String> undeclaredNames = absences.getUndeclaredNames();
        String names = store.getColumnStates().getStates(status).stream()
                .map(column -> column.describe(store.getCatalog()))
                .filter(name -> !undeclaredNames.contains(name))
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? Optional.empty() : Optional.of(format.replace("%s", names));
    }

    @Override
    public void changeCatalog(CatalogSnapshot catalog) {
        runBetweenSessions("the schema is changing", () -> store.getLifecycle().changeCatalog(catalog));
    }

    /** Saves and applies a new value of the site's absent_tables setting. */
    AbsenceDeclaration declareAbsences(AbsenceDeclaration declaration) {
        String key = AbsentTables.getKey(options.siteId());
        Set<String> names = AbsentTables.getNames(new Settings(Map.of(key, declaration.names)), options.siteId());
        AbsentTables.checkNames(names, options.siteId(), store.getCatalog());
        runBetweenSessions(key + " is changing", () -> {
            try {
                settingWriter.writeSetting(key, declaration.names);
            } catch (IOException e) {
                throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot save setting %s: %s".formatted(key, e), e);
            }
            LOGGER.info("Changed setting {}={}", key, declaration.names);
            absences.setDeclaredNames(names);
        });
        return declaration;
    }

    private void runBetweenSessions(String reason, Runnable action) {
        try {
            do {
                Optional.ofNullable(session).ifPresent(current -> current.restart(reason));
            } while (!sessionLock.tryLock(100, TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "Interrupted while stopping the replication", e);
        }
        try {
            action.run();
        } finally {
            sessionLock.unlock();
        }
    }

    @Override
    public void addRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/commit_version",
                Access.WRITE,
                _ -> HttpResponse.json(200, new CommitVersionResponse(awaitOrderedVersion())));
        routes.add(
                "PUT",
                "/v1/absent_tables",
                Access.OPERATOR,
                request -> HttpResponse.json(200, declareAbsences(request.readJson(AbsenceDeclaration.class))));
        routes.add("POST", "/v1/transactions", Access.WRITE, _ -> {
            throw new CarpoolException(
                    ErrorCode.READ_ONLY_SQL_TRANSACTION,
                    "Site %d follows a PostgreSQL database; write there instead".formatted(options.siteId()));
        });
    }

    /** Like {@link #awaitCommitVersion}, but the snapshot also has the commits that a copied row named as min_version. */
    long awaitOrderedVersion() {
        store.getCopyBarrier().awaitAdmission();
        // The barrier is read last, so that it is never that of an earlier copy.
        return Math.max(awaitCommitVersion(), store.getCopyBarrier().getVersion());
    }

    /** Returns a version whose snapshot has everything that the source committed before this call. */
    long awaitCommitVersion() {
        heartbeats.awaitCommits();
        store.flush();
        return store.getLatestCommitVersion();
    }

    /**
     * Stops with every commit applied and confirmed, since pg_upgrade refuses a slot with unconfirmed changes. The next stream
     * then repeats no commit, so a new marker identifies the server's history.
     */
    @Override
    public void close() {
        try {
            heartbeats.awaitCommits(() -> false, DRAIN_TIMEOUT_SECONDS);
            TimelineMarker marker;
            try (Connection connection = address.connect()) {
                marker = TimelineMarker.write(connection);
            }
            heartbeats.awaitCommits(() -> false, DRAIN_TIMEOUT_SECONDS);
            stopFollowing();
            store.flush();
            String storedPosition = store.getApplier().getSourcePosition().orElseThrow();
            if (!SourcePosition.parse(storedPosition).suspendedLsns().isEmpty()) {
                LOGGER.info("Stopping with the changes of a locked table in slot {}", address.getSlotName());
                return;
            }
            String position = SourcePosition.replaceMarker(storedPosition, marker);
            store.getApplier().addReplicated(new ReplicatedCommit(0, 0, position), List.of());
            store.flush();
        } catch (CarpoolException | SQLException e) {
            LOGGER.info("Stopping with unconfirmed changes in slot {}: {}", address.getSlotName(), e.getMessage());
            return;
        } finally {
            abort();
        }
        confirmPosition();
    }

    private void confirmPosition() {
        ReplicationSlot slot = new ReplicationSlot(address.getSlotName());
        long lsn = SourcePosition.parse(store.getApplier().getSourcePosition().orElseThrow())
                .lsn();
        try (Connection connection = address.connect()) {
            slot.awaitRelease(connection);
            if (slot.findConfirmedLsn(connection).orElse(lsn) < lsn) {
                slot.advanceTo(connection, lsn);
            }
        } catch (SQLException e) {
            LOGGER.warn("Cannot advance replication slot {}: {}", slot.name(), e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Stops at once. The next start reads the commits that are only in memory from the slot again. */
    void abort() {
        stopFollowing();
        store.close();
        if (hasUnlimitedWal() && store.getApplier().getSourcePosition().isPresent()) {
            dropUnlimitedSlot();
        }
    }

    private boolean hasUnlimitedWal() {
        return state.warnings.contains(SourceState.WAL_WARNING);
    }

    private void stopFollowing() {
        closed.countDown();
        Optional.ofNullable(session).ifPresent(ReplicationSession::abort);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Nothing else would bound the slot's WAL while the site is stopped. The next start makes a new copy. */
    private void dropUnlimitedSlot() {
        ReplicationSlot slot = new ReplicationSlot(address.getSlotName());
        try (Connection connection = address.connect()) {
            if (!ReplicationSlot.hasWalLimit(connection)) {
                slot.awaitRelease(connection);
                slot.dropIfExists(connection);
                LOGGER.warn("Dropped replication slot {}, since max_slot_wal_keep_size is -1", slot.name());
            }
        } catch (SQLException e) {
            LOGGER.error("Cannot drop replication slot {}, whose WAL has no limit: {}", slot.name(), e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void followSource() {
        String lastError = "";
        try {
            Duration delay = Duration.ZERO;
            while (!closed.await(delay.toMillis(), TimeUnit.MILLISECONDS)) {
                long startNanos = System.nanoTime();
                Exception error = runSession();
                if (error instanceof SessionRestartException restart) {
                    LOGGER.debug("Restarting the stream: {}", restart.getMessage());
                    delay = scheduleRepairs(restart, Duration.ofNanos(System.nanoTime() - startNanos));
                    continue;
                }
                String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
                heartbeats.setOutageReason(message);
                if (closed.getCount() > 0 && !message.equals(lastError)) {
                    LOGGER.error(
                            "Stopped following PostgreSQL at {}: {}",
                            address,
                            message,
                            isExpected(error) ? null : error);
                }
                lastError = message;
                delay = handleError(error, Duration.ofNanos(System.nanoTime() - startNanos));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the delay before the next session. */
    private Duration scheduleRepairs(SessionRestartException restart, Duration sessionDuration) {
        Duration delay = Duration.ZERO;
        for (Map.Entry<String, RepairScope> repair : restart.getRepairs().entrySet()) {
            // The same request has discarded the last repair, and may go on doing so.
            boolean isRepeated = state.tablesToRepair.get(repair.getKey()) == RepairScope.ALL_ROWS;
            state.tablesToRepair.merge(repair.getKey(), repair.getValue(), RepairScope::getWider);
            if (isRepeated && Objects.requireNonNull(session).canSuspendTables()) {
                state.suspendedTables.put(
                        repair.getKey(),
                        TableBlock.createDelay(String.valueOf(restart.getMessage()), getRetryDelay(sessionDuration)));
            } else if (isRepeated) {
                state.copyError = restart.getMessage();
                heartbeats.setOutageReason("the next repair is pending.");
                delay = MIN_RETRY_DELAY;
            }
        }
        return delay;
    }

    private static Duration getRetryDelay(Duration failedReadDuration) {
        Duration delay = MIN_RETRY_DELAY.plus(failedReadDuration.multipliedBy(FAILED_COPY_DELAY_FACTOR));
        return Collections.min(List.of(delay, MAX_RETRY_DELAY));
    }

    private Exception runSession() {
        sessionLock.lock();
        try {
            return runSession(options.withCatalog(store.getCatalog()));
        } finally {
            sessionLock.unlock();
        }
    }

    private Exception runSession(StoreOptions sessionOptions) {
        ReplicationSession current =
                new ReplicationSession(address, sessionOptions, store, database, state, absences, dataDirectory);
        session = current;
        if (closed.getCount() == 0) {
            current.abort();
        }
        try {
            current.run();
            return new IllegalStateException("The replication session returned");
        } catch (Exception e) {
            return e;
        }
    }

    /** Fences the store if it needs a new copy, and returns the delay before the next session. */
    private Duration handleError(Exception error, Duration sessionDuration) {
        ErrorCode code = CarpoolException.from(error).getCode();
        if (error instanceof CopyRequiredException
                || code == ErrorCode.DATA_CORRUPTED
                || isUndecodable(error)
                || (code == ErrorCode.OUT_OF_MEMORY && recordMemoryError())) {
            try {
                store.fence(String.valueOf(error.getMessage()));
            } catch (CarpoolException e) {
                LOGGER.error("Cannot persist the need for a new copy", e);
            }
        } else if (error instanceof CarpoolException
                && code != ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE
                && code != ErrorCode.CANNOT_CONNECT_NOW
                && Objects.requireNonNull(session).isCopying()) {
            // The store wraps the SQLException of its loader. A schema change also closes the connection.
            if (error.getCause() instanceof SQLException cause && isConnectionLoss(cause)) {
                state.copyConnectionLossCount++;
                if (state.copyConnectionLossCount <= MAX_IMMEDIATE_COPY_RETRIES) {
                    return MIN_RETRY_DELAY;
                }
            }
            state.copyError = error.getMessage();
            return getRetryDelay(sessionDuration);
        } else if (error instanceof SQLException sqlError
                && !isConnectionLoss(sqlError)
                && Objects.requireNonNull(session).isCopying()
                && store.getHealth().findUnavailableReason().isPresent()) {
            state.copyError = error.getMessage();
        }
        return MIN_RETRY_DELAY;
    }

    /** Returns whether the stream has exceeded the memory limit so often at one position that only a copy can pass it. */
    private boolean recordMemoryError() {
        Optional<String> position = store.getApplier().getSourcePosition();
        memoryErrorCount = position.equals(memoryErrorPosition) ? memoryErrorCount + 1 : 1;
        memoryErrorPosition = position;
        return memoryErrorCount >= MAX_MEMORY_ERROR_COUNT
                && !Objects.requireNonNull(session).isCopying();
    }

    /** SQLSTATE class 08 is a connection error, and 57P the server's termination of a connection. */
    private static boolean isConnectionLoss(SQLException error) {
        return String.valueOf(error.getSQLState()).matches("(08|57P).*");
    }

    /** Returns whether the server cannot decode a change, at which every later stream would end too. */
    private static boolean isUndecodable(Exception error) {
        return error instanceof SQLException sqlError
                && UNDECODABLE_SQL_STATES
                        .matcher(String.valueOf(sqlError.getSQLState()))
                        .matches();
    }

    private static boolean isExpected(Exception error) {
        return error instanceof SQLException
                || error instanceof IOException
                || error instanceof CarpoolException
                || error instanceof CopyRequiredException
                || error instanceof BlockedTablesException;
    }
}
