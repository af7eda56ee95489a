package dev.carpool.coordinator.query;

import dev.carpool.core.config.Settings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Decides which queries enter the log. While the cluster keeps up, it admits all of them up to a memory bound, so that
 * a burst shares its transfers. Under overload, each user may hold a max-min fair share of the active queries.
 */
final class AdmissionController {
    private static final long MAX_RETRY_AFTER_SECONDS = 30;

    private final int maxSlotCount;
    private final Duration maxBacklog;
    private final Duration burstPeriod;
    private final Supplier<Map<String, Integer>> activeSlotsByUser;
    private final Map<String, Integer> reservedSlotsByUser = new HashMap<>();
    private Duration backlog = Duration.ZERO;
    private OptionalLong backlogExceededAtNanos = OptionalLong.empty();
    private boolean isBacklogSustained;

    AdmissionController(Settings settings, Supplier<Map<String, Integer>> activeSlotsByUser) {
        this.maxSlotCount = Math.toIntExact(settings.getLong("admission.max_active_queries", 25_000));
        this.maxBacklog = Duration.ofMillis(settings.getLong("admission.max_backlog_ms", 60_000));
        this.burstPeriod = Duration.ofMillis(settings.getLong("admission.burst_ms", 15_000));
        this.activeSlotsByUser = activeSlotsByUser;
    }

    /** Records the leader's estimate of the time that the accepted work will take. */
    synchronized void observeBacklog(Duration observed, long nowNanos) {
        backlog = observed;
        if (observed.compareTo(maxBacklog) > 0 && backlogExceededAtNanos.isEmpty()) {
            backlogExceededAtNanos = OptionalLong.of(nowNanos);
        } else if (observed.compareTo(maxBacklog.dividedBy(2)) <= 0) {
            // The lower threshold keeps a lasting overload, which admission holds near the limit, from counting as a
            // new burst each time that it dips.
            backlogExceededAtNanos = OptionalLong.empty();
        }
        isBacklogSustained = backlogExceededAtNanos.isPresent()
                && nowNanos - backlogExceededAtNanos.getAsLong() >= burstPeriod.toNanos();
    }

    /** Counts a submission against its user until {@link #release}, or throws {@link OverloadException}. */
    synchronized void reserve(String userName, int slotCount) {
        Map<String, Integer> slotsByUser = new HashMap<>(activeSlotsByUser.get());
        reservedSlotsByUser.forEach((name, count) -> slotsByUser.merge(name, count, Integer::sum));
        int totalSlots =
                slotsByUser.values().stream().mapToInt(Integer::intValue).sum();
        int userSlots = slotsByUser.getOrDefault(userName, 0);
        if (totalSlots + slotCount > maxSlotCount) {
            throw createRefusal(
                    "The cluster has %d active queries; the limit is %d".formatted(totalSlots, maxSlotCount));
        }
        // The last fifth of the slots is left for users below their share.
        double capacity = maxSlotCount * 0.8;
        if (isBacklogSustained && backlog.compareTo(maxBacklog) > 0) {
            capacity = Math.min(capacity, (double) totalSlots * maxBacklog.toNanos() / backlog.toNanos());
        }
        if (totalSlots >= capacity && userSlots > 0) {
            double share = computeFairShare(slotsByUser.values(), capacity);
            if (userSlots >= share) {
                throw createRefusal("The cluster is overloaded, and user %s has %d active queries; its share is %d"
                        .formatted(userName, userSlots, (long) Math.ceil(share)));
            }
        }
        reservedSlotsByUser.merge(userName, slotCount, Integer::sum);
    }

    synchronized void release(String userName, int slotCount) {
        if (reservedSlotsByUser.merge(userName, -slotCount, Integer::sum) == 0) {
            reservedSlotsByUser.remove(userName);
        }
    }

    /** Returns the limit per user at which the demands, each cut to that limit, add up to capacity. */
    private static double computeFairShare(Collection<Integer> demands, double capacity) {
        int[] sorted = demands.stream().mapToInt(Integer::intValue).sorted().toArray();
        double remaining = capacity;
        int index = 0;
        while (index < sorted.length - 1 && sorted[index] < remaining / (sorted.length - index)) {
            remaining -= sorted[index++];
        }
        return remaining / (sorted.length - index);
    }

    private OverloadException createRefusal(String reason) {
        return new OverloadException(
                reason, Math.clamp(backlog.minus(maxBacklog).toSeconds(), 1, MAX_RETRY_AFTER_SECONDS));
    }
}
