package dev.carpool.hub.store;

import dev.carpool.core.MergeIntervals;
import dev.carpool.engine.table.ChangedDates;
import dev.carpool.hub.store.SiteManifest.ConfirmationEntry;
import dev.carpool.hub.store.SiteManifest.TableEntry;
import dev.carpool.hub.store.policy.LinkAccount;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The difference between two manifests that one process wrote of one site, and that have the same column segments. Its
 * size is that of what a version changes.
 *
 * @param elapsedNanos the time between the two manifests
 * @param logs the tables whose change log differs, without their segments
 * @param changedDates the changes after the earlier manifest's head version, by table name
 * @param removedAggregates the first segment id of each
 */
record ManifestChange(
        long headVersion,
        long createdAtMs,
        long elapsedNanos,
        List<ConfirmationEntry> addedConfirmations,
        Set<Long> removedConfirmations,
        MergeIntervals merges,
        Map<String, TableEntry> logs,
        Map<String, List<ChangedDates.Change>> changedDates,
        List<List<Long>> addedAggregates,
        Set<Long> removedAggregates,
        LinkAccount account) {
    /** Returns the change from one manifest to a later one, if there is one that restores the later exactly. */
    static Optional<ManifestChange> findChange(SiteManifest earlier, SiteManifest later) {
        long elapsedNanos = Objects.requireNonNull(later.writerNanos()) - Objects.requireNonNull(earlier.writerNanos());
        List<ConfirmationEntry> confirmations =
                ageConfirmations(earlier, elapsedNanos).toList();
        Map<String, TableEntry> logs = new HashMap<>();
        later.tables().forEach((name, table) -> {
            if (!table.equals(earlier.tables().get(name))) {
                logs.put(name, table.withSegments(List.of()));
            }
        });
        Map<String, List<ChangedDates.Change>> changedDates = new HashMap<>();
        later.changedDates()
                .changes()
                .forEach((name, changes) -> changedDates.put(
                        name,
                        changes.stream()
                                .filter(change -> change.version() > earlier.headVersion())
                                .toList()));
        changedDates.values().removeIf(List::isEmpty);
        ManifestChange change = new ManifestChange(
                later.headVersion(),
                later.createdAtMs(),
                elapsedNanos,
                subtract(later.confirmations(), new HashSet<>(confirmations)).toList(),
                subtract(confirmations, new HashSet<>(later.confirmations()))
                        .map(ConfirmationEntry::version)
                        .collect(Collectors.toSet()),
                later.merges(),
                logs,
                changedDates,
                subtract(later.aggregates(), earlier.aggregates()).toList(),
                subtract(earlier.aggregates(), later.aggregates())
                        .map(List::getFirst)
                        .collect(Collectors.toSet()),
                later.account());
        // The difference of the aggregates is exact, and they are most of a manifest.
        return Optional.of(change)
                .filter(_ -> change.applyTo(earlier, later.aggregates()).equals(later));
    }

    SiteManifest applyTo(SiteManifest earlier) {
        return applyTo(
                earlier,
                Stream.concat(
                                earlier.aggregates().stream()
                                        .filter(ids -> !removedAggregates.contains(ids.getFirst())),
                                addedAggregates.stream())
                        .collect(Collectors.toSet()));
    }

    private SiteManifest applyTo(SiteManifest earlier, Set<List<Long>> aggregates) {
        Map<String, TableEntry> tables = new HashMap<>(earlier.tables());
        logs.forEach((name, log) ->
                tables.compute(name, (_, table) -> table == null ? log : log.withSegments(table.segments())));
        ChangedDates dates = earlier.changedDates();
        for (Map.Entry<String, List<ChangedDates.Change>> entry : changedDates.entrySet()) {
            for (ChangedDates.Change change : entry.getValue()) {
                dates = dates.addChange(entry.getKey(), change.version(), change.dates());
            }
        }
        return new SiteManifest(
                earlier.formatVersion(),
                earlier.siteId(),
                earlier.incarnation(),
                headVersion,
                earlier.discardedVersion(),
                createdAtMs,
                Objects.requireNonNull(earlier.writerNanos()) + elapsedNanos,
                earlier.bootId(),
                Stream.concat(
                                ageConfirmations(earlier, elapsedNanos)
                                        .filter(entry -> !removedConfirmations.contains(entry.version())),
                                addedConfirmations.stream())
                        .sorted(Comparator.comparingLong(ConfirmationEntry::version))
                        .toList(),
                merges,
                tables,
                dates,
                aggregates,
                account);
    }

    private static Stream<ConfirmationEntry> ageConfirmations(SiteManifest manifest, long elapsedNanos) {
        return manifest.confirmations().stream()
                .map(entry -> new ConfirmationEntry(
                        entry.version(), entry.ageNanos() + elapsedNanos, entry.latestCommitVersion()));
    }

    private static <T> Stream<T> subtract(Collection<T> values, Set<T> removed) {
        return values.stream().filter(value -> !removed.contains(value));
    }
}
