package dev.carpool.engine.aggregate;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.scan.CachedBlock;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.GatheredBlock;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table at the snapshots of some sites, and the selections of its rows that maintenance needs. All aggregates that move
 * to these snapshots share the selections. It is thread-safe.
 */
public final class ShardRows {
    private static final AtomicLong NEXT_ID = new AtomicLong();

    /** With more keys that are not cached, one pass over the blocks for all keys is cheaper than one for each. */
    private static final int MAX_SEPARATE_KEY_COUNT = 4;

    /** With more keys, each aggregate would pay more for their many small blocks than sharing them saves. */
    private static final int MAX_DIVIDED_KEY_COUNT = 128;

    private static final int SHARE_SAMPLE_BLOCK_COUNT = 4;

    /** A date is full if it has this share of the rows of the largest date of its block. */
    private static final double FULL_DATE_SHARE = 0.75;

    final TableSchema table;
    final List<SiteSnapshot> sites;
    final List<SiteVersion> versions;
    final IntRanges siteIds;

    private final long id = NEXT_ID.incrementAndGet();
    private final ComputeCaches caches;
    private final ColumnAggregator aggregator;
    private final Map<Object, Object> selectionLocks = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private @Nullable List<StoredBlock> blocks;

    private volatile @Nullable RowCounts rowCounts;

    /** Identifies the rows of a site. */
    public record SiteVersion(int siteId, long incarnation, long version) {
        public static SiteVersion of(SiteSnapshot site) {
            return new SiteVersion(site.siteId(), site.incarnation(), site.version());
        }
    }

    /** A block of a segment, or of the changes that the segments lack. */
    private record StoredBlock(CachedBlock block, List<Column> columns, boolean isChanges) {}

    /** Identifies the rows of some keys in some blocks of segments, at any version. */
    private record KeyRowsId(List<ChangedKeys> keys, IntRanges dates, BlockIds blocks) {}

    /** A list whose hash is computed once. */
    private record BlockIds(int hash, List<Object> ids) {
        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** A search of the pending changes. */
    private record ChangeSearch(List<ChangedKeys> keys, IntRanges dates) {}

    private record RowCounts(IntRanges dates, Map<Integer, Long> countsByDate) {}

    private record SelectionKey(long rowsId, Object selection) {}

    public ShardRows(ComputeCaches caches, ColumnAggregator aggregator, TableSchema table, List<SiteSnapshot> sites) {
        this.aggregator = aggregator;
        this.caches = caches;
        this.table = table;
        this.sites = sites;
        versions = sites.stream().map(SiteVersion::of).toList();
        siteIds = IntRanges.from(sites.stream().mapToInt(SiteSnapshot::siteId));
    }

    public List<SiteSnapshot> getSites() {
        return sites;
    }

    public List<SiteVersion> getVersions() {
        return versions;
    }

    public IntRanges getSiteIds() {
        return siteIds;
    }

    /** Returns a site's rows on some dates. Unlike a query's read, it does not protect them from eviction. */
    public SiteRows readRows(SiteSnapshot site, IntRanges readDates) {
        TableReplica replica = site.getTable(table.name());
        return new SiteRows(
                replica.getSegments().stream().map(ColumnSegment::getRows).toList(),
                replica.findChanges(table, site.version()).orElse(null),
                readDates);
    }

    /** Returns the dates on which every site has some columns. */
    public IntRanges getReadableDates(Set<String> columnNames) {
        return sites.stream()
                .map(site -> site.getTable(table.name()).getReadableDates(columnNames, site.version()))
                .reduce(IntRanges.ALL, IntRanges::intersect);
    }

    /** Returns a finite superset of the dates that have rows. */
    public IntRanges getDates() {
        return getRowCounts().dates();
    }

    /** Estimates the rows on a date. */
    public long countRows(int date) {
        return getRowCounts().countsByDate().getOrDefault(date, 0L);
    }

    /** Returns an estimator that samples the latest full dates with some columns. */
    public GroupEstimator createEstimator(Set<String> columnNames) {
        List<StoredBlock> candidates = getBlocks().stream()
                .filter(stored ->
                        stored.columns().stream().map(Column::name).toList().containsAll(columnNames))
                .toList();
        int maxRowCount = candidates.stream()
                .mapToInt(stored -> stored.block().getRowCount())
                .max()
                .orElseThrow(() -> new UnsupportedAggregationException("No block has columnNames=" + columnNames));
        StoredBlock chosen = candidates.stream()
                .filter(stored -> stored.block().getRowCount() > maxRowCount / 4)
                .max(Comparator.comparingInt((StoredBlock stored) ->
                                stored.isChanges() ? 0 : stored.columns().size())
                        .thenComparingInt(stored -> stored.block().getDateRuns().getDate(0)))
                .orElseThrow();
        int endDate = findLastFullDate(chosen.block().getDateRuns()) + 1;
        return new GroupEstimator(
                chosen.columns(),
                grain -> sampleRows(
                        candidates.stream()
                                .filter(stored -> stored.equals(chosen)
                                        || (!stored.isChanges()
                                                && stored.columns().containsAll(chosen.columns())
                                                && (!grain.hasSiteKey()
                                                        || stored.block().getSiteId()
                                                                == chosen.block()
                                                                        .getSiteId())))
                                .toList(),
                        IntRanges.range(
                                (int) Math.max(Integer.MIN_VALUE, (long) endDate - grain.periodLength()), endDate)));
    }

    /** Returns whether the logs have every change of some columns between other versions of the same sites and these. */
    boolean hasChangesFrom(List<SiteVersion> otherVersions, Set<String> columnNames) {
        return IntStream.range(0, sites.size()).allMatch(index -> {
            SiteSnapshot site = sites.get(index);
            SiteVersion other = otherVersions.get(index);
            return other.equals(versions.get(index))
                    || (other.incarnation() == site.incarnation()
                            && site.isExactAt(other.version())
                            && site.isExactAt(site.version())
                            && site.getTable(table.name()).getLog().getStartVersion(columnNames)
                                    <= Math.min(other.version(), site.version()));
        });
    }

    /**
     * Returns the net signed rows that lead from other versions, for which {@link #hasChangesFrom} holds, to these.
     *
     * @throws UnsupportedAggregationException if they are too many to gather
     */
    public GatheredBlock getChanges(List<SiteVersion> fromVersions) {
        return getSelection(fromVersions, () -> {
            List<GatheredBlock.Part> parts = new ArrayList<>();
            long rowCount = 0;
            for (int index = 0; index < sites.size(); index++) {
                SiteSnapshot site = sites.get(index);
                long fromVersion = fromVersions.get(index).version();
                TableReplica replica = site.getTable(table.name());
                if (fromVersion != site.version() && Math.min(fromVersion, site.version()) < replica.getLastVersion()) {
                    Segment changes = replica.computeNetRows(table, fromVersion, site.version());
                    rowCount += changes.getRowCount();
                    caches.verifyGatheredRows(rowCount);
                    listBlocks(site.siteId(), changes, true)
                            .forEach(stored -> parts.add(new GatheredBlock.Part(
                                    stored.block(),
                                    IntStream.range(0, stored.block().getRowCount())
                                            .toArray(),
                                    1,
                                    stored.columns())));
                }
            }
            return new GatheredBlock(parts);
        });
    }

    /**
     * Returns signed rows whose sum is the rows, on some dates, that have one of some changed keys.
     *
     * @param isForAggregates tells that other aggregates are about to need the same rows
     */
    GatheredBlock selectKeys(List<ChangedKeys> keys, IntRanges selectedDates, boolean isForAggregates) {
        return getSelection(
                List.of(keys, selectedDates),
                () -> new GatheredBlock(selectKeyParts(keys, selectedDates, isForAggregates).stream()
                        .map(rows -> GatheredBlock.Part.of(rows, 1))
                        .toList()));
    }

    /** Returns the rows of {@link #selectKeys} in several blocks, of which the large ones are cached across versions. */
    List<GatheredBlock> selectKeyParts(List<ChangedKeys> keys, IntRanges selectedDates, boolean isForAggregates) {
        BlockIds blockIds = getBlockIds(selectedDates);
        List<KeyRowsId> ids = listKeyRowsIds(keys.getFirst(), selectedDates, blockIds);
        KeyRowsId allKeys = new KeyRowsId(keys, selectedDates, blockIds);
        Cache<Object, Sized> searches = isForAggregates ? caches.getMaintenanceRows() : caches.getTemporary();
        List<GatheredBlock> found = new ArrayList<>(List.of(getSelection(
                new ChangeSearch(keys, selectedDates), () -> findKeys(keys, selectedDates, StoredBlock::isChanges))));
        boolean canDivide =
                isForAggregates && keys.getFirst().column().type().isInteger() && ids.size() <= MAX_DIVIDED_KEY_COUNT;
        // A row may have changed keys in two columns.
        if (keys.size() > 1 || (!canDivide && listUncached(ids).size() > MAX_SEPARATE_KEY_COUNT)) {
            found.add(getOrSelect(searches, allKeys, () -> findSegmentRows(allKeys)));
            return found;
        }
        Map<KeyRowsId, GatheredBlock> divided =
                canDivide ? callExclusively(selectedDates, () -> cacheRowsOfEachKey(listUncached(ids))) : Map.of();
        for (KeyRowsId key : ids) {
            Supplier<GatheredBlock> search =
                    () -> Objects.requireNonNullElseGet(divided.get(key), () -> findSegmentRows(key));
            found.add(getOrSelect(caches.getKeyRows(), key, () -> shareWithMaintenance(key, isForAggregates, search)));
        }
        return found;
    }

    /** Only aggregates add rows or renew them, so that the many results cannot displace the decoded columns. */
    private GatheredBlock shareWithMaintenance(KeyRowsId key, boolean isForAggregates, Supplier<GatheredBlock> search) {
        Cache<Object, Sized> cache = caches.getMaintenanceRows();
        if (isForAggregates) {
            return ComputeCaches.getOrCompute(cache, key, GatheredBlock.class, search);
        }
        return cache.policy().getIfPresentQuietly(key) instanceof GatheredBlock rows ? rows : search.get();
    }

    /**
     * Searches once for many keys of integers, which differ only in their values. Aggregates differ in their lookups and
     * versions, so they share single keys more often than sets of keys.
     */
    private Map<KeyRowsId, GatheredBlock> cacheRowsOfEachKey(List<KeyRowsId> ids) {
        if (ids.size() <= MAX_SEPARATE_KEY_COUNT) {
            return Map.of();
        }
        Column column = ids.getFirst().keys().getFirst().column();
        Map<String, KeyRowsId> idsByValue = new HashMap<>();
        ids.forEach(key -> key.keys().getFirst().values().forEach(value -> idsByValue.put(value, key)));
        Map<Long, List<GatheredBlock.Part>> partsByValue = new HashMap<>();
        for (GatheredBlock.Part part : findKeyParts(
                List.of(new ChangedKeys(column, idsByValue.keySet())),
                ids.getFirst().dates(),
                stored -> !stored.isChanges())) {
            part.divideByValue(column.name())
                    .forEach((value, rows) -> partsByValue
                            .computeIfAbsent(value, _ -> new ArrayList<>())
                            .add(rows));
        }
        Map<KeyRowsId, GatheredBlock> rowsById = new HashMap<>();
        idsByValue.forEach((value, key) -> rowsById.put(
                key,
                ComputeCaches.getOrCompute(
                        caches.getMaintenanceRows(),
                        key,
                        GatheredBlock.class,
                        () -> new GatheredBlock(partsByValue.getOrDefault(Long.parseLong(value), List.of())))));
        return rowsById;
    }

    /** Estimates the share of the rows that have one of some keys, from a few blocks. */
    double estimateShare(ChangedKeys keys) {
        return keys.values().stream()
                .mapToDouble(value -> caches.getKeyShares()
                        .get(List.of(table.name(), keys.column(), value), _ -> sampleShare(keys.column(), value)))
                .sum();
    }

    private double sampleShare(Column column, String value) {
        List<StoredBlock> candidates = getBlocks().stream()
                .filter(stored -> !stored.isChanges() && stored.columns().contains(column))
                .toList();
        ValueSet values = new ChangedKeys(column, Set.of(value)).toValueSet();
        long foundCount = 0;
        long rowCount = 0;
        for (int index = candidates.size() - 1; index >= 0; index -= 1 + candidates.size() / SHARE_SAMPLE_BLOCK_COUNT) {
            foundCount += candidates.get(index).block().findRows(column.name(), values).length;
            rowCount += candidates.get(index).block().getRowCount();
        }
        return (double) foundCount / (double) Math.max(1, rowCount);
    }

    /** Returns whether {@link #selectKeys} would search no segment. */
    boolean hasSelectedKeys(List<ChangedKeys> keys, IntRanges selectedDates) {
        return keys.size() == 1
                && listUncached(listKeyRowsIds(keys.getFirst(), selectedDates, getBlockIds(selectedDates)))
                        .isEmpty();
    }

    /** Returns the rows of some sites among a result of another object. */
    GatheredBlock selectOwnSites(GatheredBlock rows) {
        return rows.hasOnlySites(siteIds) ? rows : getSelection(rows, () -> rows.selectSites(siteIds));
    }

    /**
     * Returns signed rows whose sum is the rows, on some dates, that share their site and their value of a column of
     * integers with one of some rows.
     *
     * @param rows a result of this object
     */
    GatheredBlock selectClusters(GatheredBlock rows, Column cluster, IntRanges selectedDates) {
        return getSelection(List.of(rows, cluster, selectedDates), () -> {
            Map<Integer, ValueSet> values = rows.selectDates(selectedDates).collectValuesBySite(cluster.name());
            return new GatheredBlock(selectRows(selectedDates, stored -> {
                ValueSet siteValues = values.get(stored.block().getSiteId());
                return (siteValues == null || !stored.columns().contains(cluster))
                        ? new int[0]
                        : stored.block().findRows(cluster.name(), siteValues);
            }));
        });
    }

    /** The current date has only its first hours, whose few rows say little about the groups of a whole day. */
    private static int findLastFullDate(DateRuns runs) {
        IntUnaryOperator countRows = run -> runs.getStart(run + 1) - runs.getStart(run);
        int maxRowCount =
                IntStream.range(0, runs.getRunCount()).map(countRows).max().orElseThrow();
        return runs.getDate(IntStream.range(0, runs.getRunCount())
                .filter(run -> countRows.applyAsInt(run) >= FULL_DATE_SHARE * maxRowCount)
                .max()
                .orElseThrow());
    }

    /** Returns evenly spaced rows on some dates. */
    private static GatheredBlock sampleRows(List<StoredBlock> blocks, IntRanges dates) {
        long rowCount = blocks.stream()
                .mapToLong(stored -> stored.block().getDateRuns().countRows(dates))
                .sum();
        long step = Math.max(1, Math.ceilDiv(rowCount, GroupEstimator.SAMPLE_ROWS));
        List<GatheredBlock.Part> parts = new ArrayList<>();
        long position = 0;
        for (StoredBlock stored : blocks) {
            DateRuns runs = stored.block().getDateRuns();
            IntStream.Builder rows = IntStream.builder();
            for (int run = 0; run < runs.getRunCount(); run++) {
                if (runs.isSelected(run, dates)) {
                    int runRowCount = runs.getStart(run + 1) - runs.getStart(run);
                    for (; position < runRowCount; position += step) {
                        rows.add(runs.getStart(run) + (int) position);
                    }
                    position -= runRowCount;
                }
            }
            parts.add(new GatheredBlock.Part(stored.block(), rows.build().toArray(), 1, stored.columns()));
        }
        return new GatheredBlock(parts);
    }

    private GatheredBlock findKeys(List<ChangedKeys> keys, IntRanges selectedDates, Predicate<StoredBlock> filter) {
        return new GatheredBlock(findKeyParts(keys, selectedDates, filter));
    }

    private List<GatheredBlock.Part> findKeyParts(
            List<ChangedKeys> keys, IntRanges selectedDates, Predicate<StoredBlock> filter) {
        Map<Column, ValueSet> values =
                keys.stream().collect(Collectors.toMap(ChangedKeys::column, ChangedKeys::toValueSet));
        BlockLayout layout = aggregator.createLayout(List.copyOf(values.keySet()), null, column -> column);
        return selectRows(
                selectedDates,
                stored -> values.entrySet().stream()
                        .filter(entry -> filter.test(stored) && stored.columns().contains(entry.getKey()))
                        .map(entry -> stored.block()
                                .findRows(layout.getForm(entry.getKey().name()), entry.getValue()))
                        .reduce((first, second) -> IntStream.concat(Arrays.stream(first), Arrays.stream(second))
                                .sorted()
                                .distinct()
                                .toArray())
                        .orElse(new int[0]));
    }

    private GatheredBlock findSegmentRows(KeyRowsId rowsId) {
        return findKeys(rowsId.keys(), rowsId.dates(), stored -> !stored.isChanges());
    }

    private static List<KeyRowsId> listKeyRowsIds(ChangedKeys keys, IntRanges selectedDates, BlockIds blockIds) {
        return keys.values().stream()
                .map(value ->
                        new KeyRowsId(List.of(new ChangedKeys(keys.column(), Set.of(value))), selectedDates, blockIds))
                .toList();
    }

    private List<KeyRowsId> listUncached(List<KeyRowsId> ids) {
        return ids.stream()
                .filter(key -> !caches.getKeyRows().asMap().containsKey(key)
                        && !caches.getMaintenanceRows().asMap().containsKey(key))
                .toList();
    }

    private BlockIds getBlockIds(IntRanges selectedDates) {
        List<Object> ids = getBlocks().stream()
                .filter(stored -> !stored.isChanges()
                        && stored.block().getDateRuns().getSpan().intersects(selectedDates))
                .<Object>map(stored ->
                        List.of(stored.block().getSiteId(), stored.block().getId()))
                .toList();
        return new BlockIds(ids.hashCode(), ids);
    }

    private List<GatheredBlock.Part> selectRows(IntRanges selectedDates, Function<StoredBlock, int[]> finder) {
        List<GatheredBlock.Part> parts = new ArrayList<>();
        long rowCount = 0;
        for (StoredBlock stored : getBlocks()) {
            DateRuns runs = stored.block().getDateRuns();
            if (runs.getSpan().intersects(selectedDates)) {
                parts.add(new GatheredBlock.Part(
                        stored.block(), retainDates(finder.apply(stored), runs, selectedDates), 1, stored.columns()));
                rowCount += parts.getLast().rows().length;
                caches.verifyGatheredRows(rowCount);
            }
        }
        return parts;
    }

    private static int[] retainDates(int[] rows, DateRuns runs, IntRanges selectedDates) {
        int count = 0;
        int run = 0;
        for (int row : rows) {
            while (row >= runs.getStart(run + 1)) {
                run++;
            }
            rows[count] = row;
            count += runs.isSelected(run, selectedDates) ? 1 : 0;
        }
        return Arrays.copyOf(rows, count);
    }

    private GatheredBlock getSelection(Object selection, Supplier<GatheredBlock> computation) {
        return getOrSelect(caches.getTemporary(), new SelectionKey(id, selection), computation);
    }

    /** A thread waits only for another that computes the same selection. */
    private GatheredBlock getOrSelect(Cache<Object, Sized> cache, Object key, Supplier<GatheredBlock> computation) {
        return callExclusively(key, () -> ComputeCaches.getOrCompute(cache, key, GatheredBlock.class, computation));
    }

    private <T> T callExclusively(Object key, Supplier<T> work) {
        Object lock = selectionLocks.computeIfAbsent(key, _ -> new Object());
        try {
            synchronized (lock) {
                return work.get();
            }
        } finally {
            selectionLocks.remove(key, lock);
        }
    }

    private RowCounts getRowCounts() {
        RowCounts counts = rowCounts;
        if (counts == null) {
            Map<Integer, Long> countsByDate = new HashMap<>();
            for (StoredBlock stored : getBlocks()) {
                DateRuns runs = stored.block().getDateRuns();
                for (int run = 0; run < runs.getRunCount(); run++) {
                    countsByDate.merge(
                            runs.getDate(run), (long) runs.getStart(run + 1) - runs.getStart(run), Long::sum);
                }
            }
            counts = new RowCounts(IntRanges.from(countsByDate.keySet().stream().mapToInt(date -> date)), countsByDate);
            rowCounts = counts;
        }
        return counts;
    }

    private synchronized List<StoredBlock> getBlocks() {
        if (blocks == null) {
            List<StoredBlock> found = new ArrayList<>();
            for (SiteSnapshot site : sites) {
                SiteRows rows = readRows(site, IntRanges.ALL);
                rows.segments().forEach(segment -> found.addAll(listBlocks(site.siteId(), segment, false)));
                if (rows.changes() != null) {
                    found.addAll(listBlocks(site.siteId(), rows.changes(), true));
                }
            }
            blocks = found;
        }
        return blocks;
    }

    private List<StoredBlock> listBlocks(int siteId, Segment segment, boolean isTemporary) {
        return CachedBlock.listBlocks(caches, siteId, segment, IntRanges.ALL, isTemporary).stream()
                .map(block -> new StoredBlock(block, segment.getColumns(), isTemporary))
                .toList();
    }
}
