package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.fairness.Share;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** What the recent queries of each user have cost, in time on cores and links. It is thread-safe. */
final class UserCosts {
    private static final double DECAY_NANOS = Duration.ofSeconds(15).toNanos();
    private static final long DECAY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** The coordinators' cost of a query, which is not measured. */
    private static final double BASE_QUERY_MICROS = 1000;

    /** A user with less recent cost is no burden, even if it is the only one. */
    private static final double MIN_DOMINANT_MICROS = 2e6;

    private final LongSupplier nanoClock;
    private final Map<String, Totals> totalsByUser = new HashMap<>();
    private final Totals all = new Totals();
    private long decayedAtNanos;

    private static final class Totals {
        double costMicros;
        double finishedCount;
        int priority = Share.DEFAULT_WEIGHT;

        void add(double micros, int queryCount) {
            costMicros += micros;
            finishedCount += queryCount;
        }

        void multiply(double factor) {
            costMicros *= factor;
            finishedCount *= factor;
        }

        double getMeanMicros() {
            return Math.max(BASE_QUERY_MICROS, costMicros / Math.max(1, finishedCount));
        }
    }

    UserCosts(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        decayedAtNanos = nanoClock.getAsLong();
    }

    void addCost(ScheduledQuery query, long costMicros) {
        addTotals(query, (double) costMicros, 0);
    }

    void addFinishedQuery(ScheduledQuery query) {
        addTotals(query, BASE_QUERY_MICROS, 1);
    }

    synchronized double getRecentMicros(String userName) {
        Totals totals = totalsByUser.get(userName);
        return totals == null ? 0 : totals.costMicros;
    }

    /** Returns the expected cost of the user's next query. Unfinished queries raise it, so a flood shows before any of it ends. */
    synchronized double getMeanMicros(String userName) {
        Totals totals = totalsByUser.get(userName);
        return totals == null ? BASE_QUERY_MICROS : totals.getMeanMicros();
    }

    /** Returns whether the user has caused over half of the recent cost. At most one has. */
    synchronized boolean isDominant(String userName) {
        return getRecentMicros(userName) > Math.max(MIN_DOMINANT_MICROS, all.costMicros / 2);
    }

    /** Returns the mean cost of each recent user's queries for its priority, as a multiple of the mean of all queries. */
    synchronized Map<String, Double> getRelativeCosts() {
        Map<String, Double> costs = new HashMap<>();
        totalsByUser.forEach((name, totals) ->
                costs.put(name, totals.getMeanMicros() / all.getMeanMicros() * Share.DEFAULT_WEIGHT / totals.priority));
        return costs;
    }

    private synchronized void addTotals(ScheduledQuery query, double costMicros, int finishedCount) {
        long elapsedNanos = nanoClock.getAsLong() - decayedAtNanos;
        if (elapsedNanos >= DECAY_INTERVAL_NANOS) {
            decayedAtNanos += elapsedNanos;
            double factor = Math.exp(-elapsedNanos / DECAY_NANOS);
            all.multiply(factor);
            totalsByUser.values().forEach(totals -> totals.multiply(factor));
            totalsByUser.values().removeIf(totals -> totals.costMicros < BASE_QUERY_MICROS / 10);
        }
        all.add(costMicros, finishedCount);
        Totals totals = totalsByUser.computeIfAbsent(query.userName(), _ -> new Totals());
        totals.add(costMicros, finishedCount);
        totals.priority = query.limits().priority();
    }
}
