package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.store.Partition.Revision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a hub holds of one definition: the partitions of each site, their revisions, and the segments in use.
 */
final class StoredAggregate {
    private static final long OFFER_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    final AggregateDefinition definition;
    final DefinitionInputs inputs;
    final CellTable table;

    private final StoreContext store;
    private final PartitionIndex index;
    private final Map<Long, Segment> storedSegments = new HashMap<>();
    private final Set<Pin> pins = new HashSet<>();
    private long offerSequence;

    /** Keeps segments in the table until it is closed. */
    final class Pin implements AutoCloseable {
        final List<Segment> segments;

        private Pin(List<Segment> segments) {
            this.segments = segments;
        }

        @Override
        public void close() {
            synchronized (StoredAggregate.this) {
                pins.remove(this);
            }
        }
    }

    /**
     * The state of a read.
     *
     * @param pin the segments to read; null while anything is outstanding
     * @param started the updates that the caller must now run
     * @param awaited all updates that the read waits for
     */
    record ReadPlan(@Nullable Pin pin, List<Update> started, List<Update> awaited) {}

    StoredAggregate(StoreContext store, AggregateDefinition definition) {
        this.store = store;
        this.definition = definition;
        this.inputs = DefinitionInputs.of(definition, store.catalog);
        this.table = new CellTable(store, definition, inputs.dateKey());
        this.index = new PartitionIndex(store, definition, inputs.dateKey() != null);
    }

    /** Starts to fetch the sites and dates that are neither held nor in flight, and attaches to those in flight. */
    synchronized ReadPlan planFetches(IntRanges sites, IntRanges dates, ReadContext context) {
        ReadPlan plan = new ReadPlan(null, new ArrayList<>(), new ArrayList<>());
        sites.stream().forEach(siteId -> {
            for (Partition partition : index.openPartitions(siteId, dates)) {
                if (partition.revisions.isEmpty()) {
                    awaitUpdate(partition, new Route.Fetch(), context, plan);
                }
            }
        });
        return plan;
    }

    /** Pins the segments of some sites and dates at the context's version, or starts the updates that they need. */
    synchronized ReadPlan planRead(IntRanges sites, IntRanges dates, ReadContext context) {
        ReadPlan plan = new ReadPlan(null, new ArrayList<>(), new ArrayList<>());
        List<Segment> segments = new ArrayList<>();
        sites.stream().forEach(siteId -> {
            for (Partition partition : index.openPartitions(siteId, dates)) {
                Route route = findRoute(partition, dates, context.version, context.referenceVersion);
                if (route instanceof Route.Held(Revision source)) {
                    addSegments(source, dates, segments);
                    markUsed(partition, source, context);
                } else {
                    awaitUpdate(partition, route, context, plan);
                }
            }
        });
        return plan.awaited().isEmpty() ? new ReadPlan(pin(segments), List.of(), List.of()) : plan;
    }

    /** Returns the newest version below the context's that needs none of some sites, or 0. */
    synchronized long findReadableVersion(IntRanges sites, IntRanges dates, ReadContext context) {
        TreeSet<Long> candidates = new TreeSet<>();
        sites.stream().forEach(siteId -> {
            candidates.add(store.getTimeline(siteId).getHeadVersion());
            index.findPartitions(siteId, dates).forEach(partition -> candidates.addAll(partition.revisions.keySet()));
        });
        return candidates.headSet(context.version, false).reversed().stream()
                .filter(version -> sites.stream().allMatch(siteId -> isHeld(siteId, dates, version, context)))
                .findFirst()
                .orElse(0L);
    }

    /** Ends an update with a new revision. It is discarded if the site's history was replaced meanwhile. */
    synchronized void publish(Update update, long incarnation, List<Segment> segments) {
        Partition partition = update.partition;
        abort(update);
        register(segments);

        if (store.getTimeline(partition.siteId).observeIncarnation(incarnation)) {
            addRevision(
                    partition,
                    incarnation,
                    new Revision(update.context.version, update.context.referenceVersion, segments));
            if (update.route.isRemote()) {
                // The standby would otherwise ask the site for the same diff after a failover.
                offer(partition);
            }
        }
    }

    /** Returns the highest sequence number of this aggregate's offers. */
    synchronized long getOfferSequence() {
        return offerSequence;
    }

    /** Ends an update without a revision. */
    synchronized void abort(Update update) {
        update.partition.updates.remove(update.context.version, update);
        index.invalidateSlices();
    }

    /** Adds a revision that another hub computed, unless other partitions have some of its dates. */
    synchronized void adopt(int siteId, IntRanges dates, long incarnation, long transferBytes, Revision revision) {
        if (canAdopt(siteId, dates, incarnation)) {
            Partition partition = index.openPartitions(siteId, dates).getFirst();
            partition.transferBytes = transferBytes;
            addRevision(partition, incarnation, revision);
            store.getTimeline(siteId).observeCopiedVersion(revision.version());
        }
    }

    synchronized boolean canAdopt(int siteId, IntRanges dates, long incarnation) {
        return store.getTimeline(siteId).observeIncarnation(incarnation)
                && index.findPartitions(siteId, dates).stream().allMatch(partition -> partition.dates.equals(dates));
    }

    /** Records segments that are in the table, so that they are removed once nothing refers to them. */
    synchronized void register(List<Segment> segments) {
        segments.forEach(segment -> storedSegments.put(segment.id(), segment));
    }

    /**
     * Forgets the revisions that have lost rows, so that the next read fetches them. One unreadable spill file casts
     * doubt on the others, so their revisions go too. Returns whether any rows were lost.
     */
    synchronized boolean discardLostRevisions() {
        if (!table.hasFailedBlock()) {
            return false;
        }
        visitPartitions((partition, _) -> partition
                .revisions
                .values()
                .removeIf(revision -> revision.segments().stream()
                        .flatMap(segment -> table.getBlocks(segment).stream())
                        .anyMatch(block -> block.hasFailed() || block.isSpilled())));
        return true;
    }

    /** Substitutes a merged segment for its inputs in each revision that has them all. */
    synchronized void replaceSegments(Partition partition, List<Segment> inputs, Segment output) {
        register(List.of(output));
        partition.revisions.replaceAll((version, revision) -> {
            int start = Collections.indexOfSubList(revision.segments(), inputs);
            if (start < 0) {
                return revision;
            }
            List<Segment> segments = new ArrayList<>(revision.segments());
            segments.subList(start, start + inputs.size()).clear();
            segments.add(start, output);
            return new Revision(version, revision.referenceVersion(), List.copyOf(segments), revision.usedNanos());
        });
    }

    /** Returns an open pin. The segments are in a revision or another pin, so they are still stored. */
    synchronized Pin pin(List<Segment> segments) {
        Pin pin = new Pin(segments);
        pins.add(pin);
        return pin;
    }

    /** Pins the base segments of the newest revisions that have rows, and are decoded and in use. */
    synchronized Pin pinBaseSegments() {
        List<Segment> bases = new ArrayList<>();
        visitPartitions((_, newest) -> bases.add(newest.segments().getFirst()));
        return pin(bases.stream()
                .filter(base -> base.rowCount() > 0 && table.isActive(base))
                .toList());
    }

    /** Returns whether some of the sites and dates are neither held nor in flight. */
    synchronized boolean isMissing(IntRanges sites, IntRanges dates) {
        return sites.stream()
                .anyMatch(siteId -> !PartitionIndex.findMissingDates(index.findPartitions(siteId, dates), dates)
                        .isEmpty());
    }

    /** Pins the stored segments with some global ids. */
    synchronized Pin pinByGlobalId(Set<Long> globalIds) {
        return pin(storedSegments.values().stream()
                .filter(segment -> globalIds.contains(segment.globalId()) && table.hasSegment(segment))
                .toList());
    }

    /** Visits each partition that has a revision, and its newest one, under the lock. */
    synchronized void visitPartitions(BiConsumer<Partition, Revision> visitor) {
        for (int siteId : index.getSiteIds()) {
            for (Partition partition : index.getPartitions(siteId)) {
                if (!partition.revisions.isEmpty()) {
                    visitor.accept(partition, partition.revisions.lastEntry().getValue());
                }
            }
        }
    }

    /** Returns the versions for which a read waits. It needs that version's revisions of the other partitions too. */
    synchronized Set<Long> getAwaitedVersions() {
        Set<Long> versions = new HashSet<>();
        index.streamPartitions().forEach(partition -> versions.addAll(partition.updates.keySet()));
        return versions;
    }

    /** Offers newer revisions to other hubs: at once if the site cannot send them again, otherwise at intervals. */
    void offerRevisions(IntRanges connectedSites) {
        visitPartitions((partition, newest) -> {
            if (newest.version() > partition.offeredVersion
                    && (!connectedSites.contains(partition.siteId)
                            || System.nanoTime() - partition.offerNanos > OFFER_INTERVAL_NANOS)) {
                offer(partition);
            }
        });
    }

    /** Removes and returns the segments that nothing refers to. */
    synchronized List<Segment> takeGarbage() {
        Map<Long, Segment> garbage = new HashMap<>(storedSegments);
        Stream<List<Segment>> revisions = index.streamPartitions()
                .flatMap(partition -> Stream.concat(
                        partition.revisions.values().stream(),
                        partition.updates.values().stream().flatMap(StoredAggregate::streamSource)))
                .map(Revision::segments);
        Stream.concat(revisions, pins.stream().map(pin -> pin.segments))
                .flatMap(List::stream)
                .forEach(segment -> garbage.remove(segment.id()));
        storedSegments.keySet().removeAll(garbage.keySet());
        return List.copyOf(garbage.values());
    }

    synchronized boolean isEmpty() {
        return pins.isEmpty()
                && index.getSiteIds().stream()
                        .allMatch(siteId -> index.getPartitions(siteId).isEmpty());
    }

    /** Returns what is held or in flight. The loss of a partition shows after the next read or maintenance pass. */
    synchronized List<Slice> getSlices() {
        return index.getSlices();
    }

    private void awaitUpdate(Partition partition, Route route, ReadContext context, ReadPlan plan) {
        // A partition is fetched once, and other versions follow from that revision.
        Update update = route instanceof Route.Fetch && !partition.updates.isEmpty()
                ? partition.updates.firstEntry().getValue()
                : partition.updates.get(context.version);
        if (update == null) {
            update = new Update(partition, route, context);
            partition.updates.put(context.version, update);
            plan.started().add(update);
        }
        if (!(route instanceof Route.Fetch) && inputs.table() != null && inputs.logColumns() != null) {
            store.getTimeline(partition.siteId).subscribe(inputs.table(), inputs.logColumns());
        }
        update.addReader(context);
        plan.awaited().add(update);
    }

    private void addRevision(Partition partition, long incarnation, Revision revision) {
        if (partition.incarnation != incarnation) {
            partition.revisions.clear();
            partition.incarnation = incarnation;
        }
        boolean isFirst = partition.revisions.isEmpty();
        partition.revisions.put(revision.version(), revision);
        if (isFirst) {
            offer(partition);
        }
    }

    private void offer(Partition partition) {
        offerSequence = store.sequence.incrementAndGet();
        partition.offer(offerSequence);
    }

    /** Moves a revision that is valid for all its dates to the version read, so that it stays within the history. */
    private void markUsed(Partition partition, Revision source, ReadContext context) {
        boolean isValidAtVersion = source.version() == context.version
                || (findRoute(partition, partition.dates, context.version, context.referenceVersion)
                                instanceof Route.Held(Revision held)
                        && held.version() == source.version());
        addRevision(
                partition,
                partition.incarnation,
                isValidAtVersion
                        ? new Revision(context.version, context.referenceVersion, source.segments())
                        : new Revision(source.version(), source.referenceVersion(), source.segments()));
    }

    private void addSegments(Revision revision, IntRanges dates, List<Segment> segments) {
        for (Segment segment : revision.segments()) {
            if (segment.rowCount() > 0
                    && (segment.isBase() || !segment.dates().intersect(dates).isEmpty())) {
                segments.add(segment);
            }
        }
    }

    private boolean isHeld(int siteId, IntRanges dates, long version, ReadContext context) {
        List<Partition> partitions = index.findPartitions(siteId, dates);
        return store.getTimeline(siteId).isConfirmable(version)
                && PartitionIndex.findMissingDates(partitions, dates).isEmpty()
                && partitions.stream()
                        .noneMatch(partition -> findRoute(partition, dates, version, context.referenceVersion)
                                .isRemote());
    }

    private Route findRoute(Partition partition, IntRanges dates, long version, long referenceVersion) {
        return Route.find(partition, dates, version, referenceVersion, inputs, store.getTimeline(partition.siteId));
    }

    private static Stream<Revision> streamSource(Update update) {
        return switch (update.route) {
            case Route.Replay replay -> Stream.of(replay.source());
            case Route.Diff diff -> Stream.of(diff.source());
            case Route.Held _, Route.Fetch _ -> Stream.empty();
        };
    }
}
