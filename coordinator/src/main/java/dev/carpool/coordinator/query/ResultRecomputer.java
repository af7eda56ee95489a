package dev.carpool.coordinator.query;

import dev.carpool.coordinator.audit.SubmissionArchive;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.RelationVersions;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.roles.Authorization;
import dev.carpool.coordinator.roles.ResultScope;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SiteExclusion;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a result that no hub holds, by running its query again at the same snapshot. The second run is an ordinary
 * query, whose idempotency key names the lost result, so all coordinators and pages use the same one.
 */
final class ResultRecomputer {
    private static final Duration MAX_WAIT = Duration.ofSeconds(20);

    private final QueryLog log;
    private final SubmissionArchive archive;
    private final Consumer<Submission> submitter;
    private final InstantSource clock;

    /** {@code submitter} admits and commits a submission. */
    ResultRecomputer(QueryLog log, SubmissionArchive archive, Consumer<Submission> submitter, InstantSource clock) {
        this.log = log;
        this.archive = archive;
        this.submitter = submitter;
        this.clock = clock;
    }

    /**
     * Returns an outcome with exactly the same pages, or nothing if the query now gives other pages or an error. Throws
     * CANNOT_CONNECT_NOW if a later call may succeed.
     */
    Optional<Outcome.Succeeded> recomputeResult(Outcome.Succeeded lost) {
        Submission original = archive.findSubmission(lost).orElse(null);
        if (original == null) {
            return Optional.empty();
        }
        ResultHandle result = lost.answer().result();
        String key = "recompute " + result.resultId();
        Optional<QueryRecord> query = findQuery(original, key);
        while (query.filter(ResultRecomputer::hasFailedTemporarily).isPresent()) {
            key = "recompute " + result.resultId() + " after " + query.get().queryId();
            query = findQuery(original, key);
        }
        if (query.isEmpty()) {
            submitter.accept(createSubmission(original, key, lost.answer()));
        }
        findQuery(original, key)
                .flatMap(found -> log.findWatch(found.queryId()))
                .ifPresent(watch -> watch.awaitCompletion(MAX_WAIT));
        QueryRecord latest = findQuery(original, key).orElse(null);
        if (latest != null && (latest instanceof QueryRecord.Active || hasFailedTemporarily(latest))) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "No hub holds the rows, and query %d has not yet computed them again".formatted(latest.queryId()));
        }
        return latest instanceof QueryRecord.Finished finished
                        && finished.outcome() instanceof Outcome.Succeeded replacement
                        && replacement.answer().result().digest() == result.digest()
                ? Optional.of(replacement)
                : Optional.empty();
    }

    private Optional<QueryRecord> findQuery(Submission original, String key) {
        return log.getTable().findQueryId(original.userName(), key).flatMap(log.getTable()::findQuery);
    }

    private static boolean hasFailedTemporarily(QueryRecord query) {
        return query instanceof QueryRecord.Finished finished
                && (finished.outcome() instanceof Outcome.Cancelled
                        || (finished.outcome() instanceof Outcome.Failed failure
                                && failure.code().getSqlState().matches("(08|53|57).*")));
    }

    /** The reader of the lost result may be an operator, while its user has lost the right, so the new query is hidden. */
    private @Nullable Authorization createAuthorization(Submission original) {
        long rolesVersion = log.getTable().getRoles().version();
        return original.authorization() == null && rolesVersion == 0
                ? null
                : new Authorization(rolesVersion, log.getTable().getUsers().version(), ResultScope.INTERNAL);
    }

    /** The namespace holds the views as they were, so the current version of the views does not matter. */
    private Submission createSubmission(Submission original, String key, QueryScheduler.QueryOutcome lost) {
        Namespace namespace = original.context().namespace();
        return new Submission(
                original.userName(),
                key,
                original.sql(),
                original.explainMode(),
                original.context().withNamespace(namespace.withViews(0, namespace.views())),
                0,
                lost.snapshotVersion(),
                original.isPast(),
                SiteExclusion.ofSites(lost.excludedSites()),
                original.timeoutMs(),
                clock.millis(),
                createAuthorization(original),
                original.limits(),
                original.label(),
                RelationVersions.FIXED);
    }
}
