package dev.carpool.coordinator.query;

import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.RelationSnapshot;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.RelationVersions;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.roles.ResultScope;
import dev.carpool.coordinator.table.StoredKeyCheck;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.core.config.User;
import dev.carpool.core.fairness.UserLimits;
import dev.carpool.core.query.CompiledQuery;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Admits submissions and commits them to the query log, once for each idempotency key. */
final class QuerySubmitter {
    /** Allows for the commit_version of a site whose clock is slightly ahead. */
    private static final Duration MAX_PAST_VERSION_LEAD = Duration.ofSeconds(1);

    private final QueryLog log;
    private final CatalogService catalog;
    private final CompilerPool compiler;
    private final NamespaceCompiler namespaceCompiler;
    private final Namespaces namespaces;
    private final StoredKeyCheck keyCheck;
    private final QueryAdmission admission;
    private final QueryCanceller canceller;
    private final PastAccessCheck pastAccess;
    private final InstantSource clock;
    private final Duration maxClockSkew;
    private final Duration historyRetention;

    /** The end of the last pending attempt with each idempotency key. */
    private final Map<UserKey, CompletableFuture<Boolean>> lastAttempts = new ConcurrentHashMap<>();

    private record UserKey(String userName, String idempotencyKey) {}

    QuerySubmitter(
            QueryLog log,
            CatalogService catalog,
            CompilerPool compiler,
            NamespaceCompiler namespaceCompiler,
            Namespaces namespaces,
            StoredKeyCheck keyCheck,
            QueryAdmission admission,
            QueryCanceller canceller,
            PastAccessCheck pastAccess,
            InstantSource clock,
            Settings settings) {
        this.log = log;
        this.catalog = catalog;
        this.compiler = compiler;
        this.namespaceCompiler = namespaceCompiler;
        this.namespaces = namespaces;
        this.keyCheck = keyCheck;
        this.admission = admission;
        this.canceller = canceller;
        this.pastAccess = pastAccess;
        this.clock = clock;
        maxClockSkew = settings.get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW);
        historyRetention = settings.get(SiteSettings.SITE_HISTORY_RETENTION);
    }

    long submitQuery(Requester requester, QueryRequest request, SessionRead read) {
        QueryService.checkQueryPrivilege(requester.user());
        String key = request.idempotencyKey();
        if (key == null) {
            String generatedKey = UUID.randomUUID().toString();
            try {
                return admitQuery(requester, request, read, generatedKey);
            } catch (CarpoolException e) {
                if (e.getCode() == ErrorCode.CANNOT_CONNECT_NOW) {
                    // The submission may still commit, and its client will never learn the id.
                    canceller.cancelInBackground(
                            () -> log.getTable().findQueryId(requester.user().name(), generatedKey));
                }
                throw e;
            }
        }
        long queryId = findOrAdmitQueryInTurn(requester, request, key);
        ExplainPrefix prefix = ExplainPrefix.parse(request.sql());
        UUID digest =
                Submission.computeDigest(prefix.query(), prefix.mode(), request.minVersion(), request.exclusion());
        // The check follows the commit, because another coordinator may have admitted the same key meanwhile.
        log.getTable().findQuery(queryId).ifPresent(query -> {
            query.checkRetry(
                    key, request.isPast() ? Submission.computePastDigest(digest, request.pinnedVersion()) : digest);
            String roleName = Optional.ofNullable(query.getScope())
                    .map(ResultScope::roleName)
                    .orElse(query.getUserName());
            if (!roleName.equals(requester.roleName())) {
                throw new CarpoolException(
                        ErrorCode.UNIQUE_VIOLATION,
                        "idempotency_key \"%s\" belongs to query %d, which has another role".formatted(key, queryId));
            }
        });
        return queryId;
    }

    /** Admits and commits a submission that recomputes a lost result. */
    void commitRecomputation(Submission submission) {
        admission.reserveSlots(submission);
        try {
            log.commit(new Command.Submit(submission, log.getMinQueryId()));
        } finally {
            admission.releaseSlots(submission);
        }
    }

    /** A retry waits for this node's pending attempt. It would otherwise count again, and be refused although its query then commits. */
    private long findOrAdmitQueryInTurn(Requester requester, QueryRequest request, String key) {
        UserKey userKey = new UserKey(requester.user().name(), key);
        CompletableFuture<Boolean> attempt = new CompletableFuture<>();
        CompletableFuture<Boolean> previous = lastAttempts.put(userKey, attempt);
        try {
            if (previous != null) {
                previous.join();
            }
            return findOrAdmitQuery(requester, request, key);
        } finally {
            lastAttempts.remove(userKey, attempt);
            attempt.complete(true);
        }
    }

    private long findOrAdmitQuery(Requester requester, QueryRequest request, String key) {
        User user = requester.user();
        if (log.getTable().findQueryId(user.name(), key).isPresent()) {
            // The query may have expired, or its user may have changed, in entries that this replica lacks.
            catalog.synchronizeWithLeader();
        }
        try {
            return log.getTable()
                    .findQueryId(user.name(), key)
                    .orElseGet(() -> admitQuery(requester, request, SessionRead.NONE, key));
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.CANNOT_CONNECT_NOW) {
                throw e;
            }
            // The refusal states that the query does not exist, but this replica may lack an earlier attempt.
            catalog.synchronizeWithLeader();
            return log.getTable().findQueryId(user.name(), key).orElseThrow(() -> e);
        }
    }

    private long admitQuery(Requester requester, QueryRequest request, SessionRead read, String key) {
        if (request.isPast()) {
            checkPastVersion(request.pinnedVersion());
        }
        return namespaceCompiler.callInNamespace(requester, request.sql(), resolution -> {
            RelationSnapshot snapshot = requester.snapshot();
            RelationVersions versions = RelationVersions.create(
                            resolution.definitionVersion(),
                            read.preferredVersion(),
                            snapshot == null ? null : snapshot.state())
                    .withMaxVersion(
                            snapshot == null || request.pinnedVersion() != 0
                                    ? 0
                                    : snapshot.maxVersion().getAsLong());
            StoredKeyCheck.CheckedNamespace checked =
                    keyCheck.checkNamespace(resolution.namespace(), request.pinnedVersion());
            List<String> warnings = checked.violations().stream()
                    .filter(violation -> namespaces
                            .getRelations(requester)
                            .getRights()
                            .isOwner(violation.table().ownerName()))
                    .map(StoredKeyCheck.Violation::message)
                    .toList();
            try {
                long queryId =
                        commitQuery(requester, request, resolution.withNamespace(checked.namespace()), versions, key);
                read.admissionListener().accept(resolution, warnings);
                return queryId;
            } catch (CarpoolException e) {
                throw e.getCode() == ErrorCode.GROUPING_ERROR && !warnings.isEmpty()
                        ? new CarpoolException(e.getCode(), e.getMessage() + "; " + warnings.getFirst(), e)
                        : e;
            }
        });
    }

    private long commitQuery(
            Requester requester,
            QueryRequest request,
            Namespaces.Resolution resolution,
            RelationVersions versions,
            String key) {
        User user = requester.user();
        long startNanos = System.nanoTime();
        long latestVersion =
                ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant()) + TimeUnit.MICROSECONDS.convert(maxClockSkew);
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
                        request.context().withNamespace(resolution.namespace()),
                        request.minVersion(),
                        request.pinnedVersion(),
                        request.isPast(),
                        request.exclusion(),
                        request.timeoutMs(),
                        clock.millis(),
                        resolution.authorization(),
                        UserLimits.DEFAULT,
                        request.label(),
                        versions)
                .withLimits(UserLimits.parse(user.settings()))
                .withTiming(new Submission.Timing(0, getClockOffsetMs()));
        admission.reserveSlots(submission);
        try {
            CompilerPool.Admission admitted = CarpoolException.joinOrThrow(compiler.compileForAdmission(
                    submission, log.findLeaderTerm().isPresent()));
            CompiledQuery compiled = admitted.query();
            if (request.isPast()) {
                pastAccess.checkQuery(
                        requester,
                        resolution.namespace(),
                        compiled,
                        () -> CarpoolException.joinOrThrow(compiler.describe(submission.sql(), submission.context()))
                                .inputs(),
                        request.pinnedVersion());
            }
            admission.admitCompiledQuery(submission, compiled);
            Submission timed = submission.withTiming(new Submission.Timing(
                    dropInsignificant(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)),
                    submission.resolveTiming().clockOffsetMs()));
            compiler.moveAdmission(submission, timed);
            CarpoolException.joinOrThrow(
                    log.append(new Command.Submit(timed, log.getMinQueryId()), admitted.attachment()));
        } finally {
            admission.releaseSlots(submission);
        }
        Metrics.counter("carpool.queries.admitted").increment();
        return log.getTable().findQueryId(user.name(), key).orElseThrow(() -> explainIgnoredSubmission(submission));
    }

    private long getClockOffsetMs() {
        return dropInsignificant(log.getClock().getEpochMicros() / 1000 - clock.millis());
    }

    /** Nearly all entries thus need no {@link Submission.Timing}. */
    private static long dropInsignificant(long milliseconds) {
        return milliseconds < CompilerPool.MIN_TIMEOUT.toMillis() ? 0 : milliseconds;
    }

    /** Reading a version closes it at the sites, so one that is ahead of the clock must be that of an answer. */
    private void checkPastVersion(long version) {
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
        if (version < nowMicros - TimeUnit.MICROSECONDS.convert(historyRetention)) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "as_of_version=%d is older than site.history_retention_s=%d"
                            .formatted(version, historyRetention.toSeconds()));
        }
        if (version > nowMicros + TimeUnit.MICROSECONDS.convert(MAX_PAST_VERSION_LEAD)) {
            catalog.synchronizeWithLeader();
            if (version > log.getTable().getLatestAnsweredVersion()) {
                throw new CarpoolException(
                        ErrorCode.SNAPSHOT_TOO_OLD, "as_of_version=%d is in the future".formatted(version));
            }
        }
    }

    private CarpoolException explainIgnoredSubmission(Submission submission) {
        if (!log.getTable().isAuthorized(submission)) {
            return new CarpoolException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "User %s has just been removed or changed".formatted(submission.userName()));
        }
        return log.getTable().getViews().definitionVersion()
                        == submission.relationVersions().definitionVersion()
                ? new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW, "The query with this idempotency_key has just expired")
                : new CarpoolException(ErrorCode.SERIALIZATION_FAILURE, "A view has just changed");
    }
}
