package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.protocol.ExitCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds a query that ends the process of each hub that runs it, among the many that merely ran there.
 *
 * <p>A query's first lost hub is free. After the second it is a suspect, and a limited number of suspects run at a time.
 * After the third it runs as the only one. It fails if a hub ends while it is the only suspect and the hub's only query, or
 * twice while it is the only suspect. A loss stops counting when the same process of the hub replies again.
 * A hub that has announced its stop is no loss.
 *
 * <p>A restarted hub reports why it had ended. Two faults of hubs that ran nothing else identify a query. An external cause
 * does not count, but only {@link #MAX_EXCUSED_LOSS_COUNT} times, since some native crashes leave no trace either.
 *
 * <p>A query that has lost two merge hubs is merged at one of them, so that it ends no further one. A statement that has been identified
 * by two faults fails at once for an hour, since a dashboard would repeat it.
 */
final class PoisonQueryDetector {
    static final int MAX_RUNNING_SUSPECTS = 32;
    private static final int SUSPECT_LOSS_COUNT = 2;
    private static final int MAX_EXCUSED_LOSS_COUNT = 4;

    /** A lost hub that has not replied for this long has ended. */
    private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration REFUSAL_DURATION = Duration.ofHours(1);
    private static final int MAX_REFUSED_COUNT = 100;

    private final SequencedMap<CompiledQuery, Long> identifiedAtNanosByStatement = new LinkedHashMap<>();
    private final EventLoop loop;
    private final ClusterState cluster;
    private final Set<PendingQuery> waiting = new LinkedHashSet<>();
    private final Set<PendingQuery> running = new HashSet<>();

    /**
     * A hub that became unreachable while it ran a query.
     *
     * @param wasSoleSuspect whether the query was a suspect already, and no other was running
     * @param wasAlone whether the hub ran no other query
     * @param wasMerging whether the hub merged the query or evaluated its filters
     */
    record Loss(
            String hub, long processId, long atNanos, boolean wasSoleSuspect, boolean wasAlone, boolean wasMerging) {}

    PoisonQueryDetector(EventLoop loop, ClusterState cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    /**
     * Counts a lost hub against the attempts that it ran, and returns those that now have a suspect. Every hub reads sites
     * for a chain-wide query, so a first loss counts only if the hub merged the query or evaluated its filters.
     *
     * @param isMergedByAttempt the attempts that ran at the hub
     */
    List<Attempt> recordLoss(String hub, Map<Attempt, Boolean> isMergedByAttempt) {
        if (cluster.hasAnnouncedStop(hub)) {
            return List.of();
        }
        boolean hasSoleSuspect = countStatements(getRunning()) == 1;
        boolean isAlone = countStatements(isMergedByAttempt.keySet().stream()
                        .flatMap(attempt -> attempt.members.stream())
                        .toList())
                == 1;
        List<Attempt> suspected = new ArrayList<>();
        isMergedByAttempt.forEach((attempt, isMerged) -> {
            boolean hasNewSuspect = false;
            for (PendingQuery query : attempt.members) {
                List<Loss> losses = getLosses(query);
                // Hubs that end together, and the several failed calls to one hub, are one loss.
                if (losses.isEmpty()
                        ? isMerged
                        : cluster.hasRepliedAfter(hub, losses.getLast().atNanos())) {
                    boolean isSoleSuspect = hasSoleSuspect && running.contains(query) && isSuspect(query);
                    query.hubLosses.add(new Loss(
                            hub, cluster.getProcessId(hub), loop.getNanos(), isSoleSuspect, isAlone, isMerged));
                    hasNewSuspect |= isSuspect(query);
                }
                hasNewSuspect |= isMerged && isQuarantined(query);
            }
            if (hasNewSuspect) {
                suspected.add(attempt);
            }
        });
        return suspected;
    }

    /** Returns whether a query that is about to run is a suspect. It then waits for {@link #releaseQueries}. */
    boolean holdIfSuspect(PendingQuery query) {
        running.remove(query);
        return (isSuspect(query) || isQuarantined(query) || isRefused(query)) && waiting.add(query);
    }

    void removeQuery(PendingQuery query) {
        waiting.remove(query);
        running.remove(query);
    }

    /** Passes on the waiting queries that may run now, in their order, and those that have been shown to end hubs. */
    void releaseQueries(Consumer<PendingQuery> onAdmitted, BiConsumer<PendingQuery, CarpoolException> onIdentified) {
        boolean isFull = false;
        for (PendingQuery query : List.copyOf(waiting)) {
            if (isAwaitingExitCause(query) || (!isIdentified(query) && isAwaitingLostHub(query))) {
                continue;
            }
            if (isRefused(query)) {
                waiting.remove(query);
                onIdentified.accept(
                        query,
                        new CarpoolException(
                                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                                "The statement is refused, because it has ended several hubs within the last hour"));
            } else if (isIdentified(query)) {
                waiting.remove(query);
                refuseRepetitions(query);
                onIdentified.accept(query, createError(query));
            } else if (!isSuspect(query) || (!isFull && canRun(query))) {
                waiting.remove(query);
                query.quarantineHub =
                        isQuarantined(query) ? findQuarantineHub(query).orElse(null) : null;
                if (isSuspect(query)) {
                    running.add(query);
                }
                onAdmitted.accept(query);
            } else {
                isFull = true;
            }
        }
    }

    private Optional<String> findQuarantineHub(PendingQuery query) {
        return query.hubLosses.reversed().stream()
                .filter(Loss::wasMerging)
                .map(Loss::hub)
                .filter(hub -> cluster.isLive(hub)
                        && cluster.hasRepliedAfter(
                                hub, query.hubLosses.getLast().atNanos()))
                .findFirst();
    }

    /** No cause is excused here. Only losses of merge hubs count, so the loss of a zone delays few queries. */
    private static boolean isQuarantined(PendingQuery query) {
        return query.hubLosses.stream().filter(Loss::wasMerging).count() >= SUSPECT_LOSS_COUNT;
    }

    private boolean isAwaitingLostHub(PendingQuery query) {
        return isQuarantined(query)
                && findQuarantineHub(query).isEmpty()
                && loop.getNanos() - query.hubLosses.getLast().atNanos() <= RETURN_TIMEOUT.toNanos();
    }

    private void refuseRepetitions(PendingQuery query) {
        if (query.hubLosses.stream()
                        .filter(loss -> hasCause(loss, ExitCause.FAULT))
                        .count()
                >= SUSPECT_LOSS_COUNT) {
            identifiedAtNanosByStatement.putLast(query.request.compiled(), loop.getNanos());
            if (identifiedAtNanosByStatement.size() > MAX_REFUSED_COUNT) {
                identifiedAtNanosByStatement.pollFirstEntry();
            }
        }
    }

    private boolean isRefused(PendingQuery query) {
        identifiedAtNanosByStatement.values().removeIf(nanos -> loop.getNanos() - nanos > REFUSAL_DURATION.toNanos());
        return !identifiedAtNanosByStatement.isEmpty()
                && identifiedAtNanosByStatement.containsKey(query.request.compiled());
    }

    private boolean canRun(PendingQuery query) {
        List<PendingQuery> others = getRunning().stream()
                .filter(other -> !other.request.compiled().equals(query.request.compiled()))
                .toList();
        return others.isEmpty()
                || (others.size() < MAX_RUNNING_SUSPECTS
                        && !mustRunAlone(query)
                        && others.stream().noneMatch(this::mustRunAlone));
    }

    private Set<PendingQuery> getRunning() {
        running.removeIf(query -> !query.getState().isRunnable() || !isSuspect(query));
        return running;
    }

    private boolean isSuspect(PendingQuery query) {
        return getLosses(query).size() >= SUSPECT_LOSS_COUNT;
    }

    private boolean mustRunAlone(PendingQuery query) {
        return getLosses(query).size() > SUSPECT_LOSS_COUNT;
    }

    private boolean isIdentified(PendingQuery query) {
        List<Loss> soleLosses =
                getLosses(query).stream().filter(Loss::wasSoleSuspect).toList();
        long loneFaultCount = getLosses(query).stream()
                .filter(loss -> loss.wasAlone() && hasCause(loss, ExitCause.FAULT))
                .count();
        return loneFaultCount >= SUSPECT_LOSS_COUNT
                || (mustRunAlone(query)
                        && (soleLosses.size() > 1 || soleLosses.stream().anyMatch(Loss::wasAlone)));
    }

    /** Returns whether the report of a hub that may still return decides if the query is identified. */
    private boolean isAwaitingExitCause(PendingQuery query) {
        List<Loss> losses = getLosses(query);
        if (isIdentified(query)) {
            return mayReturn(losses.getLast());
        }
        return losses.stream()
                        .filter(loss -> loss.wasAlone() && (mayReturn(loss) || hasCause(loss, ExitCause.FAULT)))
                        .count()
                >= SUSPECT_LOSS_COUNT;
    }

    private boolean mayReturn(Loss loss) {
        return cluster.findExitCause(loss.hub(), loss.atNanos()).isEmpty()
                && loop.getNanos() - loss.atNanos() <= RETURN_TIMEOUT.toNanos();
    }

    private boolean hasCause(Loss loss, ExitCause cause) {
        return cluster.findExitCause(loss.hub(), loss.atNanos()).orElse(ExitCause.UNKNOWN) == cause;
    }

    private List<Loss> getLosses(PendingQuery query) {
        query.hubLosses.removeIf(loss -> cluster.hasSurvived(loss.hub(), loss.processId(), loss.atNanos()));
        List<Loss> losses = new ArrayList<>(query.hubLosses);
        query.hubLosses.stream()
                .filter(loss -> hasCause(loss, ExitCause.EXTERNAL))
                .limit(MAX_EXCUSED_LOSS_COUNT)
                .forEach(losses::remove);
        return losses;
    }

    /** Identical queries run as one attempt, and so count once. The count stops at 2. */
    private static long countStatements(Collection<PendingQuery> queries) {
        return queries.stream()
                .<CompiledQuery>map(query -> query.request.compiled())
                .distinct()
                .limit(2)
                .count();
    }

    private static CarpoolException createError(PendingQuery query) {
        return new CarpoolException(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                "The query is not run again, because each hub that ran it has ended: hubs="
                        + query.hubLosses.stream().map(Loss::hub).toList());
    }
}
