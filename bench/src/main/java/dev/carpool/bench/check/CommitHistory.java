package dev.carpool.bench.check;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.history.HistoryEvent.Commit;
import dev.carpool.bench.history.HistoryEvent.Write;
import dev.carpool.bench.history.RecordedChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The transactions of a history in version order. */
final class CommitHistory {
    private final Map<String, Write> writes;
    private final List<Commit> commits;
    private final NavigableMap<Long, List<RecordedChange>> changesByVersion = new TreeMap<>();
    /** For each version, the earliest acknowledgement of a commit at or above it. */
    private final NavigableMap<Long, Long> earliestAcknowledgements = new TreeMap<>();

    CommitHistory(Map<String, Write> writes, List<Commit> commits) {
        this.writes = writes;
        this.commits = commits.stream()
                .sorted(Comparator.comparingLong(Commit::version))
                .toList();
        for (Commit commit : this.commits) {
            changesByVersion
                    .computeIfAbsent(commit.version(), _ -> new ArrayList<>())
                    .addAll(getWrite(commit).changes());
        }
        long earliestMs = Long.MAX_VALUE;
        for (Commit commit : this.commits.reversed()) {
            earliestMs = Math.min(earliestMs, commit.receivedAtMs());
            earliestAcknowledgements.put(commit.version(), earliestMs);
        }
    }

    /** Returns the changes with a version in (fromVersion, toVersion], oldest first. */
    List<RecordedChange> getChanges(long fromVersion, long toVersion) {
        return changesByVersion.subMap(fromVersion, false, toVersion, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the time at which the oldest commit that the snapshot omits was acknowledged. */
    Optional<Long> findOldestOmissionMs(long snapshotVersion) {
        return Optional.ofNullable(earliestAcknowledgements.higherEntry(snapshotVersion))
                .map(Map.Entry::getValue);
    }

    /** Returns the first transaction that was sent but never acknowledged. */
    Optional<Write> findUnresolvedWrite() {
        Set<String> committedKeys = commits.stream().map(Commit::key).collect(Collectors.toSet());
        return writes.values().stream()
                .filter(write -> !committedKeys.contains(write.key()))
                .min(Comparator.comparingLong(Write::submittedAtMs));
    }

    /** Checks each commit against its min_version, and that no version holds a delivery without its shipment. */
    List<Violation> checkOrder() {
        List<Violation> violations = new ArrayList<>();
        for (Commit commit : commits) {
            if (commit.version() <= getWrite(commit).minVersion()) {
                violations.add(new Violation(
                        Violation.Kind.MIN_VERSION,
                        "transaction %s has commit_version=%d, min_version=%d"
                                .formatted(
                                        commit.key(),
                                        commit.version(),
                                        getWrite(commit).minVersion())));
            }
        }
        Set<String> shippedIds = new HashSet<>();
        changesByVersion.forEach((version, changes) -> {
            shippedIds.addAll(getShipmentIds(changes, "shipments"));
            getShipmentIds(changes, "deliveries").stream()
                    .filter(id -> !shippedIds.contains(id))
                    .forEach(id -> violations.add(new Violation(
                            Violation.Kind.DELIVERY_WITHOUT_SHIPMENT,
                            "version %d has the delivery of shipment_id=%s, but not its shipment"
                                    .formatted(version, id))));
        });
        return violations;
    }

    private static Set<String> getShipmentIds(List<RecordedChange> changes, String table) {
        return changes.stream()
                .filter(change -> change.table().equals(table))
                .map(change -> String.valueOf(change.row().get("shipment_id")))
                .collect(Collectors.toSet());
    }

    private Write getWrite(Commit commit) {
        Write write = writes.get(commit.key());
        if (write == null) {
            throw Arguments.createError("The history has no Write event for the commit with key=" + commit.key());
        }
        return write;
    }
}
