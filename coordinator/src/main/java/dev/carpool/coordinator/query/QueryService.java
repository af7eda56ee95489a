package dev.carpool.coordinator.query;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.access.CommitLock;
import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.RoleService;
import dev.carpool.coordinator.access.ViewCommitter;
import dev.carpool.coordinator.audit.SubmissionArchive;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.coordinator.table.StoredKeyCheck;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.QueryDescription;
import dev.carpool.transport.PeriodicTasks;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a client can do with queries, at any coordinator. The methods block, so call them on virtual threads. */
public final class QueryService implements AutoCloseable {
    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration KEY_CHECK_INTERVAL = Duration.ofSeconds(10);

    private final ScheduledExecutorService backlogPoller = Executors.newScheduledThreadPool(
            3, Thread.ofVirtual().name("backlog-poller").factory());
    private final CatalogService catalog;
    private final RoleService roles;
    private final Namespaces namespaces;
    private final ViewCommitter viewCommitter;
    private final PageCache pageCache = new PageCache(Runtime.getRuntime().maxMemory() / 8);
    private final PageReader pageReader;
    private final ResultRecomputer recomputer;
    private final InstantSource clock;
    private final CompilerPool compiler;
    private final QueryRunner runner;
    private final SchedulerReports reports;
    private final NamespaceCompiler namespaceCompiler;
    private final QueryStateReader states;
    private final QueryCanceller canceller;
    private final QuerySubmitter submitter;

    /**
     * Starts running the log's queries whenever this node leads, on a scheduler from schedulerFactory for each term. No
     * query succeeds unless isReconciled: a restored log may lack sites, or the removal of a user.
     */
    public QueryService(
            NodeConfig config,
            QueryLog log,
            CatalogService catalog,
            RoleService roles,
            BooleanSupplier isReconciled,
            CoordinatorPeers peers,
            QueryScheduler.Factory schedulerFactory,
            ResultReader resultReader,
            SubmissionArchive archive,
            TableFileService tableFiles,
            InstantSource clock) {
        Settings settings = config.settings();
        this.catalog = catalog;
        this.roles = roles;
        pageReader = new PageReader(resultReader, System::nanoTime);
        this.clock = clock;
        RetentionLimit retentionLimit =
                new RetentionLimit(log.getTable(), settings.get(QueryLogSettings.QUERY_MAX_RETAINED));
        AdmissionController admission = new AdmissionController(
                settings,
                log.getTable()::getActiveSlotCount,
                log.getTable()::getActiveSlotsByUser,
                LoadPoller.createLoad(log, QueryScheduler.LoadReport.EMPTY));
        QueryTextLimit textLimit =
                new QueryTextLimit(Runtime.getRuntime().maxMemory() / 4, log.getTable()::getExcessLengthsByUser);
        compiler = new CompilerPool(config.catalog());
        log.setAttachmentListener(compiler::addAttachment);
        namespaces = new Namespaces(
                config.catalog(),
                log,
                roles,
                (sql, context) -> CarpoolException.joinOrThrow(compiler.describe(sql, context)));
        viewCommitter =
                new ViewCommitter(namespaces, log, catalog, tableFiles, new CommitLock(config.name(), log, peers));
        Duration retention = settings.get(QueryLogSettings.QUERY_RETENTION);
        runner = new QueryRunner(
                log,
                compiler,
                schedulerFactory,
                clock,
                retention,
                pageReader::addFirstPage,
                isReconciled,
                retentionLimit);
        RawRowAdmission rawRowAdmission = new RawRowAdmission(config.name(), log, runner, peers);
        reports = new SchedulerReports(config.name(), log, runner, peers, admission::getBacklog);
        namespaceCompiler = new NamespaceCompiler(catalog, namespaces, compiler);
        states = new QueryStateReader(log, catalog, roles);
        canceller = new QueryCanceller(log, catalog, states, reports, clock);
        StoredKeyCheck keyCheck = new StoredKeyCheck(tableFiles, namespaces::getLatestState);
        submitter = new QuerySubmitter(
                log,
                catalog,
                compiler,
                namespaceCompiler,
                namespaces,
                keyCheck,
                new QueryAdmission(admission, textLimit, retentionLimit, rawRowAdmission),
                canceller,
                new PastAccessCheck(log, roles, config.catalog()),
                clock,
                settings);
        recomputer = new ResultRecomputer(log, archive, submitter::commitRecomputation, clock);
        LoadPoller loadPoller = new LoadPoller(log, reports, admission, runner);
        Metrics.gauge(
                "carpool.backlog.seconds",
                admission,
                controller -> controller.getBacklog().toMillis() / 1000.0);
        Metrics.gauge("carpool.queries.active", log.getTable(), QueryTable::getActiveCount);
        Metrics.gauge("carpool.queries.retained", log.getTable(), QueryTable::getRetainedCount);
        PeriodicTasks.scheduleTask(
                backlogPoller, loadPoller::pollLoad, 0, BACKLOG_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        PeriodicTasks.scheduleTask(
                backlogPoller,
                canceller::cancelAbandonedQueries,
                0,
                BACKLOG_POLL_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
        PeriodicTasks.scheduleTask(
                backlogPoller,
                keyCheck::checkAllTables,
                KEY_CHECK_INTERVAL.toMillis(),
                KEY_CHECK_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    /** Returns the current value of {@code now()}. */
    public long getNowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    }

    public RoleService getRoles() {
        return roles;
    }

    public Namespaces getNamespaces() {
        return namespaces;
    }

    public ViewCommitter getViewCommitter() {
        return viewCommitter;
    }

    public PageCache getPageCache() {
        return pageCache;
    }

    public SchedulerReports getReports() {
        return reports;
    }

    /**
     * Compiles a query, commits it to the log and returns its id. After CANNOT_CONNECT_NOW the query may exist; after
     * any other error it does not.
     */
    public long submitQuery(Requester requester, QueryRequest request) {
        return submitQuery(requester, request, SessionRead.NONE);
    }

    /** Submits a query of a session. */
    public long submitQuery(Requester requester, QueryRequest request, SessionRead read) {
        return submitter.submitQuery(requester, request, read);
    }

    /**
     * Returns the columns and parameter types of a statement without running it. It uses this replica's views and catalog,
     * so call {@link #synchronizeWithLeader} first.
     */
    public QueryDescription describeQuery(Requester requester, String sql, QueryContext context) {
        return namespaceCompiler.describeQuery(requester, sql, context);
    }

    /**
     * Returns a query once it has finished, or its current state after maxWait. Throws UNDEFINED_OBJECT if the query
     * does not exist, has expired or belongs to another user.
     */
    public QueryRecord awaitQuery(User user, long queryId, Duration maxWait) {
        return states.awaitQuery(user, queryId, maxWait);
    }

    /** Like {@link #awaitQuery}, but never returns as active a query whose outcome any coordinator has returned. */
    public QueryRecord awaitLatestState(User user, long queryId, Duration maxWait) {
        return states.awaitLatestState(user, queryId, maxWait);
    }

    /**
     * The read barrier: waits until this node has every query state, view and schema change that any coordinator
     * acknowledged before the call. It takes one round trip to a majority, and throws CANNOT_CONNECT_NOW without a majority.
     */
    public void synchronizeWithLeader() {
        catalog.synchronizeWithLeader();
    }

    /** Cancels a query unless it has finished, and returns its final state. */
    public QueryRecord cancelQuery(User user, long queryId) {
        return canceller.cancelQuery(user, queryId);
    }

    /** Cancels a query whose client has been told that it failed, once a majority is reachable again. */
    public void abandonQuery(long queryId) {
        canceller.cancelInBackground(() -> Optional.of(queryId));
    }

    /** Returns one page in PostgreSQL's text format, or throws OBJECT_NOT_IN_PREREQUISITE_STATE if it is gone and cannot be computed again. */
    public List<List<@Nullable String>> readPage(
            Outcome.Succeeded outcome, int pageIndex, PageReservation reservation) {
        reservation.reservePage(outcome.answer().result());
        try {
            return pageReader.readOrRecomputePage(outcome, pageIndex, lost -> {
                // A query takes too long to keep other readers waiting.
                reservation.close();
                Optional<Outcome.Succeeded> replacement = recomputer.recomputeResult(lost);
                replacement.ifPresent(
                        found -> reservation.reservePage(found.answer().result()));
                return replacement;
            });
        } catch (RuntimeException e) {
            reservation.close();
            throw e;
        }
    }

    /** Throws INSUFFICIENT_PRIVILEGE unless the user's role may run queries. */
    public static void checkQueryPrivilege(User user) {
        if (user.role() == UserRole.SOURCE) {
            throw new CarpoolException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "User %s has role SOURCE and cannot query".formatted(user.name()));
        }
    }

    @Override
    public void close() {
        backlogPoller.shutdownNow();
        runner.close();
        compiler.close();
    }
}
