package dev.carpool.core.config;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Moves single sites from the primary with the most rows to those with the fewest, since a chain-wide query waits for the
 * former. A move makes both shards build their aggregates again, so a small gain moves nothing.
 */
public final class ShardBalancer {
    /** The least reduction of the largest primary's rows, as a ratio and as a count. */
    private static final double MIN_GAIN_RATIO = 1.1;

    private static final long MIN_GAIN_ROW_COUNT = 10_000_000;

    /** No site leaves a primary that is within this ratio of the mean. */
    private static final double TOLERATED_RATIO = 1.03;

    private final Map<Integer, Long> rowCountsBySite;
    private final Map<Integer, String> regionsBySite;
    private final List<Shard> shards;
    private final Map<String, Long> rowCountsByHub = new TreeMap<>();

    /** {@code peakRowCount} is the greater of the two primaries' rows after the move. */
    private record Move(int siteId, int fromIndex, int toIndex, long peakRowCount) {}

    private ShardBalancer(Topology topology, Map<Integer, Long> rowCountsBySite) {
        this.rowCountsBySite = rowCountsBySite;
        regionsBySite = topology.sites().stream().collect(Collectors.toMap(SiteLink::siteId, SiteLink::region));
        shards = new ArrayList<>(topology.shards());
        long meanRowCount = (long) rowCountsBySite.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElse(0);
        for (Shard shard : shards) {
            if (shard.id() != Shard.REFERENCE_ID) {
                addRows(
                        shard,
                        shard.sites().stream()
                                .mapToLong(siteId -> rowCountsBySite.getOrDefault(siteId, meanRowCount))
                                .sum());
            }
        }
    }

    /**
     * Returns {@code topology} with balanced shards, or unchanged if that gains too little.
     *
     * @param rowCountsBySite a site without an entry counts as an average one, and stays in its shard
     */
    public static Topology balanceShards(Topology topology, Map<Integer, Long> rowCountsBySite) {
        ShardBalancer balancer = new ShardBalancer(topology, rowCountsBySite);
        if (balancer.rowCountsByHub.isEmpty()) {
            return topology;
        }
        long initialPeak = Collections.max(balancer.rowCountsByHub.values());
        for (Optional<Move> move = balancer.findMove(); move.isPresent(); move = balancer.findMove()) {
            balancer.applyMove(move.get());
        }
        long peak = Collections.max(balancer.rowCountsByHub.values());
        if ((double) initialPeak < MIN_GAIN_RATIO * (double) peak || initialPeak - peak < MIN_GAIN_ROW_COUNT) {
            return topology;
        }
        return topology.withShards(balancer.shards.stream()
                .map(shard -> topology.shards().contains(shard)
                        ? shard
                        : new Shard(shard.id(), shard.epoch() + 1, shard.sites(), shard.replicas()))
                .toList());
    }

    /** Returns the move that relieves the largest primary most. A site moves only to a shard that has a site of its region. */
    private Optional<Move> findMove() {
        Map.Entry<String, Long> largest = Collections.max(rowCountsByHub.entrySet(), Map.Entry.comparingByValue());
        double meanRowCount = rowCountsByHub.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElseThrow();
        if ((double) largest.getValue() <= TOLERATED_RATIO * meanRowCount) {
            return Optional.empty();
        }
        List<Move> moves = new ArrayList<>();
        for (int fromIndex = 0; fromIndex < shards.size(); fromIndex++) {
            Shard from = shards.get(fromIndex);
            if (from.hasPrimary(largest.getKey()) && from.sites().getSize() > 1) {
                for (int toIndex = 0; toIndex < shards.size(); toIndex++) {
                    moves.addAll(listMoves(fromIndex, toIndex));
                }
            }
        }
        return moves.stream()
                .filter(move -> move.peakRowCount() < largest.getValue())
                .min(Comparator.comparingLong(Move::peakRowCount)
                        .thenComparingLong(move -> getPrimaryRows(shards.get(move.toIndex()))));
    }

    private List<Move> listMoves(int fromIndex, int toIndex) {
        Shard from = shards.get(fromIndex);
        Shard to = shards.get(toIndex);
        if (to.id() == Shard.REFERENCE_ID || to.sites().getSize() >= ShardPlanner.MAX_SITE_COUNT) {
            return List.of();
        }
        Set<String> regions = to.sites().stream().mapToObj(this::getRegion).collect(Collectors.toSet());
        return from.sites().stream()
                .filter(siteId -> regions.contains(getRegion(siteId)))
                .mapToObj(siteId -> {
                    long rowCount = rowCountsBySite.getOrDefault(siteId, 0L);
                    return new Move(
                            siteId,
                            fromIndex,
                            toIndex,
                            Math.max(getPrimaryRows(from) - rowCount, getPrimaryRows(to) + rowCount));
                })
                .toList();
    }

    private void applyMove(Move move) {
        Shard from = shards.get(move.fromIndex());
        Shard to = shards.get(move.toIndex());
        IntRanges site = IntRanges.of(move.siteId());
        shards.set(move.fromIndex(), from.withSites(from.sites().subtract(site)));
        shards.set(move.toIndex(), to.withSites(to.sites().union(site)));
        long rowCount = rowCountsBySite.getOrDefault(move.siteId(), 0L);
        addRows(from, -rowCount);
        addRows(to, rowCount);
    }

    private void addRows(Shard shard, long rowCount) {
        rowCountsByHub.merge(shard.replicas().getFirst(), rowCount, Long::sum);
    }

    private long getPrimaryRows(Shard shard) {
        return rowCountsByHub.getOrDefault(shard.replicas().getFirst(), 0L);
    }

    private String getRegion(int siteId) {
        return regionsBySite.getOrDefault(siteId, "");
    }
}
