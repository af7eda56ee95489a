package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.aggregate.AggregateRevision.Pin;
import dev.carpool.hub.store.HeldVersions;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One partition's aggregate rows at the versions that a query may need while sites are offline. A query needs all its
 * aggregates of all its sites at one version, and an offline site can supply none. It is not thread-safe.
 *
 * <ul>
 *   <li>Each of the {@link ReadGroups} keeps the last version at which it was read.
 *   <li>During an outage, the partition keeps the old versions at which it was last read, in case its site is the next.
 *   <li>It also keeps the last checkpoint before each outage, to which queries move when an earlier outage ends.
 * </ul>
 */
final class PinnedRevisions {
    /** The group of the reads at an offline site's version. */
    static final int FALLBACK_GROUP_ID = 0;
    /** The group of the background reads at a checkpoint. */
    static final int CHECKPOINT_GROUP_ID = 1;

    private static final int MAX_VERSION_COUNT = 16;
    private static final int MAX_FALLBACK_COUNT = 8;

    private final NavigableMap<Long, AggregateRevision> revisions = new TreeMap<>();
    /** In the order of their last reads. */
    private final SequencedSet<Long> fallbackVersions = new LinkedHashSet<>();
    /** The versions whose pins are stored and copied only once the partition has other rows. */
    private final Set<Long> transientVersions = new HashSet<>();

    /** Returns the revision that is pinned at a version on at least some dates. */
    Optional<AggregateRevision> findRevision(long version, IntRanges dates) {
        return Optional.ofNullable(revisions.get(version))
                .filter(revision -> getPin(revision).dates().containsAll(dates));
    }

    Collection<AggregateRevision> getRevisions() {
        return revisions.values();
    }

    /** Returns the revisions that the disk and the standby hold besides the partition's newest. */
    Stream<AggregateRevision> streamDurableRevisions(AggregateRevision newest) {
        return revisions.values().stream()
                .filter(revision ->
                        !transientVersions.contains(revision.getVersion()) || !revision.hasSameAggregateRows(newest));
    }

    /** Adds a revision that has a pin, releases the pins of its groups that it supersedes, and returns whether anything changed. */
    boolean addRevision(AggregateRevision revision, boolean isTransient) {
        long version = revision.getVersion();
        Pin pin = revisions.tailMap(version, false).values().stream()
                .map(PinnedRevisions::getPin)
                .reduce(getPin(revision), PinnedRevisions::subtractGroups);
        if (pin.groupIds().isEmpty()) {
            return false;
        }
        if (pin.groupIds().contains(FALLBACK_GROUP_ID)) {
            fallbackVersions.addLast(version);
        }
        AggregateRevision before = revisions.get(version);
        boolean hasBecomeDurable = !isTransient && transientVersions.remove(version);
        if (before == null && isTransient) {
            transientVersions.add(version);
        }
        AggregateRevision added =
                revisions.merge(version, revision.withPin(version, pin), PinnedRevisions::mergeRevisions);
        if (added.equals(before)) {
            return hasBecomeDurable;
        }
        for (AggregateRevision older : List.copyOf(revisions.headMap(version).values())) {
            replacePin(older, subtractGroups(getPin(older), getPin(added)));
        }
        if (fallbackVersions.size() > MAX_FALLBACK_COUNT) {
            releaseGroup(fallbackVersions.removeFirst(), FALLBACK_GROUP_ID);
        }
        List<AggregateRevision> ordinary = revisions.values().stream()
                .filter(each -> getPin(each).groupIds().stream().noneMatch(PinnedRevisions::isOutageGroup))
                .toList();
        if (ordinary.size() > MAX_VERSION_COUNT) {
            replacePin(ordinary.getFirst(), new Pin(IntRanges.EMPTY, Set.of()));
        }
        return true;
    }

    /** Releases the pins of outages that have ended, and the checkpoints that no offline site needs. */
    void releaseUnheldVersions(HeldVersions held) {
        long laterCheckpoint = 0;
        for (AggregateRevision revision : List.copyOf(revisions.descendingMap().values())) {
            long version = revision.getVersion();
            if (getPin(revision).groupIds().contains(CHECKPOINT_GROUP_ID)) {
                if (laterCheckpoint == 0
                        ? held.hasVersionFrom(0)
                        : held.separatesCheckpoints(version, laterCheckpoint)) {
                    laterCheckpoint = version;
                } else {
                    releaseGroup(version, CHECKPOINT_GROUP_ID);
                }
            }
            if (!held.hasVersionFrom(version) && fallbackVersions.remove(version)) {
                releaseGroup(version, FALLBACK_GROUP_ID);
            }
        }
    }

    void clear() {
        revisions.clear();
        fallbackVersions.clear();
        transientVersions.clear();
    }

    private void releaseGroup(long version, int groupId) {
        AggregateRevision revision = Objects.requireNonNull(revisions.get(version));
        replacePin(revision, removeGroups(getPin(revision), id -> id == groupId));
    }

    private void replacePin(AggregateRevision revision, Pin pin) {
        long version = revision.getVersion();
        if (pin.groupIds().isEmpty()) {
            revisions.remove(version);
            transientVersions.remove(version);
        } else {
            revisions.put(version, revision.withPin(version, pin));
        }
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
                ? removeGroups(pin, id -> !isOutageGroup(id) && later.groupIds().contains(id))
                : pin;
    }

    private static Pin removeGroups(Pin pin, Predicate<Integer> isRemoved) {
        return new Pin(
                pin.dates(),
                pin.groupIds().stream().filter(isRemoved.negate()).collect(Collectors.toUnmodifiableSet()));
    }

    private static boolean isOutageGroup(int groupId) {
        return groupId == FALLBACK_GROUP_ID || groupId == CHECKPOINT_GROUP_ID;
    }

    private static Pin getPin(AggregateRevision revision) {
        return Objects.requireNonNull(revision.description.pin());
    }
}
