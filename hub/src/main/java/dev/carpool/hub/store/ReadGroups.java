package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.store.AggregateRevision.Pin;
import dev.carpool.hub.store.AggregateStore.CoverDemand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the groups of aggregates that one query reads, in one window or in several stages, and pins their cells at the
 * query's version. A group's id is a hash, since a collision only releases a pin early. It is thread-safe.
 */
final class ReadGroups {
    /** How long after its previous stage a query's next one joins its group. */
    private static final Duration STAGE_TIMEOUT = Duration.ofSeconds(30);

    private final StoreServices services;
    private final Cache<QueryVersion, List<CoverReads>> coversByQuery;

    private record QueryVersion(long queryId, long version) {}

    ReadGroups(StoreServices services) {
        this.services = services;
        coversByQuery = Caffeine.newBuilder()
                .ticker(services::getNanos)
                .scheduler(Scheduler.systemScheduler())
                .expireAfterAccess(STAGE_TIMEOUT)
                .build();
    }

    /** Returns the recorder of each cover's reads. */
    synchronized List<CoverReads> addCovers(List<CoverDemand> demands, long version) {
        List<CoverReads> added = new ArrayList<>();
        Map<Long, List<CoverReads>> groupsByQueryId = new HashMap<>();
        for (CoverDemand demand : demands) {
            CoverReads reads = new CoverReads(computeAggregateId(demand.cover().slice()), version);
            added.add(reads);
            for (long queryId : demand.cover().queryIds()) {
                groupsByQueryId
                        .computeIfAbsent(
                                queryId,
                                _ -> coversByQuery.get(new QueryVersion(queryId, version), _ -> new ArrayList<>()))
                        .add(reads);
            }
        }
        Map<CoverReads, Set<Integer>> groupIdsByCover = new HashMap<>();
        for (List<CoverReads> group : groupsByQueryId.values()) {
            List<Integer> aggregateIds = group.stream()
                    .map(reads -> reads.aggregateId)
                    .distinct()
                    .sorted()
                    .toList();
            if (aggregateIds.size() > 1) {
                int groupId = aggregateIds.hashCode();
                group.forEach(reads -> groupIdsByCover
                        .computeIfAbsent(reads, _ -> new HashSet<>())
                        .add(groupId));
            }
        }
        groupIdsByCover.forEach(CoverReads::addGroups);
        return added;
    }

    /** Cells without the date as a key are another aggregate on other dates. */
    private int computeAggregateId(Slice slice) {
        boolean hasDateKey = slice.definition()
                .source()
                .findDateColumn(services.catalog())
                .filter(slice.definition().keys()::contains)
                .isPresent();
        return List.of(slice.definition(), hasDateKey ? IntRanges.ALL : slice.dates())
                .hashCode();
    }

    /** The retained cells that were read for one cover at one version. It is thread-safe. */
    static final class CoverReads {
        private final int aggregateId;
        private final long version;

        @GuardedBy("this")
        private final Map<Read, IntRanges> datesByRead = new HashMap<>();

        @GuardedBy("this")
        private final Set<Integer> groupIds = new HashSet<>();

        private record Read(SiteAggregates aggregates, AggregateRevision revision) {}

        private CoverReads(int aggregateId, long version) {
            this.aggregateId = aggregateId;
            this.version = version;
        }

        /** Records revisions that hold for the version on some dates. Several partitions form a group by themselves. */
        synchronized void addRevisions(SiteAggregates aggregates, List<AggregateRevision> revisions, IntRanges dates) {
            for (AggregateRevision revision : revisions) {
                Read read = new Read(aggregates, revision);
                IntRanges validDates = revision.getVersion() == version && revision.description.pin() == null
                        ? revision.description.dates()
                        : revision.description.dates().intersect(dates);
                IntRanges knownDates = datesByRead.getOrDefault(read, IntRanges.EMPTY);
                if (!knownDates.containsAll(validDates)) {
                    datesByRead.put(read, knownDates.union(validDates));
                    pinRead(read, knownDates.union(validDates), groupIds);
                }
                if (revisions.size() > 1) {
                    List<IntRanges> partitionDates = revisions.stream()
                            .map(other -> other.description.dates())
                            .toList();
                    pinRead(read, validDates, Set.of(partitionDates.hashCode()));
                }
            }
        }

        private synchronized void addGroups(Set<Integer> addedIds) {
            groupIds.addAll(addedIds);
            datesByRead.forEach((read, dates) -> pinRead(read, dates, addedIds));
        }

        private void pinRead(Read read, IntRanges dates, Set<Integer> ids) {
            if (!ids.isEmpty()) {
                read.aggregates().pinRevision(read.revision().withPin(version, new Pin(dates, Set.copyOf(ids))));
            }
        }
    }
}
