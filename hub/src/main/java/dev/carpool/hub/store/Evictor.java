package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.expression.Expression;
import dev.carpool.storage.segment.SegmentStore;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the store within its {@link DiskBudget}, one segment or aggregate at a time, least recently read first. */
final class Evictor {
    private static final Logger LOG = LoggerFactory.getLogger(Evictor.class);

    /** Data that was not read for this long also makes way for new columns. */
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

    /** How long a former replica keeps a site like its own, so that the new replicas can copy it. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofMinutes(10);
    /** The definitions of retained aggregates are on this hub's heap, and on the leader's. */
    static final long MAX_DEFINITION_BYTES = 32 << 20;

    /** Of the definitions that differ only in their bounds on timestamps, this many stay, and those that were just read. */
    private static final int MAX_EDGE_COUNT = 4;

    private static final Duration EDGE_TIMEOUT = Duration.ofMinutes(1);

    private final StoreClock clock;
    private final SiteRegistry sites;
    private final DiskBudget diskBudget;
    private final long startNanos;

    /** Its weak keys compare by identity, which suffices since retained definitions are interned. */
    private final LoadingCache<AggregateDefinition, Long> definitionBytes =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(HeapSize::estimateBytes);

    private final Map<Integer, Long> ownedAtNanos = new HashMap<>();

    private record Candidate(int siteId, long readNanos, long byteCount, Runnable removal) {}

    Evictor(StoreClock clock, SiteRegistry sites, DiskBudget diskBudget) {
        this.clock = clock;
        this.sites = sites;
        this.diskBudget = diskBudget;
        this.startNanos = clock.getNanos();
    }

    /**
     * Evicts first what this hub has neither replicated nor read for {@link #HANDOVER_TIMEOUT}. The data of a replicated
     * site outside connectedSites stays, since that site cannot send it again. Calls must not overlap.
     */
    void evictSegments(IntRanges ownSites, IntRanges connectedSites) {
        sites.getSites().stream()
                .map(site -> site.store().siteId)
                .filter(ownSites::contains)
                .forEach(siteId -> ownedAtNanos.put(siteId, clock.getNanos()));
        IntPredicate isReplicated =
                siteId -> !clock.hasElapsed(ownedAtNanos.getOrDefault(siteId, startNanos), HANDOVER_TIMEOUT);
        Predicate<Candidate> isSurplus = candidate ->
                !isReplicated.test(candidate.siteId()) && clock.hasElapsed(candidate.readNanos(), HANDOVER_TIMEOUT);
        long heldBytes = sites.getSites().stream()
                .mapToLong(site -> site.files().getHeldBytes())
                .sum();
        diskBudget.setHeldBytes(heldBytes);
        long limitBytes = diskBudget.getLimitBytes();
        long idleLimitBytes = Math.round(DiskBudget.TARGET_SHARE * DiskBudget.TARGET_SHARE * (double) limitBytes);
        if (heldBytes <= idleLimitBytes) {
            return;
        }
        List<Candidate> candidates = sites.getSites().stream()
                .map(RetainedSite::store)
                .filter(site -> connectedSites.contains(site.siteId) || !isReplicated.test(site.siteId))
                .flatMap(this::streamCandidates)
                .sorted(Comparator.comparing(isSurplus.negate()::test)
                        .thenComparingLong(candidate -> candidate.readNanos() - startNanos))
                .toList();
        long remainingBytes = heldBytes;
        for (Candidate candidate : candidates) {
            if (remainingBytes
                    > (isSurplus.test(candidate) || clock.hasElapsed(candidate.readNanos(), IDLE_TIMEOUT)
                            ? idleLimitBytes
                            : limitBytes)) {
                candidate.removal().run();
                remainingBytes -= candidate.byteCount();
            }
        }
        if (remainingBytes < heldBytes) {
            Metrics.counter("carpool.store.evicted.bytes").increment((double) (heldBytes - remainingBytes));
            LOG.info("Evicted retained data: bytes={}, limit_bytes={}", heldBytes - remainingBytes, limitBytes);
        }
    }

    /**
     * Removes the aggregates of the least recently read definitions, at all sites, until the others fit the heap. Except
     * at protectedSites, it also removes the superseded edges of moving bounds, which no query reads again.
     */
    void evictDefinitions(IntRanges protectedSites) {
        IdentityHashMap<AggregateDefinition, Long> readNanosByDefinition = new IdentityHashMap<>();
        sites.getSites().stream()
                .flatMap(site -> site.store().getState().aggregates().getUsages().stream())
                .forEach(usage -> readNanosByDefinition.merge(
                        usage.revision().getDefinition(), usage.readNanos() - startNanos, Math::max));
        List<AggregateDefinition> definitions = new ArrayList<>(readNanosByDefinition.keySet());
        definitions.sort(Comparator.comparingLong(definition -> -readNanosByDefinition.getOrDefault(definition, 0L)));
        Set<AggregateDefinition> evicted = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<AggregateDefinition> superseded = Collections.newSetFromMap(new IdentityHashMap<>());
        Map<AggregateDefinition, Integer> edgeCounts = new HashMap<>();
        long byteCount = 0;
        for (AggregateDefinition definition : definitions) {
            List<Expression> otherConjuncts = definition.predicate().stream()
                    .filter(conjunct -> !hasTimestampLiteral(conjunct))
                    .toList();
            if (otherConjuncts.size() < definition.predicate().size()
                    && edgeCounts.merge(definition.withPredicate(otherConjuncts), 1, Integer::sum) > MAX_EDGE_COUNT
                    && clock.hasElapsed(
                            startNanos + readNanosByDefinition.getOrDefault(definition, 0L), EDGE_TIMEOUT)) {
                superseded.add(definition);
            }
            if (byteCount + definitionBytes.get(definition) > MAX_DEFINITION_BYTES) {
                evicted.add(definition);
            } else {
                byteCount += definitionBytes.get(definition);
            }
        }
        if (!evicted.isEmpty() || !superseded.isEmpty()) {
            sites.getSites()
                    .forEach(site -> site.store()
                            .getState()
                            .aggregates()
                            .removeRevisions(revision -> evicted.contains(revision.getDefinition())
                                    || (superseded.contains(revision.getDefinition())
                                            && !protectedSites.contains(site.store().siteId))));
        }
    }

    private static boolean hasTimestampLiteral(Expression conjunct) {
        return conjunct.streamNodes()
                .anyMatch(node ->
                        node instanceof Expression.Literal && node.type().isTimestamp());
    }

    private Stream<Candidate> streamCandidates(SiteStore site) {
        SiteState state = site.getState();
        Stream<Candidate> segments = state.tables().entrySet().stream()
                .flatMap(table -> table.getValue().getSegments().stream()
                        .map(segment -> new Candidate(
                                site.siteId,
                                segment.findReadNanos().orElse(startNanos),
                                segment.getRows().getBytes().byteSize(),
                                () -> site.update(current -> current.updateTable(
                                        table.getKey(),
                                        replica -> replica.removeSegments(
                                                other -> other.getRows().equals(segment.getRows())))))));
        Stream<Candidate> aggregates = state.aggregates().getUsages().stream()
                .map(usage -> new Candidate(
                        site.siteId,
                        usage.readNanos(),
                        SegmentStore.sumBytes(usage.streamSegments()),
                        () -> state.aggregates().removeRevisions(usage.revision()::equals)));
        return Stream.concat(segments, aggregates);
    }
}
