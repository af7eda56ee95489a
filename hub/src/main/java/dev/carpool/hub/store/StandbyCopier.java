package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.hub.store.Partition.Revision;
import dev.carpool.hub.store.StandbyProtocol.AggregateOffer;
import dev.carpool.hub.store.StandbyProtocol.CellRequest;
import dev.carpool.hub.store.StandbyProtocol.Cursor;
import dev.carpool.hub.store.StandbyProtocol.OfferList;
import dev.carpool.hub.store.StandbyProtocol.OfferRequest;
import dev.carpool.hub.store.StandbyProtocol.PartitionOffer;
import dev.carpool.hub.store.StoredAggregate.Pin;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.rpc.RpcCaller;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies, over the backbone, the partitions that one peer hub holds of the sites that both serve. Both hubs run one
 * for each other, so a standby follows its primary, and a restarted hub refills. Only missing segments are copied.
 */
final class StandbyCopier {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyCopier.class);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration IDLE_DELAY = Duration.ofMillis(250);
    private static final Duration ACTIVE_DELAY = Duration.ofMillis(20);
    private static final Duration ACTIVE_PERIOD = Duration.ofSeconds(2);
    private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

    private final StoreContext store;
    private final AggregateRegistry registry;
    private final Supplier<RpcCaller> peer;
    private final IntRanges sharedSites;
    private final Map<AggregateDefinition, PendingOffers> pending = new ConcurrentHashMap<>();
    private volatile Cursor cursor = Cursor.START;
    private volatile long offeredAtNanos = System.nanoTime();
    private volatile long listingNanos;

    private record PartitionKey(int siteId, IntRanges dates) {}

    private record PendingOffers(Map<PartitionKey, PartitionOffer> offers, ReentrantLock copyLock) {}

    StandbyCopier(StoreContext store, AggregateRegistry registry, Supplier<RpcCaller> peer, IntRanges sharedSites) {
        this.store = store;
        this.registry = registry;
        this.peer = peer;
        this.sharedSites = sharedSites;
    }

    /**
     * Learns which partitions the peer has gained since the last call, and copies its timelines. With hasBudget, it
     * also adopts the partitions whose chunks come with their offers. An unreachable peer offers nothing.
     */
    void listOffers(boolean hasBudget) {
        Map<Integer, Long> headVersions = sharedSites.stream()
                .boxed()
                .collect(Collectors.toMap(
                        siteId -> siteId, siteId -> store.getTimeline(siteId).getHeadVersion()));
        long requestedAtNanos = System.nanoTime();
        try {
            OfferList list = StoreWorkers.await(
                    peer.get().call(StandbyProtocol.LIST_OFFERS, new OfferRequest(cursor, headVersions), LIST_TIMEOUT));
            list.timelines().forEach(offer -> store.getTimeline(offer.siteId()).adoptOffer(offer, requestedAtNanos));
            for (AggregateOffer aggregate : list.aggregates()) {
                for (PartitionOffer offer : aggregate.partitions()) {
                    if (!hasBudget || !adoptChunks(aggregate.definition(), offer)) {
                        addPendingOffer(aggregate.definition(), offer.withoutChunks());
                    }
                }
            }
            cursor = list.cursor();
            listingNanos = System.nanoTime() - requestedAtNanos;
            if (!list.aggregates().isEmpty()) {
                offeredAtNanos = requestedAtNanos;
            }
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.CONNECTION_FAILURE) {
                throw e;
            }
            LOG.debug("Cannot list the offers of a peer hub: sites={}", sharedSites, e);
        }
    }

    /**
     * Returns the delay before the next listing. While transfers arrive it is short, since a failover repeats what the
     * standby lacks, but listings take at most a fifth of the time.
     */
    Duration getListingDelay() {
        return System.nanoTime() - offeredAtNanos > ACTIVE_PERIOD.toNanos()
                ? IDLE_DELAY
                : Duration.ofNanos(Math.clamp(4 * listingNanos, ACTIVE_DELAY.toNanos(), IDLE_DELAY.toNanos()));
    }

    /** Copies everything that is offered. */
    void copyAll() {
        pending.keySet().forEach(this::copy);
    }

    /** Blocks until what is offered of one definition is copied, or has failed to copy. */
    void copy(AggregateDefinition definition) {
        PendingOffers offers = pending.get(definition);
        if (offers == null) {
            return;
        }
        offers.copyLock().lock();
        Map<PartitionKey, PartitionOffer> taken = Map.copyOf(offers.offers());
        try (AggregateRegistry.Handle handle = registry.open(definition, 0)) {
            copyPartitions(handle.getAggregate(), taken.values());
        } catch (CarpoolException e) {
            LOG.info("Cannot copy cells from a peer hub, and lists its offers again: {}", e.getMessage());
            cursor = Cursor.START;
        } finally {
            taken.forEach(offers.offers()::remove);
            pending.computeIfPresent(
                    definition, (_, current) -> current.offers().isEmpty() ? null : current);
            offers.copyLock().unlock();
        }
    }

    private void addPendingOffer(AggregateDefinition definition, PartitionOffer offer) {
        pending.compute(definition, (_, existing) -> {
            PendingOffers offers =
                    existing != null ? existing : new PendingOffers(new ConcurrentHashMap<>(), new ReentrantLock());
            offers.offers().put(new PartitionKey(offer.siteId(), offer.dates()), offer);
            return offers;
        });
    }

    /** Returns whether the offer has its chunks, and was adopted. */
    private boolean adoptChunks(AggregateDefinition definition, PartitionOffer offer) {
        List<byte[]> chunks = offer.chunks();
        if (chunks == null) {
            return false;
        }
        List<Segment> segments = List.of(offer.segments().getFirst().withId(store.sequence.incrementAndGet()));
        try (AggregateRegistry.Handle handle = registry.open(definition, 0);
                Pin _ = handle.getAggregate().pin(segments)) {
            StoredAggregate aggregate = handle.getAggregate();
            if (!aggregate.canAdopt(offer.siteId(), offer.dates(), offer.incarnation())) {
                return false;
            }
            aggregate.register(segments);
            aggregate.table.addCopy(segments.getFirst(), chunks);
            adoptSegments(aggregate, offer, segments);
            return true;
        }
    }

    private static void adoptSegments(StoredAggregate aggregate, PartitionOffer offer, List<Segment> segments) {
        aggregate.adopt(
                offer.siteId(),
                offer.dates(),
                offer.incarnation(),
                offer.transferBytes(),
                new Revision(offer.version(), offer.referenceVersion(), segments));
    }

    private void copyPartitions(StoredAggregate aggregate, Collection<PartitionOffer> offers) {
        Map<PartitionKey, Revision> held = new HashMap<>();
        List<Pin> pins = new ArrayList<>();
        offers.forEach(offer -> store.getTimeline(offer.siteId()).observeIncarnation(offer.incarnation()));
        aggregate.visitPartitions((partition, newest) -> {
            held.put(new PartitionKey(partition.siteId, partition.dates), newest);
            pins.add(aggregate.pin(newest.segments()));
        });
        try {
            Map<PartitionOffer, List<Segment>> copies = new HashMap<>();
            Map<Segment, Segment> missing = new LinkedHashMap<>();
            for (PartitionOffer offer : offers) {
                Revision local = held.get(new PartitionKey(offer.siteId(), offer.dates()));
                if ((local == null || local.version() < offer.version())
                        && aggregate.canAdopt(offer.siteId(), offer.dates(), offer.incarnation())) {
                    copies.put(
                            offer,
                            offer.segments().stream()
                                    .map(segment -> findLocalSegment(segment, local, missing))
                                    .toList());
                }
            }
            pins.add(aggregate.pin(List.copyOf(missing.values())));
            aggregate.register(List.copyOf(missing.values()));
            copySegments(aggregate.table, List.copyOf(missing.values()));
            copies.forEach((offer, segments) -> adoptSegments(aggregate, offer, segments));
        } finally {
            pins.forEach(Pin::close);
        }
    }

    /** Returns this hub's copy of a segment, and adds it to {@code missing} if that has yet to be made. */
    private Segment findLocalSegment(Segment remote, @Nullable Revision local, Map<Segment, Segment> missing) {
        return Stream.ofNullable(local)
                .flatMap(revision -> revision.segments().stream())
                .filter(segment -> segment.globalId() == remote.globalId())
                .findFirst()
                .orElseGet(() -> missing.computeIfAbsent(remote, _ -> remote.withId(store.sequence.incrementAndGet())));
    }

    private void copySegments(CellTable table, List<Segment> segments) {
        Deque<Segment> remaining = segments.stream()
                .filter(segment -> segment.rowCount() > 0)
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<byte[]> chunks = new ArrayList<>();
        while (!remaining.isEmpty()) {
            CellRequest request = new CellRequest(
                    table.definition, remaining.stream().map(Segment::globalId).toList(), chunks.size());
            for (List<byte[]> added : StoreWorkers.await(
                            peer.get().call(StandbyProtocol.READ_CELLS, request, PAGE_TIMEOUT))
                    .chunksBySegment()) {
                added.forEach(ChunkCodec::verifyChecksum);
                chunks.addAll(added);
                if (ChunkCodec.getRowCount(chunks) == remaining.getFirst().rowCount()) {
                    table.addCopy(remaining.removeFirst(), List.copyOf(chunks));
                    chunks.clear();
                } else if (added.isEmpty()) {
                    throw new CarpoolException(
                            ErrorCode.DATA_CORRUPTED,
                            "The peer's chunks do not match its offer: rowCount=%d, expectedRowCount=%d"
                                    .formatted(
                                            ChunkCodec.getRowCount(chunks),
                                            remaining.getFirst().rowCount()));
                }
            }
        }
    }
}
