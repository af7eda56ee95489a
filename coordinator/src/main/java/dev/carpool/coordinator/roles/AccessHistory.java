package dev.carpool.coordinator.roles;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The snapshot versions at which each {@link AccessFact} has held.
 *
 * @param openPeriods those of present facts. A present fact without one has held since before the history began.
 * @param endedPeriods in the order of their ends. Forgetting one only takes a right from the past.
 */
public record AccessHistory(List<Period> openPeriods, List<Period> endedPeriods) {
    public static final AccessHistory EMPTY = new AccessHistory(List.of(), List.of());
    static final int MAX_ENDED_COUNT = 20_000;

    /** The versions from startVersion to before endVersion. */
    public record Period(AccessFact fact, long startVersion, long endVersion) {
        boolean contains(long version) {
            return startVersion <= version && version < endVersion;
        }
    }

    /** Returns the history after a change at version that replaces the facts before by those after. */
    public AccessHistory replaceFacts(Set<AccessFact> before, Set<AccessFact> after, long version) {
        Set<AccessFact> removed = new HashSet<>(before);
        removed.removeAll(after);
        List<Period> open = new ArrayList<>();
        List<Period> ended = new ArrayList<>(endedPeriods);
        for (Period period : openPeriods) {
            if (removed.remove(period.fact())) {
                ended.add(new Period(period.fact(), period.startVersion(), version));
            } else {
                open.add(period);
            }
        }
        // Every replica must forget the same periods.
        removed.stream()
                .sorted(Comparator.comparing(AccessFact::toString))
                .forEach(fact -> ended.add(new Period(fact, 0, version)));
        after.stream()
                .filter(fact -> !before.contains(fact))
                .sorted(Comparator.comparing(AccessFact::toString))
                .forEach(fact -> open.add(new Period(fact, version, Long.MAX_VALUE)));
        return new AccessHistory(
                List.copyOf(open),
                List.copyOf(ended.subList(Math.max(0, ended.size() - MAX_ENDED_COUNT), ended.size())));
    }

    /** Forgets the facts about dropped saved tables and schemas. */
    public AccessHistory removeObjects(Set<String> objectIds) {
        return objectIds.isEmpty()
                ? this
                : new AccessHistory(removeObjects(openPeriods, objectIds), removeObjects(endedPeriods, objectIds));
    }

    /** Returns each fact with its periods that reach minVersion, given the facts that hold now. */
    List<Period> listPeriods(Set<AccessFact> presentFacts, long minVersion) {
        Set<AccessFact> datedFacts = openPeriods.stream().map(Period::fact).collect(Collectors.toSet());
        return Stream.of(
                        presentFacts.stream()
                                .filter(fact -> !datedFacts.contains(fact))
                                .map(fact -> new Period(fact, 0, Long.MAX_VALUE)),
                        openPeriods.stream(),
                        endedPeriods.stream().filter(period -> period.endVersion() > minVersion))
                .flatMap(periods -> periods)
                .toList();
    }

    private static List<Period> removeObjects(List<Period> periods, Set<String> objectIds) {
        return periods.stream()
                .filter(period ->
                        period.fact().findObjectId().filter(objectIds::contains).isEmpty())
                .toList();
    }
}
