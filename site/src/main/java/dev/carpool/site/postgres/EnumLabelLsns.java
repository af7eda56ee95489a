package dev.carpool.site.postgres;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the enum labels whose names may have belonged to another label. The stream has only names, so a row that was
 * written before such a label's commit may mean the other one. Labels have the keys of
 * {@link TableFingerprint.Column#enumLabels}.
 */
final class EnumLabelLsns {
    private final Map<String, Long> storedLsns = new HashMap<>();
    private final Set<String> newKeys = new HashSet<>();

    EnumLabelLsns(SourcePosition position, SourceCatalog catalog) {
        catalog.getFingerprints()
                .forEach((tableKey, table) -> table.columns().forEach((name, column) -> {
                    Set<String> earlierKeys = Optional.ofNullable(
                                    position.tables().get(tableKey))
                            .map(earlier -> earlier.columns().get(name))
                            .map(earlier -> earlier.enumLabels().keySet())
                            .orElseGet(() -> column.enumLabels().keySet().stream()
                                    .filter(key -> !catalog.snapshot()
                                            .isAtOrAfter(TableFingerprint.getLabelXid(key), position.xmin()))
                                    .collect(Collectors.toSet()));
                    addColumn(earlierKeys, column.enumLabels().keySet(), position.labelLsns());
                }));
    }

    /** Returns the transactions whose commits {@link #getLsns} looks for. */
    Set<Long> getNewXids() {
        return newKeys.stream().map(TableFingerprint::getLabelXid).collect(Collectors.toSet());
    }

    /** Returns {@link SourcePosition#labelLsns}. Every label of the catalog was committed before {@code maxLsn}. */
    Map<String, Long> getLsns(RecentCommits commits, long maxLsn) {
        Map<String, Long> lsns = new HashMap<>(storedLsns);
        newKeys.forEach(key ->
                lsns.putIfAbsent(key, commits.lsnsByXid().getOrDefault(TableFingerprint.getLabelXid(key), maxLsn)));
        return lsns;
    }

    /** Of two new labels, one may have been added under the other's name, and then renamed. */
    private void addColumn(Set<String> earlierKeys, Set<String> keys, Map<String, Long> earlierLsns) {
        Map<String, Long> keptLsns = new HashMap<>(earlierLsns);
        keptLsns.keySet().retainAll(keys);
        storedLsns.putAll(keptLsns);
        Set<String> addedKeys = new HashSet<>(keys);
        addedKeys.removeAll(earlierKeys);
        if (addedKeys.size() > 1 || !keys.containsAll(earlierKeys) || !keptLsns.isEmpty()) {
            newKeys.addAll(addedKeys);
        }
    }
}
