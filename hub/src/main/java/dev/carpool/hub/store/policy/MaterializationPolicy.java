package dev.carpool.hub.store.policy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Decides when a hub copies one site's columns: the break-even algorithm for the ski-rental problem, with a prediction
 * whose cost is bounded. It is thread-safe, and its unit is the encoded byte on the site's link.
 *
 * <p>A <em>miss</em> is an aggregate transfer. Its bytes are credited to the column parts that would have avoided it,
 * as in amortized analysis, and a part is materialized once its credit equals its cost. A part is materialized earlier
 * if its recent misses predict break-even, and the rest of its cost then comes from a budget of twice the bytes that
 * sharing has saved. If queries overlap, it may also come from the credit of other parts.
 *
 * <p>Let N be the bytes without sharing, A those of the misses, M those of the materialized parts, and C those of all
 * parts that were ever missed. No part is credited beyond its cost, so A is at most C, and A + M at most 2C. All
 * credit comes from misses or the budget, so M is at most A + 2(N - A), and A + M at most 2N.
 */
public final class MaterializationPolicy {
    /** The largest factor that keeps the total within twice the bytes without sharing. */
    private static final double BUDGET_PER_SAVED_BYTE = 2;

    /** Queries count as overlapping once sharing has saved this share of the bytes of the misses. */
    private static final double MIN_OVERLAP_SHARE = 0.125;

    /** The recent rate of misses is predicted to last this long. */
    private static final Duration HORIZON = Duration.ofHours(8);

    /** The first misses come in a burst, so their rate is taken over at least this time. */
    private static final Duration MIN_OBSERVATION = Duration.ofMinutes(20);

    private static final Duration HALF_LIFE = Duration.ofHours(1);

    /** A miss also costs a wait, a scan and a dependence on the site, which are valued at these bytes. */
    private static final double MISS_PENALTY_BYTES = 32 << 10;

    /** Parts that only the penalties justify may cost this share of the saved bytes. */
    private static final double PENALTY_BUDGET_SHARE = 0.1;

    /** Long transfers compress better, so parts with this share of a sufficient prediction join one that starts. */
    private static final double JOINING_SHARE = 0.25;

    /** A query waits for columns only if they are at most this many times its aggregate. */
    private static final int MAX_FOREGROUND_RATIO = 4;

    @GuardedBy("this")
    private final Map<Key, Entry> entries = new HashMap<>();

    @GuardedBy("this")
    private double budgetBytes;

    @GuardedBy("this")
    private long materializedBytes;

    /** The saved bytes, minus MIN_OVERLAP_SHARE of the missed ones. */
    @GuardedBy("this")
    private double overlapBytes;

    /** The time over which the recent misses were observed. It decays as they do. */
    @GuardedBy("this")
    private double observedSeconds;

    /** The state of a policy, which its hub stores and passes to the standby. */
    public record History(
            double budgetBytes,
            long materializedBytes,
            double overlapBytes,
            double observedSeconds,
            @JsonProperty("parts") List<PartitionHistory> partitions) {}

    /** The misses of one part. */
    public record PartitionHistory(
            @JsonProperty("part") ColumnPartition partition,
            @JsonProperty("funded_bytes") long creditedBytes,
            long missedBytes,
            long penaltyBytes) {}

    /** The last range of a table grows and is divided, so only the first date identifies a part. */
    private record Key(String table, String column, int firstDate) {}

    private static final class Entry {
        private ColumnPartition partition;
        private double creditedBytes;
        private final RecentCost missedBytes = new RecentCost();
        private final RecentCost penaltyBytes = new RecentCost();

        Entry(ColumnPartition partition) {
            this.partition = partition;
        }

        double getUncreditedBytes() {
            return Math.max(0, partition.byteCount() - creditedBytes);
        }

        boolean isFullyCredited() {
            return getUncreditedBytes() < 1;
        }
    }

    /** Records bytes that queries would have transferred without sharing, and did not. */
    public synchronized void recordSavings(long byteCount) {
        budgetBytes += BUDGET_PER_SAVED_BYTE * (double) byteCount;
        overlapBytes += (double) byteCount;
    }

    /** Records an aggregate transfer at a snapshot version, which the missing parts together would have avoided. */
    public synchronized void recordMiss(List<ColumnPartition> missingPartitions, long byteCount, long version) {
        List<Entry> missed = getEntries(missingPartitions);
        overlapBytes -= MIN_OVERLAP_SHARE * (double) byteCount;
        double creditedShare = Math.min(1, byteCount / Math.max(1, sumUncreditedBytes(missed)));
        double totalBytes = (double) ColumnPartition.sumBytes(missingPartitions);
        for (Entry entry : missed) {
            entry.creditedBytes += creditedShare * entry.getUncreditedBytes();
            double partitionBytes = (double) entry.partition.byteCount();
            entry.missedBytes.addCost(
                    version, (double) byteCount * partitionBytes / totalBytes, partitionBytes / getPredictionFactor());
            entry.penaltyBytes.addCost(
                    version, MISS_PENALTY_BYTES * partitionBytes / totalBytes, partitionBytes / getPredictionFactor());
        }
    }

    /**
     * Decides about an aggregate of a known size that has not crossed the link yet. Returns true if the missing parts
     * are to be transferred in its place, and otherwise records the miss.
     */
    public synchronized boolean replaceOrRecordMiss(
            List<ColumnPartition> missingPartitions, long byteCount, long version) {
        if (creditReplacement(missingPartitions, byteCount, byteCount)) {
            return true;
        }
        recordMiss(missingPartitions, byteCount, version);
        return false;
    }

    /** The same before the site has computed the aggregate. An estimate gives no credit, since it may be wrong. */
    public synchronized boolean replaceEstimatedMiss(List<ColumnPartition> missingPartitions, long estimatedBytes) {
        return creditReplacement(missingPartitions, estimatedBytes, 0);
    }

    /** Forgets the parts that the hub no longer lacks, and returns the others. */
    public synchronized List<ColumnPartition> retainPartitions(Predicate<ColumnPartition> isMissing) {
        entries.values().removeIf(entry -> !isMissing.test(entry.partition));
        return entries.values().stream().map(entry -> entry.partition).toList();
    }

    /** Takes over new estimates of parts, and returns those to transfer in the background now. */
    public synchronized List<ColumnPartition> selectDuePartitions(List<ColumnPartition> estimatedPartitions) {
        var _ = getEntries(estimatedPartitions);
        creditPredictedPartitions(entry -> entry.missedBytes.getCost(), 1);
        creditPredictedPartitions(entry -> entry.penaltyBytes.getCost(), BUDGET_PER_SAVED_BYTE / PENALTY_BUDGET_SHARE);
        return entries.values().stream()
                .filter(Entry::isFullyCredited)
                .map(entry -> entry.partition)
                .toList();
    }

    /** Records a finished transfer of columns. The budget bears the error of the estimate. */
    public synchronized void recordMaterialization(long estimatedBytes, long actualBytes) {
        budgetBytes += (double) (estimatedBytes - actualBytes);
        materializedBytes += actualBytes;
    }

    /** Forgets the misses of parts that cannot be materialized. */
    public synchronized void forgetPartitions(List<ColumnPartition> partitions) {
        partitions.forEach(partition -> entries.remove(toKey(partition)));
    }

    /** Lets the misses age. */
    public synchronized void advanceTime(Duration elapsed) {
        double factor = Math.pow(0.5, (double) elapsed.toNanos() / (double) HALF_LIFE.toNanos());
        for (Entry entry : entries.values()) {
            entry.missedBytes.setCost(factor * entry.missedBytes.getCost());
            entry.penaltyBytes.setCost(factor * entry.penaltyBytes.getCost());
        }
        observedSeconds = entries.isEmpty() ? 0 : factor * observedSeconds + (double) elapsed.toMillis() / 1000;
    }

    public synchronized History getHistory() {
        return new History(
                budgetBytes,
                materializedBytes,
                overlapBytes,
                observedSeconds,
                entries.values().stream()
                        .map(entry -> new PartitionHistory(
                                entry.partition,
                                Math.round(entry.creditedBytes),
                                Math.round(entry.missedBytes.getCost()),
                                Math.round(entry.penaltyBytes.getCost())))
                        .toList());
    }

    public synchronized void restoreHistory(History history) {
        budgetBytes = history.budgetBytes();
        materializedBytes = history.materializedBytes();
        observedSeconds = history.observedSeconds();
        overlapBytes = history.overlapBytes();
        entries.clear();
        for (PartitionHistory stored : history.partitions()) {
            Entry entry = new Entry(stored.partition());
            entry.creditedBytes = (double) stored.creditedBytes();
            entry.missedBytes.setCost((double) stored.missedBytes());
            entry.penaltyBytes.setCost((double) stored.penaltyBytes());
            entries.put(toKey(stored.partition()), entry);
        }
    }

    @GuardedBy("this")
    private boolean creditReplacement(List<ColumnPartition> partitions, long aggregateBytes, long avoidedBytes) {
        if (partitions.isEmpty() || ColumnPartition.sumBytes(partitions) > MAX_FOREGROUND_RATIO * aggregateBytes) {
            return false;
        }
        List<Entry> missed = getEntries(partitions);
        double requiredBytes = sumUncreditedBytes(missed) - (double) avoidedBytes;
        if (requiredBytes > Math.max(0, budgetBytes + sumMovableBytes(entries.values()) - sumMovableBytes(missed))) {
            return false;
        }
        creditEntries(missed, Math.max(0, requiredBytes));
        return true;
    }

    /**
     * Credits the ranges with the most predicted misses, each with all of its predicted columns. While the budget is
     * short, the transfers grow geometrically, so that there are few of them.
     *
     * @param weight the bytes of the budget that each byte of a part takes
     */
    @GuardedBy("this")
    private void creditPredictedPartitions(ToDoubleFunction<Entry> getRecentCost, double weight) {
        double predictionFactor = getPredictionFactor();
        ToDoubleFunction<List<Entry>> getPredictedRatio = group -> predictionFactor
                * group.stream().mapToDouble(getRecentCost).sum()
                / group.stream()
                        .mapToDouble(entry -> (double) entry.partition.byteCount())
                        .sum();
        List<List<Entry>> ranges = new ArrayList<>(entries.values().stream()
                .filter(entry ->
                        !entry.isFullyCredited() && getPredictedRatio.applyAsDouble(List.of(entry)) >= JOINING_SHARE)
                .collect(Collectors.groupingBy(entry -> Map.entry(entry.partition.table(), entry.partition.dates())))
                .values());
        ranges.sort(Comparator.comparingDouble(getPredictedRatio).reversed());
        if (ranges.isEmpty() || getPredictedRatio.applyAsDouble(ranges.getFirst()) < 1) {
            return;
        }
        List<Entry> selected = new ArrayList<>();
        double requiredBytes = 0;
        double movableBytes = sumMovableBytes(entries.values());
        for (List<Entry> range : ranges) {
            movableBytes -= sumMovableBytes(range);
            if (requiredBytes + sumUncreditedBytes(range) > (budgetBytes + movableBytes) / weight) {
                if (requiredBytes < (double) materializedBytes / 8 / weight) {
                    return;
                }
                break;
            }
            requiredBytes += sumUncreditedBytes(range);
            selected.addAll(range);
        }
        creditEntries(selected, weight * requiredBytes);
    }

    /** Returns the predicted bytes of future misses for each byte of recent ones. */
    @GuardedBy("this")
    private double getPredictionFactor() {
        return (double) HORIZON.toSeconds() / Math.max((double) MIN_OBSERVATION.toSeconds(), observedSeconds);
    }

    @GuardedBy("this")
    private double sumMovableBytes(Collection<Entry> sources) {
        return overlapBytes <= 0
                ? 0
                : sources.stream()
                        .filter(entry -> !entry.isFullyCredited())
                        .mapToDouble(entry -> entry.creditedBytes)
                        .sum();
    }

    /** Takes requiredBytes from the budget, and what that lacks from the credit of the other parts. */
    @GuardedBy("this")
    private void creditEntries(List<Entry> credited, double requiredBytes) {
        // A later, higher estimate of a part does not take the decision back.
        credited.forEach(entry -> entry.creditedBytes = Double.MAX_VALUE);
        double movableBytes = sumMovableBytes(entries.values());
        double movedBytes = Math.clamp(requiredBytes - budgetBytes, 0, movableBytes);
        budgetBytes -= requiredBytes - movedBytes;
        entries.values().stream()
                .filter(entry -> movedBytes > 0 && !entry.isFullyCredited())
                .forEach(entry -> entry.creditedBytes *= 1 - movedBytes / movableBytes);
    }

    @GuardedBy("this")
    private List<Entry> getEntries(List<ColumnPartition> partitions) {
        List<Entry> result = new ArrayList<>();
        for (ColumnPartition partition : partitions) {
            Entry entry = entries.computeIfAbsent(toKey(partition), _ -> new Entry(partition));
            entry.partition = partition;
            result.add(entry);
        }
        return result;
    }

    private static double sumUncreditedBytes(List<Entry> entries) {
        return entries.stream().mapToDouble(Entry::getUncreditedBytes).sum();
    }

    private static Key toKey(ColumnPartition partition) {
        return new Key(partition.table(), partition.column(), partition.dates().getStart(0));
    }
}
