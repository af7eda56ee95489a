package dev.carpool.hub.aggregate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.aggregate.AggregateRevision.Pin;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.store.HeldVersions;
import dev.carpool.hub.store.StoreClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of aggregates that one query reads, in one window or in several stages, and pins their aggregate rows at the
 * query's version. An aggregate of several sites is a group by itself. A group's id is a hash, since a collision only releases a pin early. It is thread-safe.
 */
public final class ReadGroups {
    /** How long after its previous stage a query's next one joins its group. */
    private static final Duration STAGE_TIMEOUT = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final Cache<QueryVersion, Map<Integer, SharedAggregateReads>> sharedAggregatesByQuery;

    private record QueryVersion(long queryId, long version) {}

    private record Group(int id, Set<SharedAggregateReads> members) {}

    public ReadGroups(Catalog catalog, StoreClock clock) {
        this.catalog = catalog;
        sharedAggregatesByQuery = Caffeine.newBuilder()
                .ticker(clock::getNanos)
                .scheduler(Scheduler.systemScheduler())
                .expireAfterAccess(STAGE_TIMEOUT)
                .build();
    }

    /** Returns the recorder of each shared aggregate's reads. A repeated attempt's shared aggregate replaces the earlier one. */
    public synchronized List<SharedAggregateReads> addSharedAggregates(
            List<SharedAggregateDemand> demands, long version, HeldVersions held) {
        List<SharedAggregateReads> added = new ArrayList<>();
        Map<Long, Map<Integer, SharedAggregateReads>> sharedAggregatesByQueryId = new HashMap<>();
        for (SharedAggregateDemand demand : demands) {
            Slice slice = demand.sharedAggregate().slice();
            IntRanges sites = demand.fragments().stream().map(Slice::sites).reduce(IntRanges.EMPTY, IntRanges::union);
            SharedAggregateReads reads = new SharedAggregateReads(
                    Objects.hash(computeAggregateId(slice), sites),
                    version,
                    sites,
                    held.hasVersionFrom(version) ? PinnedRevisions.FALLBACK_GROUP_ID : null);
            added.add(reads);
            int sharedAggregateId = slice.hashCode();
            for (long queryId : demand.sharedAggregate().queryIds()) {
                sharedAggregatesByQueryId
                        .computeIfAbsent(
                                queryId,
                                _ -> sharedAggregatesByQuery.get(
                                        new QueryVersion(queryId, version), _ -> new HashMap<>()))
                        .put(sharedAggregateId, reads);
            }
        }
        for (Map<Integer, SharedAggregateReads> sharedAggregates : sharedAggregatesByQueryId.values()) {
            if (sharedAggregates.size() > 1) {
                Set<SharedAggregateReads> members = Set.copyOf(sharedAggregates.values());
                List<Integer> aggregateIds = members.stream()
                        .map(reads -> reads.aggregateId)
                        .sorted()
                        .toList();
                Group group = new Group(aggregateIds.hashCode(), members);
                members.forEach(reads -> reads.groups.add(group));
            }
        }
        return added;
    }

    /** Aggregate rows without the date as a key are another aggregate on other dates. */
    private int computeAggregateId(Slice slice) {
        boolean hasDateKey = slice.definition()
                .source()
                .findDateColumn(catalog)
                .filter(slice.definition().keys()::contains)
                .isPresent();
        return List.of(slice.definition(), hasDateKey ? IntRanges.ALL : slice.dates())
                .hashCode();
    }

    /** The retained aggregate rows that were read for one shared aggregate at one version. It is thread-safe. */
    public static final class SharedAggregateReads {
        private final int aggregateId;
        private final long version;
        private final IntRanges sites;
        /** The only group of these reads, if they are for an outage. */
        private final @Nullable Integer outageGroupId;

        private final Set<Group> groups = ConcurrentHashMap.newKeySet();

        /** A site that was read from columns has an empty map. Each value is the dates on which the aggregate rows hold. */
        private final Map<Integer, Map<Read, IntRanges>> readsBySite = new ConcurrentHashMap<>();

        private record Read(SiteAggregates aggregates, AggregateRevision revision) {}

        private SharedAggregateReads(int aggregateId, long version, IntRanges sites, @Nullable Integer outageGroupId) {
            this.outageGroupId = outageGroupId;
            this.aggregateId = aggregateId;
            this.version = version;
            this.sites = sites;
        }

        static SharedAggregateReads createForCheckpoint(long version) {
            return new SharedAggregateReads(0, version, IntRanges.EMPTY, PinnedRevisions.CHECKPOINT_GROUP_ID);
        }

        static SharedAggregateReads createWithoutGroup(long version) {
            return new SharedAggregateReads(0, version, IntRanges.EMPTY, null);
        }

        long getVersion() {
            return version;
        }

        /** Records that a site was read without retained aggregate rows. */
        void addSite(int siteId) {
            if (readsBySite.putIfAbsent(siteId, Map.of()) == null) {
                pinCompleteGroups(siteId);
            }
        }

        /**
         * Records revisions that hold for the version on some dates. Several partitions form a group by themselves. The query may
         * fail at another site, so a read of an offline site or for an outage releases no group's earlier pin.
         */
        void addRevisions(
                int siteId,
                boolean isConnected,
                SiteAggregates aggregates,
                List<AggregateRevision> revisions,
                IntRanges dates) {
            Map<Read, IntRanges> added = new HashMap<>();
            for (AggregateRevision revision : revisions) {
                boolean isWhole = revision.getVersion() == version && revision.description.pin() == null;
                added.put(
                        new Read(aggregates, revision), revision.getDates().intersect(isWhole ? IntRanges.ALL : dates));
            }
            if (outageGroupId != null || !isConnected) {
                int groupId = Objects.requireNonNullElse(outageGroupId, PinnedRevisions.FALLBACK_GROUP_ID);
                pinReads(added, Set.of(groupId), groupId == PinnedRevisions.CHECKPOINT_GROUP_ID);
                return;
            }
            if (sites.getSize() > 1) {
                // Most reads get here, and storing each pin would write a description for each site and version.
                pinReads(added, Set.of(aggregateId), true);
            }
            if (revisions.size() > 1) {
                List<IntRanges> partitionDates =
                        revisions.stream().map(revision -> revision.getDates()).toList();
                pinReads(added, Set.of(Objects.hash(partitionDates, sites)), false);
            }
            Map<Read, IntRanges> before = readsBySite.get(siteId);
            Map<Read, IntRanges> after = readsBySite.merge(siteId, added, (known, _) -> {
                Map<Read, IntRanges> merged = new HashMap<>(known);
                added.forEach((read, validDates) -> merged.merge(read, validDates, IntRanges::union));
                return merged;
            });
            if (!after.equals(before)) {
                pinCompleteGroups(siteId);
            }
        }

        /** A pin releases the group's earlier one, so an attempt that has read only some members must not set any. */
        private void pinCompleteGroups(int siteId) {
            Map<SharedAggregateReads, Set<Integer>> groupIdsByMember = new HashMap<>();
            for (Group group : groups) {
                if (group.members().stream()
                        .allMatch(member -> !member.sites.contains(siteId) || member.readsBySite.containsKey(siteId))) {
                    group.members()
                            .forEach(member -> groupIdsByMember
                                    .computeIfAbsent(member, _ -> new HashSet<>())
                                    .add(group.id()));
                }
            }
            groupIdsByMember.forEach(
                    (member, ids) -> member.pinReads(member.readsBySite.getOrDefault(siteId, Map.of()), ids, false));
        }

        private void pinReads(Map<Read, IntRanges> reads, Set<Integer> groupIds, boolean isTransient) {
            reads.forEach((read, dates) -> read.aggregates()
                    .pinRevision(read.revision().withPin(version, new Pin(dates, Set.copyOf(groupIds))), isTransient));
        }
    }
}
