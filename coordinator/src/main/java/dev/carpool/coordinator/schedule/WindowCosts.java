package dev.carpool.coordinator.schedule;

import dev.carpool.core.fairness.Cost;
import dev.carpool.core.fairness.Share;
import dev.carpool.protocol.CostReport;
import dev.carpool.protocol.WindowShares;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the users of a dispatched window's work, and divides its reported costs equally among the attempts that share them. Shared
 * work takes the turn of the user with the least recent cost, who must not wait for the others.
 */
final class WindowCosts {
    private final PlacedWindow placed;
    private final List<Attempt> attempts;
    private final Share commonShare;
    private final Map<Integer, Share> sharesByFragment = new HashMap<>();

    /** Null until they are needed, which they never are in a short window of one user. */
    private @Nullable Map<Integer, List<Attempt>> attemptsByFragment;

    private @Nullable Map<Integer, List<Attempt>> attemptsBySharedAggregate;

    WindowCosts(PlacedWindow placed, List<Attempt> attempts) {
        this.placed = placed;
        this.attempts = attempts;
        commonShare = findShare(attempts.getFirst().members.stream(), Share.BACKGROUND);
        if (!streamMembers(attempts).allMatch(query -> query.share.equals(commonShare))) {
            getAttemptsByFragment()
                    .forEach((index, readers) ->
                            sharesByFragment.put(index, findShare(streamMembers(readers), commonShare)));
            sharesByFragment.values().removeIf(commonShare::equals);
        }
    }

    /** Returns the shares for a request with some queries, and perhaps with fragments. */
    WindowShares getShares(Map<String, Attempt> attemptsByResultId, boolean hasFragments) {
        Map<String, Share> sharesByResultId = new HashMap<>();
        attemptsByResultId.forEach((resultId, attempt) -> {
            Share share = findShare(attempt.members.stream(), commonShare);
            if (!share.equals(commonShare)) {
                sharesByResultId.put(resultId, share);
            }
        });
        return new WindowShares(commonShare, hasFragments ? sharesByFragment : Map.of(), sharesByResultId);
    }

    /** Charges the costs of a report's shared aggregates and fragments. */
    void chargeSharedCosts(CostReport report) {
        if (attemptsBySharedAggregate == null) {
            attemptsBySharedAggregate = indexAttempts(placed::getSharedAggregateIndex);
        }
        divideCosts(report.bySharedAggregateIndex(), attemptsBySharedAggregate);
        divideCosts(report.byFragmentIndex(), getAttemptsByFragment());
    }

    private Map<Integer, List<Attempt>> getAttemptsByFragment() {
        if (attemptsByFragment == null) {
            attemptsByFragment = indexAttempts(index -> index);
        }
        return attemptsByFragment;
    }

    private Map<Integer, List<Attempt>> indexAttempts(IntUnaryOperator getKey) {
        Map<Integer, List<Attempt>> attemptsByKey = new HashMap<>();
        for (Attempt attempt : attempts) {
            placed.getQueryPlan(attempt.queryId).getFragmentIndexes().stream()
                    .map(getKey::applyAsInt)
                    .distinct()
                    .forEach(key -> attemptsByKey
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(attempt));
        }
        return attemptsByKey;
    }

    private static void divideCosts(Map<Integer, Cost> costs, Map<Integer, List<Attempt>> attemptsByKey) {
        costs.forEach((key, cost) -> {
            List<Attempt> readers = attemptsByKey.getOrDefault(key, List.of());
            readers.forEach(attempt -> attempt.chargeReportedCost(cost.divide(readers.size())));
        });
    }

    private static Stream<PendingQuery> streamMembers(List<Attempt> attempts) {
        return attempts.stream().flatMap(attempt -> attempt.members.stream());
    }

    private static Share findShare(Stream<PendingQuery> queries, Share fallback) {
        return queries.min(Comparator.comparingDouble(PendingQuery::getUserUsage))
                .map(query -> query.share)
                .orElse(fallback);
    }
}
