package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Membership;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.SiteExclusion;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The running attempts, and the finished ones whose results an identical query may still take. */
final class AttemptTable {
    /** With retention, a failed attempt keeps its transfers running for this long, so that the next can attach. */
    private static final Duration FAILED_RELEASE_DELAY = Duration.ofSeconds(5);

    /** Bounds the reusable results while only pinned queries arrive, which do not advance the version. */
    private static final Duration MAX_RESULT_REUSE_AGE = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final SharingMode sharing;
    private final VersionSequence versions;
    private final Set<Attempt> running = new LinkedHashSet<>();

    /** The attempts that an identical query may join: those running, and those completed at the current version. */
    private final Map<Attempt.Key, Attempt> shared = new HashMap<>();

    private int tentativeCount;
    private long sharedVersion;
    private long sharedAtNanos;

    AttemptTable(EventLoop loop, SharingMode sharing, VersionSequence versions) {
        this.loop = loop;
        this.sharing = sharing;
        this.versions = versions;
        sharedAtNanos = loop.getNanos();
    }

    int getRunningCount() {
        return running.size();
    }

    boolean hasTentativeAttempts() {
        return tentativeCount > 0;
    }

    void setTentative(Attempt attempt, boolean isTentative) {
        tentativeCount += Boolean.compare(isTentative, attempt.isTentative);
        attempt.isTentative = isTentative;
    }

    /** Forgets the attempts that the queries of the next window may not join. */
    void startWindow() {
        if (sharing != SharingMode.FULL) {
            shared.clear();
        } else if (sharedVersion != versions.getCurrentVersion()
                || loop.getNanos() - sharedAtNanos > MAX_RESULT_REUSE_AGE.toNanos()) {
            sharedAtNanos = loop.getNanos();
            sharedVersion = versions.getCurrentVersion();
            shared.values().removeIf(attempt -> attempt.isFinished);
        }
    }

    /**
     * Returns the attempt that a query can join, or adds one and passes it to {@code onAdded}. The query of a cold window joins
     * no tentative attempt, which would send it back to the batcher.
     */
    Attempt joinOrAdd(
            Attempt.Key key, Window.Kind kind, long queryId, Membership membership, Consumer<Attempt> onAdded) {
        Supplier<Attempt> adder = () -> {
            Attempt attempt = add(key, queryId, membership);
            setTentative(attempt, kind == Window.Kind.WARM);
            onAdded.accept(attempt);
            return attempt;
        };
        return sharing != SharingMode.NONE && key.explainMode() == ExplainMode.NONE && isDeterministic(key)
                ? shared.compute(
                        key,
                        (_, known) ->
                                known == null || (known.isTentative && kind == Window.Kind.COLD) ? adder.get() : known)
                : adder.get();
    }

    /** Adds an attempt that no other query joins. */
    Attempt add(Attempt.Key key, long queryId, Membership membership) {
        long completeAtNanos = key.isPast()
                ? loop.getNanos() - versions.getPastAgeNanos(key.version())
                : versions.getChosenAtNanos(key.version());
        Attempt attempt = new Attempt(key, queryId, completeAtNanos, membership);
        running.add(attempt);
        return attempt;
    }

    /** Ends an attempt, and returns its members; none if it has ended already. */
    List<PendingQuery> finish(Attempt attempt) {
        if (!running.remove(attempt)) {
            return List.of();
        }
        attempt.isFinished = true;
        setTentative(attempt, false);
        if (attempt.result == null) {
            shared.remove(attempt.key, attempt);
        }
        List<PendingQuery> members = List.copyOf(attempt.members);
        attempt.members.clear();
        Attempt.Execution execution = attempt.execution;
        attempt.execution = null;
        if (execution != null) {
            execution.cancel(attempt);
            boolean mayRetry = sharing == SharingMode.FULL && attempt.result == null && !members.isEmpty();
            loop.schedule(mayRetry ? FAILED_RELEASE_DELAY : Duration.ZERO, () -> execution.release(attempt));
        }
        return members;
    }

    /** Stops reusing the results that a failed hub holds, since they no longer have two copies. */
    void forgetResults(String hub) {
        shared.values()
                .removeIf(attempt ->
                        attempt.result != null && attempt.result.hubs().contains(hub));
    }

    /** Forgets the results that a new membership invalidates, and returns the running attempts that it invalidates. */
    List<Attempt> applyMembership(Membership membership) {
        shared.values().removeIf(attempt -> !attempt.isValidUnder(membership));
        List<Attempt> invalid = running.stream()
                .filter(attempt -> !attempt.isValidUnder(membership))
                .toList();
        running.forEach(attempt -> attempt.membership = membership);
        return invalid;
    }

    /** The snapshot version and the excluded sites are part of the key, so their tokens do not make two executions differ. */
    private static boolean isDeterministic(Attempt.Key key) {
        return !CompiledQuery.isVolatile(key.compiled()
                .residualSql()
                .replace(CompiledQuery.SNAPSHOT_VERSION_TOKEN, "")
                .replace(SiteExclusion.TOKEN, ""));
    }
}
