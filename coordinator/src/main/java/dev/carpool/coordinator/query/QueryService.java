package dev.carpool.coordinator.query;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.audit.SubmissionArchive;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.QueryDescription;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a client can do with queries, at any coordinator. The methods block, so call them on virtual threads. */
public final class QueryService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryService.class);
    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_ABANDONED_COUNT = 10_000;
    private static final Set<ErrorCode> SCHEMA_INDEPENDENT_ERRORS =
            Set.of(ErrorCode.CANNOT_CONNECT_NOW, ErrorCode.QUERY_CANCELED, ErrorCode.SYNTAX_ERROR);

    private final ScheduledExecutorService backlogPoller = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("backlog-poller").factory());
    private final Queue<Supplier<Optional<Long>>> abandonedQueries = new LinkedBlockingQueue<>(MAX_ABANDONED_COUNT);
    private final QueryLog log;
    private final CatalogService catalog;
    private final Namespaces namespaces;
    private final PageCache pageCache = new PageCache(Runtime.getRuntime().maxMemory() / 8);
    private final PageReader pageReader;
    private final ResultRecomputer recomputer;
    private final InstantSource clock;
    private final CompilerPool compiler;
    private final QueryRunner runner;
    private final SchedulerReports reports;
    private final AdmissionController admission;
    private final Duration maxClockSkew;
    private final RetentionLimit retentionLimit;
    private int blockedCount;
    private final RawRowAdmission rawRowAdmission;

    /**
     * Starts running the log's queries whenever this node leads, on a scheduler from schedulerFactory for each term. No
     * query succeeds unless isReconciled: a restored log may lack sites, or the removal of a user.
     */
    public QueryService(
            NodeConfig config,
            QueryLog log,
            CatalogService catalog,
            BooleanSupplier isReconciled,
            CoordinatorPeers peers,
            QueryScheduler.Factory schedulerFactory,
            ResultReader resultReader,
            SubmissionArchive archive,
            InstantSource clock) {
        Settings settings = config.settings();
        this.log = log;
        this.catalog = catalog;
        pageReader = new PageReader(resultReader, System::nanoTime);
        recomputer = new ResultRecomputer(log, archive, this::commitRecomputation, clock);
        this.clock = clock;
        maxClockSkew = settings.get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW);
        retentionLimit = new RetentionLimit(log.getTable(), settings.get(QueryLogSettings.QUERY_MAX_RETAINED));
        admission = new AdmissionController(settings, log.getTable()::getActiveSlotsByUser, createLoad(log, 0));
        compiler = new CompilerPool(config.catalog());
        namespaces = new Namespaces(
                config.catalog(),
                catalog,
                log,
                (sql, context) -> CarpoolException.joinOrThrow(compiler.describe(sql, context)));
        Duration retention = settings.get(QueryLogSettings.QUERY_RETENTION);
        runner = new QueryRunner(
                log,
                compiler,
                schedulerFactory,
                clock,
                retention,
                admission::isOverloaded,
                isReconciled,
                retentionLimit);
        rawRowAdmission = new RawRowAdmission(config.name(), log, runner, peers);
        reports = new SchedulerReports(config.name(), log, runner, peers, admission::getBacklog);
        Metrics.gauge(
                "carpool.backlog.seconds",
                admission,
                controller -> controller.getBacklog().toMillis() / 1000.0);
        Metrics.gauge("carpool.queries.active", log.getTable(), QueryTable::getActiveCount);
        Metrics.gauge("carpool.queries.retained", log.getTable(), QueryTable::getRetainedCount);
        var _ = backlogPoller.scheduleWithFixedDelay(
                this::pollLoad, 0, BACKLOG_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        var _ = backlogPoller.scheduleWithFixedDelay(
                this::cancelAbandonedQueries, 0, BACKLOG_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns the current value of {@code now()}. */
    public long getNowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    }

    public Namespaces getNamespaces() {
        return namespaces;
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
        checkQueryPrivilege(requester.user());
        String key = request.idempotencyKey();
        if (key == null) {
            String generatedKey = UUID.randomUUID().toString();
            try {
                return admitQuery(requester, request, generatedKey);
            } catch (CarpoolException e) {
                if (e.getCode() == ErrorCode.CANNOT_CONNECT_NOW) {
                    // The submission may still commit, and its client will never learn the id.
                    cancelInBackground(
                            () -> log.getTable().findQueryId(requester.user().name(), generatedKey));
                }
                throw e;
            }
        }
        long queryId = findOrAdmitQuery(requester, request, key);
        ExplainPrefix prefix = ExplainPrefix.parse(request.sql());
        UUID digest = Submission.computeDigest(prefix.query(), prefix.mode(), request.minVersion());
        // The check follows the commit, because another coordinator may have admitted the same key meanwhile.
        log.getTable().findQuery(queryId).ifPresent(query -> query.checkRetry(key, digest));
        return queryId;
    }

    private long findOrAdmitQuery(Requester requester, QueryRequest request, String key) {
        User user = requester.user();
        if (log.getTable().findQueryId(user.name(), key).isPresent()) {
            // The query may have expired, or its user may have changed, in entries that this replica lacks.
            synchronizeWithLeader();
        }
        try {
            return log.getTable().findQueryId(user.name(), key).orElseGet(() -> admitQuery(requester, request, key));
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.CANNOT_CONNECT_NOW) {
                throw e;
            }
            // The refusal states that the query does not exist, but this replica may lack an earlier attempt.
            synchronizeWithLeader();
            return log.getTable().findQueryId(user.name(), key).orElseThrow(() -> e);
        }
    }

    /**
     * Returns the columns and parameter types of a statement without running it. It uses this replica's views and catalog,
     * so call {@link #synchronizeWithLeader} first.
     */
    public QueryDescription describeQuery(Requester requester, String sql, QueryContext context) {
        ExplainPrefix prefix = ExplainPrefix.parse(sql);
        QueryDescription description = callInNamespace(
                requester,
                sql,
                namespace -> CarpoolException.joinOrThrow(
                        compiler.describe(prefix.query(), context.withNamespace(namespace))));
        return new QueryDescription(
                ExplainPrefix.getResultColumns(prefix.mode(), description.columns()),
                description.parameterTypes(),
                description.selectsSnapshot(),
                description.inputs(),
                description.declaredColumns());
    }

    /**
     * Returns a query once it has finished, or its current state after maxWait. Throws UNDEFINED_OBJECT if the query
     * does not exist, has expired or belongs to another user.
     */
    public QueryRecord awaitQuery(User user, long queryId, Duration maxWait) {
        QueryRecord query = getQuery(user, queryId);
        if (query instanceof QueryRecord.Finished) {
            return query;
        }
        boolean hasFinished = log.findWatch(queryId)
                .map(watch -> watch.awaitCompletion(maxWait))
                .orElse(true);
        if (!hasFinished && log.findLeader().isEmpty()) {
            // A node that is cut off would report the query as active for ever. This waits for a leader, or throws.
            synchronizeWithLeader();
        }
        return getQuery(user, queryId);
    }

    /** Like {@link #awaitQuery}, but never returns as active a query whose outcome any coordinator has returned. */
    public QueryRecord awaitLatestState(User user, long queryId, Duration maxWait) {
        QueryRecord query = awaitQuery(user, queryId, maxWait);
        if (query instanceof QueryRecord.Finished) {
            return query;
        }
        synchronizeWithLeader();
        return getQuery(user, queryId);
    }

    /**
     * The read barrier: waits until this node has every query state, view and schema change that any coordinator
     * acknowledged before the call. It takes one log append, and throws CANNOT_CONNECT_NOW without a majority.
     */
    public void synchronizeWithLeader() {
        catalog.synchronizeWithLeader();
    }

    /** Cancels a query unless it has finished, and returns its final state. */
    public QueryRecord cancelQuery(User user, long queryId) {
        if (getQuery(user, queryId) instanceof QueryRecord.Active) {
            CarpoolException.joinOrThrow(log.append(new Command.Cancel(queryId, clock.millis())));
        }
        return getQuery(user, queryId);
    }

    /** Cancels a query whose client has been told that it failed, once a majority is reachable again. */
    public void abandonQuery(long queryId) {
        cancelInBackground(() -> Optional.of(queryId));
    }

    /** Returns one page in PostgreSQL's text format, or throws OBJECT_NOT_IN_PREREQUISITE_STATE if it is gone and cannot be computed again. */
    public List<List<@Nullable String>> readPage(Outcome.Succeeded outcome, int pageIndex) {
        return pageReader.readOrRecomputePage(outcome, pageIndex, recomputer::recomputeResult);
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

    /**
     * Runs an action that compiles sql. This replica may lack a view or schema change that another coordinator has
     * acknowledged, so after a failure it catches up, and runs the action again if the names in sql now mean something else.
     */
    private <T> T callInNamespace(Requester requester, String sql, Function<Namespace, T> action) {
        while (true) {
            Namespace namespace = namespaces.createNamespace(requester, sql);
            CatalogSnapshot usedCatalog = compiler.getCatalog();
            try {
                return action.apply(namespace);
            } catch (CarpoolException e) {
                if (e instanceof OverloadException || SCHEMA_INDEPENDENT_ERRORS.contains(e.getCode())) {
                    throw e;
                }
                synchronizeWithLeader();
                if (namespaces.createNamespace(requester, sql).equals(namespace)
                        && compiler.getCatalog().version() == usedCatalog.version()) {
                    throw e;
                }
            }
        }
    }

    private long admitQuery(Requester requester, QueryRequest request, String key) {
        return callInNamespace(
                requester, request.sql(), namespace -> commitQuery(requester.user(), request, namespace, key));
    }

    private CarpoolException explainIgnoredSubmission(Submission submission) {
        if (!log.getTable().getUsers().permits(submission)) {
            return new CarpoolException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "User %s has just been removed or changed".formatted(submission.userName()));
        }
        return log.getTable().getViews().permits(submission)
                ? new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW, "The query with this idempotency_key has just expired")
                : new CarpoolException(ErrorCode.SERIALIZATION_FAILURE, "A view has just changed");
    }

    private long commitQuery(User user, QueryRequest request, Namespace namespace, String key) {
        long latestVersion = getNowMicros() + TimeUnit.MICROSECONDS.convert(maxClockSkew);
        if (request.minVersion() > latestVersion) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "min_version=%d is more than %d s in the future"
                            .formatted(request.minVersion(), maxClockSkew.toSeconds()));
        }
        ExplainPrefix prefix = ExplainPrefix.parse(request.sql());
        Submission submission = new Submission(
                user.name(),
                key,
                prefix.query(),
                prefix.mode(),
                request.context().withNamespace(namespace),
                request.minVersion(),
                request.pinnedVersion(),
                request.timeoutMs(),
                clock.millis());
        reserveSlots(submission);
        try {
            CompiledQuery compiled = CarpoolException.joinOrThrow(compiler.compile(submission));
            retentionLimit.checkColumns(ExplainPrefix.getResultColumns(prefix.mode(), compiled.columns()));
            if (compiled.returnsEveryRow()) {
                rawRowAdmission.admitQuery(user.name());
            }
            CarpoolException.joinOrThrow(log.append(new Command.Submit(submission, log.getMinQueryId())));
        } finally {
            admission.release(user.name(), submission.getSlotCount());
        }
        Metrics.counter("carpool.queries.admitted").increment();
        return log.getTable().findQueryId(user.name(), key).orElseThrow(() -> explainIgnoredSubmission(submission));
    }

    private void cancelInBackground(Supplier<Optional<Long>> findQueryId) {
        // Beyond the limit, a query ends with its outcome or its timeout.
        var _ = abandonedQueries.offer(findQueryId);
    }

    private void cancelAbandonedQueries() {
        int queryCount = abandonedQueries.size();
        try {
            if (queryCount > 0) {
                synchronizeWithLeader();
            }
            for (; queryCount > 0; queryCount--) {
                abandonedQueries
                        .element()
                        .get()
                        .ifPresent(queryId -> log.commit(new Command.Cancel(queryId, clock.millis())));
                abandonedQueries.remove();
            }
        } catch (CarpoolException e) {
            LOG.debug("Cannot cancel the abandoned queries; retrying", e);
        }
    }

    private void commitRecomputation(Submission submission) {
        reserveSlots(submission);
        try {
            log.commit(new Command.Submit(submission, log.getMinQueryId()));
        } finally {
            admission.release(submission.userName(), submission.getSlotCount());
        }
    }

    private void reserveSlots(Submission submission) {
        try {
            retentionLimit.checkCount();
            admission.reserve(submission.userName(), submission.getSlotCount());
        } catch (OverloadException e) {
            Metrics.counter("carpool.queries.refused").increment();
            throw e;
        }
    }

    private QueryRecord getQuery(User user, long queryId) {
        checkQueryPrivilege(user);
        Predicate<QueryRecord> isVisible = query -> user.role() == UserRole.OPERATOR
                || (query.getUserName().equals(user.name())
                        && queryId >= log.getTable().getUsers().getFirstQueryId(user));
        if (!log.hasCaughtUp() || log.getTable().findQuery(queryId).isEmpty()) {
            synchronizeWithLeader();
        }
        return log.getTable()
                .findQuery(queryId)
                .filter(isVisible)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_OBJECT, "Query %d does not exist or has expired".formatted(queryId)));
    }

    private void pollLoad() {
        try {
            blockedCount = reports.getReport(SchedulerReports.Topic.BLOCKED_QUERY_COUNT, 0)
                    .asInt();

        } catch (RuntimeException e) {
            LOG.trace("The leader did not report; keeping blocked_count={}", blockedCount, e);
        }
        admission.observeLoad(createLoad(log, blockedCount));
        runner.findScheduler().ifPresent(scheduler -> scheduler.setRunningLimit(admission.getRunningLimit()));
    }

    private static AdmissionController.Load createLoad(QueryLog log, int blockedCount) {
        List<Long> activeQueryIds = log.getTable().getActiveQueriesAfter(0).stream()
                .map(QueryRecord.Active::queryId)
                .toList();
        return new AdmissionController.Load(
                System.nanoTime(), log.getTable().getFinishedCount(), blockedCount, activeQueryIds);
    }
}
