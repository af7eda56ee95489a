package dev.carpool.hub.execute;

import dev.carpool.core.fairness.Cost;
import dev.carpool.core.fairness.CostMeter;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.protocol.CostReport;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.RunQuery.InputProfile;
import dev.carpool.protocol.WindowShares;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The users of a window's fragments and queries, and what each has cost at this hub and its sites. It is thread-safe. */
final class WindowMeters {
    /** This bounds the entries of a heartbeat by the cores and links, instead of the queries. */
    private static final long MIN_REPORTED_MICROS = 10_000;

    /** The greatest factor of a fragment's urgency for reading few sites, and the factor for being outside a burst. */
    private static final int URGENCY_FACTOR = 16;

    private final WindowFragments fragments;
    private final boolean isBurst;
    private final Share commonShare;
    private final Map<Integer, Share> sharesByFragment = new ConcurrentHashMap<>();
    private final Map<String, Share> sharesByResultId = new ConcurrentHashMap<>();
    private final Map<Integer, CostMeter> transferMeters = new ConcurrentHashMap<>();
    private final Map<Integer, CostMeter> fragmentMeters = new ConcurrentHashMap<>();
    private final Map<String, CostMeter> queryMeters = new ConcurrentHashMap<>();

    WindowMeters(WindowFragments fragments, Share commonShare, boolean isBurst) {
        this.isBurst = isBurst;
        this.fragments = fragments;
        this.commonShare = commonShare;
    }

    /** Call it before the request's fragments and queries start. */
    void addShares(WindowShares shares) {
        sharesByFragment.putAll(shares.byFragmentIndex());
        sharesByResultId.putAll(shares.byResultId());
    }

    /**
     * Blocks until the fragment has arrived. A fragment of few sites is more urgent at each of them: its queries end with that
     * scan, while those of many sites mostly go on to wait for a slower one.
     */
    WorkOwner getFragmentOwner(int fragmentIndex) {
        FragmentPlan fragment = fragments.getFragment(fragmentIndex);
        int siteCount = (int) Math.max(1, fragment.slice().sites().getSize());
        return new WorkOwner(
                sharesByFragment.getOrDefault(fragmentIndex, commonShare),
                getMeter(fragmentMeters, fragmentIndex),
                getMeter(transferMeters, fragment.sharedAggregateIndex()),
                Math.ceilDiv(URGENCY_FACTOR, siteCount) * (isBurst ? 1 : URGENCY_FACTOR));
    }

    WorkOwner getQueryOwner(String resultId) {
        return new WorkOwner(sharesByResultId.getOrDefault(resultId, commonShare), getMeter(queryMeters, resultId));
    }

    /** Returns one query's part of the CPU time of a fragment, and of the transfers of its shared aggregate. */
    InputProfile getCpuProfile(int fragmentIndex) {
        FragmentGroup.Task task = fragments.getTask(fragmentIndex);
        int sharedAggregateIndex = task.fragment().sharedAggregateIndex();
        int consumerCount = fragments
                .getGroup(sharedAggregateIndex)
                .sharedAggregate()
                .queryIds()
                .size();
        Cost evaluation = getMeter(fragmentMeters, fragmentIndex)
                .getCost()
                .divide(task.fragment().queryCount());
        Cost transfers =
                getMeter(transferMeters, sharedAggregateIndex).getCost().divide(consumerCount);
        return new InputProfile(0, 0, 0, 0, evaluation.hubCpuMicros(), transfers.siteCpuMicros(), 0);
    }

    Optional<CostReport> takeReport(long windowId) {
        CostReport report = new CostReport(
                windowId, takeGrowth(transferMeters), takeGrowth(fragmentMeters), takeGrowth(queryMeters));
        return report.bySharedAggregateIndex().isEmpty()
                        && report.byFragmentIndex().isEmpty()
                        && report.byResultId().isEmpty()
                ? Optional.empty()
                : Optional.of(report);
    }

    private static <K> CostMeter getMeter(Map<K, CostMeter> meters, K key) {
        return meters.computeIfAbsent(key, _ -> new CostMeter());
    }

    private static <K> Map<K, Cost> takeGrowth(Map<K, CostMeter> meters) {
        Map<K, Cost> costs = new HashMap<>();
        meters.forEach((key, meter) -> {
            Cost growth = meter.takeGrowth(MIN_REPORTED_MICROS);
            if (!growth.equals(Cost.ZERO)) {
                costs.put(key, growth);
            }
        });
        return costs;
    }
}
