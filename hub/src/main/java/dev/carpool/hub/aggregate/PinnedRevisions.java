package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.aggregate.AggregateRevision.Pin;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One partition's aggregate rows at the last version at which each of its {@link ReadGroups} was read. A query needs all its
 * aggregates at one version, and an unreachable site can supply none. It is not thread-safe.
 */
final class PinnedRevisions {
    private static final int MAX_VERSION_COUNT = 16;

    private final NavigableMap<Long, AggregateRevision> revisions = new TreeMap<>();

    /** Returns the revision that is pinned at a version on at least some dates. */
    Optional<AggregateRevision> findRevision(long version, IntRanges dates) {
        return Optional.ofNullable(revisions.get(version))
                .filter(revision -> getPin(revision).dates().containsAll(dates));
    }

    Collection<AggregateRevision> getRevisions() {
        return revisions.values();
    }

    /** Adds a revision that has a pin, releases those that it supersedes, and returns whether anything changed. */
    boolean addRevision(AggregateRevision revision) {
        long version = revision.getVersion();
        Pin pin = revisions.tailMap(version, true).values().stream()
                .map(PinnedRevisions::getPin)
                .reduce(getPin(revision), PinnedRevisions::subtractGroups);
        if (pin.groupIds().isEmpty()) {
            return false;
        }
        revisions.merge(version, revision.withPin(version, pin), PinnedRevisions::mergeRevisions);
        for (AggregateRevision older : List.copyOf(revisions.headMap(version).values())) {
            Pin remaining = subtractGroups(getPin(older), getPin(Objects.requireNonNull(revisions.get(version))));
            revisions.compute(
                    older.getVersion(),
                    (olderVersion, _) ->
                            remaining.groupIds().isEmpty() ? null : older.withPin(olderVersion, remaining));
        }
        if (revisions.size() > MAX_VERSION_COUNT) {
            revisions.pollFirstEntry();
        }
        return true;
    }

    void clear() {
        revisions.clear();
    }

    /** Different aggregate rows can hold for one version on different dates, and only one set of them is kept. */
    private static AggregateRevision mergeRevisions(AggregateRevision held, AggregateRevision added) {
        AggregateRevision kept = getPin(added).dates().containsAll(getPin(held).dates()) ? added : held;
        IntRanges dates = held.hasSameAggregateRows(added)
                ? getPin(held).dates().union(getPin(added).dates())
                : getPin(kept).dates();
        Pin merged = new Pin(
                dates,
                Stream.of(held, added)
                        .flatMap(revision -> getPin(revision).groupIds().stream())
                        .collect(Collectors.toUnmodifiableSet()));
        return merged.equals(getPin(held)) ? held : kept.withPin(kept.getVersion(), merged);
    }

    private static Pin subtractGroups(Pin pin, Pin later) {
        return later.dates().containsAll(pin.dates())
                ? new Pin(
                        pin.dates(),
                        pin.groupIds().stream()
                                .filter(id -> !later.groupIds().contains(id))
                                .collect(Collectors.toUnmodifiableSet()))
                : pin;
    }

    private static Pin getPin(AggregateRevision revision) {
        return Objects.requireNonNull(revision.description.pin());
    }
}
