package dev.carpool.cli.cluster;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Polls a condition, reports what it waits for, and gives up once that has stopped changing. */
final class ProgressWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_LISTED_COUNT = 5;
    private static final Pattern NUMBER = Pattern.compile("\\d+");

    private ProgressWait() {}

    /**
     * Something that is not ready.
     *
     * @param isWorking whether it ends by itself, however long it takes, as an import does
     */
    record Pending(String name, String reason, boolean isWorking) {
        @Override
        public String toString() {
            return name + ": " + reason;
        }
    }

    /** Returns what is not ready. */
    @FunctionalInterface
    interface Check {
        List<Pending> findPending() throws IOException, InterruptedException;
    }

    /** Throws OBJECT_NOT_IN_PREREQUISITE_STATE, with the reasons and then the advice, if the wait stalls. */
    static void waitUntilReady(Check check, Consumer<String> progress, String advice)
            throws IOException, InterruptedException {
        List<Pending> stalled = waitWhileProgressing(check, progress, STALL_TIMEOUT);
        if (!stalled.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "No progress for %d s.\n%s\n%s"
                            .formatted(
                                    STALL_TIMEOUT.toSeconds(),
                                    stalled.stream()
                                            .limit(MAX_LISTED_COUNT)
                                            .map(Pending::toString)
                                            .collect(Collectors.joining("\n")),
                                    advice));
        }
    }

    /** Returns what is still pending once nothing has changed for stallTimeout. */
    static List<Pending> waitWhileProgressing(Check check, Consumer<String> progress, Duration stallTimeout)
            throws IOException, InterruptedException {
        Map<Pending, NavigableSet<String>> reasonsByTemplate = new HashMap<>();
        long changedAtNanos = System.nanoTime();
        long reportedAtNanos = changedAtNanos;
        for (List<Pending> pending = check.findPending(); !pending.isEmpty(); pending = check.findPending()) {
            long nowNanos = System.nanoTime();
            for (Pending entry : pending) {
                if (entry.isWorking() || addReason(reasonsByTemplate, entry)) {
                    changedAtNanos = nowNanos;
                }
            }
            if (nowNanos - changedAtNanos > stallTimeout.toNanos()) {
                return pending;
            }
            if (nowNanos - reportedAtNanos > PROGRESS_INTERVAL.toNanos()) {
                reportedAtNanos = nowNanos;
                progress.accept("Waiting for %s%s"
                        .formatted(
                                pending.getLast(),
                                pending.size() > 1 ? " (and " + (pending.size() - 1) + " more)" : ""));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return List.of();
    }

    /**
     * Returns whether the reason is progress: new wording, or numbers outside the range seen with that wording. A retry loop
     * repeats its reasons, with counts that depend on the time of the poll.
     */
    private static boolean addReason(Map<Pending, NavigableSet<String>> reasonsByTemplate, Pending pending) {
        Matcher numbers = NUMBER.matcher(pending.reason());
        NavigableSet<String> reasons = reasonsByTemplate.computeIfAbsent(
                new Pending(pending.name(), numbers.replaceAll(""), false), _ -> new TreeSet<>());
        String paddedReason = numbers.replaceAll(number -> "%20s".formatted(number.group()));
        return reasons.add(paddedReason)
                && (paddedReason.equals(reasons.first()) || paddedReason.equals(reasons.last()));
    }
}
