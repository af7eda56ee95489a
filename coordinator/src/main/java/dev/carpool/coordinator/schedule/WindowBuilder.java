package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.fairness.Cost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Gives gathered queries their version and their attempts. */
final class WindowBuilder {
    private final EventLoop loop;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final AttemptTable attempts;
    private final DayQueries dayQueries;
    private final ExecutionRecovery executionRecovery;
    private final CopyBarriers copyBarriers;
    private final QueryTracker tracker;

    WindowBuilder(
            EventLoop loop,
            ClusterState cluster,
            VersionSequence versions,
            AttemptTable attempts,
            DayQueries dayQueries,
            ExecutionRecovery executionRecovery,
            CopyBarriers copyBarriers,
            QueryTracker tracker) {
        this.loop = loop;
        this.cluster = cluster;
        this.versions = versions;
        this.attempts = attempts;
        this.dayQueries = dayQueries;
        this.executionRecovery = executionRecovery;
        this.copyBarriers = copyBarriers;
        this.tracker = tracker;
    }

    /** Gives each query an attempt, and returns those to plan: one window for each version, with EXPLAIN and past versions apart. */
    List<Window> createWindows(List<PendingQuery> queries, Window.Kind kind, boolean isBurst) {
        record Group(long version, boolean isPast, boolean isPlanOnly, int maxSize) {}
        List<PendingQuery> planned = new ArrayList<>();
        for (PendingQuery query : queries) {
            if (!query.stages.getKeyAttempts().stream()
                    .allMatch(attempt -> attempt.isValidUnder(tracker.getMembership()))) {
                query.stages.discardKeys();
            }
            // An EXPLAIN starts again, because its stage ends with a plan, which an inherited run lacks.
            // So does a pinned query: the log may have given it other files of a saved table since that run began.
            executionRecovery
                    .takeRun(query.request.queryId(), tracker.getMembership())
                    .filter(_ -> query.stages.isAnswerNext() && query.request.pinnedVersion() == 0)
                    .ifPresentOrElse(run -> awaitEarlierRun(query, run), () -> planned.add(query));
        }
        long newestVersion = planned.stream()
                .filter(query -> query.getFixedVersion() == 0)
                .map(query -> Math.max(
                        query.retries.getMinVersion(), tracker.getMembership().getSitesVersion()))
                .max(Comparator.naturalOrder())
                .map(versions::chooseVersion)
                .orElse(0L);
        attempts.startWindow();
        return planned.stream()
                .collect(Collectors.groupingBy(
                        query -> new Group(
                                query.getFixedVersion() == 0 ? newestVersion : query.getFixedVersion(),
                                query.request.isPast(),
                                query.stages.getCurrent().getExplainMode() == ExplainMode.PLAN,
                                query.retries.getMaxWindowSize()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .flatMap(group -> group.getValue().stream()
                        .gather(Gatherers.windowFixed(Math.min(
                                group.getKey().maxSize, group.getValue().size())))
                        .map(members -> createWindow(group.getKey().version, members, kind, isBurst)))
                .toList();
    }

    private Window createWindow(long version, List<PendingQuery> queries, Window.Kind kind, boolean isBurst) {
        List<Attempt> added = new ArrayList<>();
        List<Long> reusedQueryIds = new ArrayList<>();
        for (PendingQuery query : queries) {
            try {
                if (startAttempt(query, version, kind, added::add)) {
                    reusedQueryIds.add(query.request.queryId());
                }
            } catch (RuntimeException | StackOverflowError e) {
                query.outcome.completeExceptionally(e);
            }
        }
        return new Window(version, loop.getNanos(), List.copyOf(added), List.copyOf(reusedQueryIds), kind, isBurst);
    }

    /** Returns whether the query has joined an attempt of an earlier window, or taken its result. */
    private boolean startAttempt(PendingQuery query, long version, Window.Kind kind, Consumer<Attempt> onAdded) {
        if (query.request.isPast()) {
            versions.checkPastVersion(version);
        }
        if (query.stages.getKeyVersion() == 0) {
            query.excludedSites = query.retries.chooseExcludedSites(
                    cluster.getOutages(), tracker.getMembership().getSites(), loop.getNanos());
        }
        dayQueries.applyCachedDays(query, version);
        Attempt attempt = attempts.joinOrAdd(
                createKey(query, version), kind, query.request.queryId(), tracker.getMembership(), onAdded);
        query.transitionTo(new QueryState.Running(attempt));
        if (attempt.result != null) {
            tracker.completeStage(query, attempt, attempt.result, null);
            return true;
        }
        attempt.members.add(query);
        if (attempt.execution == null) {
            return false;
        }
        attempt.lateMembers.add(query);
        tracker.getRawRowQuota().markPlanned(query);
        return true;
    }

    private void awaitEarlierRun(PendingQuery query, ExecutionRecovery.HubRun found) {
        query.excludedSites = found.run().handover().excludedSites();
        Cost earlierCost =
                found.run().handover().earlierCostsByQueryId().getOrDefault(query.request.queryId(), Cost.ZERO);
        query.request.meter().cost().accumulateAndGet(earlierCost, Cost::max);
        query.stages.skipDayQueries(found.run().version());
        Attempt attempt =
                attempts.add(createKey(query, found.run().version()), query.request.queryId(), tracker.getMembership());
        attempt.members.add(query);
        query.transitionTo(new QueryState.Running(attempt));
        executionRecovery.awaitRun(
                attempt,
                found,
                (_, completed, resultId, sentAtNanos) -> {
                    // A hub may have failed, with its copy of the result, while there was no leader.
                    // This leader does not know which sites the run has read.
                    if (completed.hubs().stream().allMatch(cluster::isLive)
                            && copyBarriers
                                    .findFailure(
                                            tracker.getMembership().topology().getSiteIds(), attempt.key.version())
                                    .isEmpty()) {
                        tracker.completeAttempt(attempt, completed, resultId, sentAtNanos);
                    } else {
                        tracker.restartAttempt(attempt);
                    }
                },
                tracker::restartAttempt);
    }

    private static Attempt.Key createKey(PendingQuery query, long version) {
        Stage stage = query.stages.getCurrent();
        return new Attempt.Key(
                stage.query(),
                stage.getExplainMode(),
                stage.isSizeChecked(),
                version,
                query.request.isPast(),
                query.excludedSites,
                query.request.limits().maxResultMib(),
                query.retries.allowsRerun());
    }
}
