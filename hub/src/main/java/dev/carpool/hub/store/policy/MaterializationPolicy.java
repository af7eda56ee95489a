package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.policy.ColumnRanking.Step;
import dev.carpool.hub.store.policy.MissHistory.TableTotal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Decides which columns a hub copies from the sites of one shard: the break-even algorithm for the ski-rental problem,
 * with a prediction whose cost is bounded. Its unit is the encoded byte on the shard's links.
 *
 * <p>A <em>miss</em> is an aggregate transfer or a diff. Let A be the bytes of the misses, M those of the copied
 * columns, N those without sharing, and C those of all missed columns on all missed dates. No copy takes A + M
 * beyond 2N. Once A reaches C, that limit allows all of them, since A is at most N. So A + M is also at most 2C.
 */
public final class MaterializationPolicy {
    /** Demand is broad if a site has had this many misses. */
    private static final int MIN_MISS_COUNT = 128;

    /** It must also have had this many reads that needed no fetch of their own. The fragments of one query often share one. */
    private static final int MIN_SHARED_READ_COUNT = 256;

    /** A prediction needs misses at this many versions, so one burst predicts nothing. */
    private static final int MIN_VERSION_COUNT = 3;

    /** Queries overlap if there are this many reads for each aggregate that was fetched. */
    private static final double MIN_READS_PER_FETCH = 1.25;

    /** The limits on A + M, as multiples of N: for broad and overlapping demand, and for any other. */
    private static final double BROAD_LIMIT = 2;

    private static final double NARROW_LIMIT = 1.03;

    /** The limit for columns of a large table that save waits, but no bytes. */
    private static final double WAIT_LIMIT = 0.1;

    /** A table above this size at the mean site is large, and its waits never make all of it due. */
    private static final long MAX_SMALL_TABLE_BYTES = 128 << 20;

    /** Copying starts at this share of C, which leaves a margin for the error of its estimate. */
    private static final double BREAK_EVEN_SHARE = 0.8;

    /** The predicted bytes of future misses for each byte of recent ones. */
    private static final double PREDICTION_FACTOR = 3;

    /** Each gap between copied dates costs bytes, so steps with this share of a sufficient gain join one that starts. */
    private static final double JOINING_SHARE = 0.5;

    /** While the limit holds steps back, a batch has this share of the table's earlier copies, so there are few. */
    private static final double MIN_BATCH_SHARE = 0.1;

    /** A site takes part in a table's copies if its misses cost this share of those of the most missed site. */
    private static final double MIN_SITE_SHARE = 0.125;

    /** Sites with over this many times the median's rows of a table are pooled apart from the others. */
    private static final int MAX_SIZE_RATIO = 8;

    /** A query waits for columns only if they are at most this many times its aggregate. */
    private static final int MAX_FOREGROUND_RATIO = 4;

    /** The same ratio for a table that is being copied whole. */
    private static final int MAX_CONVERGING_RATIO = 8;
    /** Coding a row takes both ends about 3 us. A waiting query accepts this many rows, and values each further one. */
    private static final long FREE_FOREGROUND_ROWS = 1_000_000;

    private static final double WAIT_BYTES_PER_ROW = 0.5;

    private final int segmentRowCount;
    private final LongPredicate hasDiskSpace;

    /** C at the last selection. */
    private volatile long copyBytes;

    /** The tables that are small at all sites, and whose copy has started. So the first burst never waits for them. */
    private volatile Set<String> convergingTables = Set.of();

    /** The missing columns of one table, at the sites that take part. */
    private record TableDemand(List<PolicySite> sites, TableTotal total, ColumnRanking ranking, long missingBytes) {
        long sumCopiedBytes() {
            return sum(
                    sites,
                    account -> account.copiedBytes().getOrDefault(total.range().table(), 0L));
        }

        boolean isLarge() {
            return sumCopiedBytes() + missingBytes > MAX_SMALL_TABLE_BYTES * sites.size();
        }

        /** Returns whether the recent misses have cost more than all that is missing of a table that is not large. */
        boolean isSmall() {
            return !isLarge() && total.cost().getTotalBytes() >= (double) missingBytes;
        }
    }

    /** {@code hasDiskSpace} tests the transferred size of more columns. */
    public MaterializationPolicy(int segmentRowCount, LongPredicate hasDiskSpace) {
        this.segmentRowCount = segmentRowCount;
        this.hasDiskSpace = hasDiskSpace;
    }

    /** Returns whether missing partitions, together with the wait for their rowCount rows, cost at most an aggregate. */
    public static boolean isCheaper(long aggregateBytes, List<ColumnPartition> partitions, long rowCount) {
        return (double) ColumnPartition.sumBytes(partitions) + getWaitBytes(rowCount) <= (double) aggregateBytes;
    }

    /** Returns whether missing partitions, of rowCount rows, are to be transferred in place of an aggregate of a known size. */
    public boolean shouldReplace(
            List<? extends PolicySite> sites, long aggregateBytes, List<ColumnPartition> partitions, long rowCount) {
        if (isCheaper(aggregateBytes, partitions, rowCount)) {
            return true;
        }
        long columnBytes = ColumnPartition.sumBytes(partitions);
        double waitBytes = getWaitBytes(rowCount);
        long missedBytes = sum(sites, LinkAccount::missedBytes) + aggregateBytes;
        long copiedBytes = sumCopiedBytes(sites) + columnBytes;
        if (columnBytes <= MAX_FOREGROUND_RATIO * aggregateBytes && missedBytes >= Math.max(copyBytes, copiedBytes)) {
            return true;
        }
        // The aggregate would count towards N, so these columns pay for themselves under the limit of 2N.
        if (waitBytes == 0 && (double) columnBytes <= BROAD_LIMIT * (double) aggregateBytes && isDemandBroad(sites)) {
            return true;
        }
        // These columns will cross the link anyway, so the aggregate saves only the wait for them.
        return partitions.stream().allMatch(partition -> convergingTables.contains(partition.table()))
                && columnBytes <= MAX_CONVERGING_RATIO * aggregateBytes
                && waitBytes <= (double) aggregateBytes
                && (double) (missedBytes - aggregateBytes + copiedBytes)
                        <= BROAD_LIMIT * (double) (missedBytes + sum(sites, LinkAccount::savedBytes));
    }

    /**
     * Schedules the columns that have become due.
     *
     * @param tablesBySite the missed tables of those sites that can estimate and transfer them now
     */
    public void selectColumns(List<? extends PolicySite> sites, Map<PolicySite, Set<String>> tablesBySite) {
        long missedBytes = sum(sites, LinkAccount::missedBytes);
        long copiedBytes = sumCopiedBytes(sites);
        List<TableDemand> tables = poolMisses(tablesBySite);
        copyBytes = copiedBytes
                + tables.stream().mapToLong(TableDemand::missingBytes).sum();
        boolean isCopyDue = (double) missedBytes >= BREAK_EVEN_SHARE * (double) copyBytes;
        if (!isCopyDue && sites.stream().allMatch(site -> site.getAccount().versionCount() < MIN_VERSION_COUNT)) {
            return;
        }
        boolean isBroad = isDemandBroad(sites);
        convergingTables = isBroad ? findConvergingTables(tables) : Set.of();
        double unsharedBytes = (double) (missedBytes + sum(sites, LinkAccount::savedBytes));
        long spentBytes = missedBytes + copiedBytes;
        long selectedBytes = 0;
        for (TableDemand table : tables) {
            long earlierBytes = selectedBytes;
            DoubleFunction<LongPredicate> fitsLimit =
                    limit -> bytes -> (double) (spentBytes + earlierBytes + bytes) <= limit * unsharedBytes
                            && hasDiskSpace.test(earlierBytes + bytes);
            boolean isSmall = isBroad && table.isSmall();
            List<Step> steps = table.ranking().rankSteps(isSmall);
            List<Step> batch = selectBatch(
                    table,
                    isCopyDue || isSmall ? steps : selectPredictedSteps(steps),
                    fitsLimit.apply(isBroad || isCopyDue ? BROAD_LIMIT : NARROW_LIMIT));
            if (batch.isEmpty() && isBroad && table.isLarge()) {
                batch = selectBatch(
                        table, selectPredictedSteps(table.ranking().rankSteps(true)), fitsLimit.apply(WAIT_LIMIT));
            }
            selectedBytes += batch.stream().mapToLong(Step::byteCount).sum();
            scheduleSteps(table.sites(), batch);
        }
    }

    /** Returns the tables in order of the cost of their misses for each missing byte. */
    private List<TableDemand> poolMisses(Map<PolicySite, Set<String>> tablesBySite) {
        Map<String, Map<PolicySite, TableTotal>> totalsByTable = new TreeMap<>();
        tablesBySite.forEach((site, names) -> names.forEach(table -> totalsByTable
                .computeIfAbsent(table, _ -> new LinkedHashMap<>())
                .put(site, site.getMisses().getTotal(table))));
        List<TableDemand> tables = new ArrayList<>();
        List<Map<PolicySite, TableTotal>> groups = new ArrayList<>();
        totalsByTable.forEach((table, totals) -> groups.addAll(splitBySize(table, totals)));
        for (Map<PolicySite, TableTotal> totals : groups) {
            double maxBytes = totals.values().stream()
                    .mapToDouble(total -> total.cost().getTotalBytes())
                    .max()
                    .orElseThrow();
            totals.values().removeIf(total -> total.cost().getTotalBytes() < MIN_SITE_SHARE * maxBytes);
            TableTotal total = totals.values().stream().reduce(TableTotal::add).orElseThrow();
            List<PolicySite> missedSites = List.copyOf(totals.keySet());
            ColumnRanking ranking = new ColumnRanking(missedSites, total.range(), segmentRowCount);
            tables.add(new TableDemand(missedSites, total, ranking, ranking.sumMissingBytes()));
        }
        tables.sort(Comparator.comparingDouble(
                table -> (double) table.missingBytes() / table.total().cost().getTotalBytes()));
        return tables;
    }

    /** Separates the sites at which a table is far larger than at most others, which would keep those from being copied. */
    private static Collection<Map<PolicySite, TableTotal>> splitBySize(
            String table, Map<PolicySite, TableTotal> totals) {
        ToLongFunction<PolicySite> countRows = site -> site.getHistogram(table).countRows(IntRanges.ALL);
        long[] rowCounts = totals.keySet().stream()
                .mapToLong(countRows)
                .filter(count -> count > 0)
                .sorted()
                .toArray();
        long maxRowCount = rowCounts.length == 0 ? 0 : MAX_SIZE_RATIO * rowCounts[(rowCounts.length - 1) / 2];
        Map<Boolean, Map<PolicySite, TableTotal>> groups = new TreeMap<>();
        totals.forEach((site, total) -> groups.computeIfAbsent(
                        countRows.applyAsLong(site) > maxRowCount, _ -> new LinkedHashMap<>())
                .put(site, total));
        return groups.values();
    }

    private static Set<String> findConvergingTables(List<TableDemand> tables) {
        Map<String, Boolean> isConverging = tables.stream()
                .collect(Collectors.toMap(
                        table -> table.total().range().table(),
                        table -> table.isSmall() && table.sumCopiedBytes() > 0,
                        Boolean::logicalAnd));
        isConverging.values().removeIf(value -> !value);
        return isConverging.keySet();
    }

    private static double getWaitBytes(long rowCount) {
        return WAIT_BYTES_PER_ROW * (double) Math.max(0, rowCount - FREE_FOREGROUND_ROWS);
    }

    private static boolean isDemandBroad(List<? extends PolicySite> sites) {
        return sites.stream()
                        .map(PolicySite::getAccount)
                        .anyMatch(account -> account.missCount() >= MIN_MISS_COUNT
                                && account.readCount() - account.fetchCount() >= MIN_SHARED_READ_COUNT)
                && (double) sum(sites, LinkAccount::readCount)
                        >= MIN_READS_PER_FETCH * (double) sum(sites, LinkAccount::fetchCount);
    }

    private static List<Step> selectPredictedSteps(List<Step> steps) {
        return steps.isEmpty() || PREDICTION_FACTOR * steps.getFirst().getGainPerByte() < 1
                ? List.of()
                : steps.stream()
                        .takeWhile(step -> PREDICTION_FACTOR * step.getGainPerByte() >= JOINING_SHARE)
                        .toList();
    }

    /** Returns the leading steps that fit, unless more would fit later and these are too few for a transfer. */
    private static List<Step> selectBatch(TableDemand table, List<Step> steps, LongPredicate fits) {
        int count = 0;
        long byteCount = 0;
        while (count < steps.size() && fits.test(byteCount + steps.get(count).byteCount())) {
            byteCount += steps.get(count++).byteCount();
        }
        return count == steps.size() || (double) byteCount >= MIN_BATCH_SHARE * (double) table.sumCopiedBytes()
                ? steps.subList(0, count)
                : List.of();
    }

    private static void scheduleSteps(List<PolicySite> sites, List<Step> steps) {
        Map<IntRanges, Step> lastSteps = new HashMap<>();
        steps.forEach(step -> lastSteps.put(step.dates(), step));
        for (int index = 0; index < sites.size() && !steps.isEmpty(); index++) {
            int siteIndex = index;
            sites.get(index)
                    .schedulePartitions(lastSteps.values().stream()
                            .flatMap(step -> step.partitions().get(siteIndex).stream())
                            .distinct()
                            .toList());
        }
    }

    private static long sumCopiedBytes(List<? extends PolicySite> sites) {
        return sum(sites, LinkAccount::sumCopiedBytes)
                + sites.stream().mapToLong(PolicySite::getPendingBytes).sum();
    }

    private static long sum(List<? extends PolicySite> sites, ToLongFunction<LinkAccount> getValue) {
        return sites.stream().map(PolicySite::getAccount).mapToLong(getValue).sum();
    }
}
