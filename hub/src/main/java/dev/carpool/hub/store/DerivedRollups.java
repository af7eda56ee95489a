package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.store.StoredAggregate.Pin;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coarser aggregates that a hub derives from one cover to save CPU. Each mirrors the cover's base segments under
 * the same ids. Recent changes stay in the cover's patches, which {@link FragmentReader} adds, so a derived table
 * needs no maintenance. It serves only the version of the reference columns that it was built from, and
 * {@link ReferenceCorrections} bridges to later ones.
 */
final class DerivedRollups {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedRollups.class);
    private static final int SAMPLE_ROWS = 150_000;
    private static final int MAX_TABLES = 24;
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(30).toNanos();

    private final StoreContext store;
    private final StoredAggregate cover;
    private final RollupAdvisor advisor;
    private final List<DerivedTable> tables = new ArrayList<>();
    private CompletableFuture<?> builds = CompletableFuture.completedFuture(true);

    /** The snapshot of the latest scan that had one since the builds started. */
    private volatile @Nullable ReferenceSnapshot buildReferences;

    /** Its owner's lock guards the mutable fields. */
    private static final class DerivedTable {
        private final CellTable cells;

        /** The last change of each looked-up table and column, in the snapshot that the table was built from. */
        private final Map<Map.Entry<String, String>, Long> changeVersions;

        private final Map<Long, Segment> segments = new HashMap<>();
        private int readerCount;

        private long usedNanos = System.nanoTime();

        DerivedTable(CellTable cells, Map<Map.Entry<String, String>, Long> changeVersions) {
            this.cells = cells;
            this.changeVersions = changeVersions;
        }

        long getReferenceVersion() {
            return changeVersions.values().stream()
                    .mapToLong(version -> version)
                    .max()
                    .orElse(0);
        }

        /** Keys that a fragment does not look up only split its cells, so their version does not matter. */
        boolean agreesWith(Map<Map.Entry<String, String>, Long> readVersions) {
            return readVersions.entrySet().stream()
                    .allMatch(read -> changeVersions
                            .getOrDefault(read.getKey(), read.getValue())
                            .equals(read.getValue()));
        }
    }

    private record Ancestor(DerivedTable table, Rollup rollup, List<Segment> segments, long rowCount) {}

    DerivedRollups(StoreContext store, StoredAggregate cover) {
        this.store = store;
        this.cover = cover;
        this.advisor = new RollupAdvisor(cover.definition, cover.inputs);
    }

    /** Estimates the rows of the smallest ancestor. */
    long estimateRows(FragmentScan scan) {
        return findSmallestAncestor(scan).map(Ancestor::rowCount).orElseGet(scan::estimateRows);
    }

    /** Returns a fragment's cells from its smallest ancestor. It runs on a worker thread. */
    List<byte[]> scan(FragmentScan scan) {
        Ancestor ancestor;
        synchronized (this) {
            ancestor = findSmallestAncestor(scan).orElse(null);
            if (ancestor != null) {
                ancestor.table().readerCount++;
            }
        }
        Metrics.counter("carpool.store.scanned.cells", "source", ancestor == null ? "cover" : "derived")
                .increment((double) (ancestor == null ? scan.estimateRows() : ancestor.rowCount()));
        if (ancestor == null) {
            return scan.computeChunks(store);
        }
        try {
            CellTable cells = ancestor.table().cells;
            return new PreparedRollup(store, ancestor.rollup(), cells.layout, scan.references())
                    .computeChunks(cells.selectRows(ancestor.segments(), scan.dates()));
        } finally {
            release(ancestor.table());
        }
    }

    synchronized List<CellTable> getTables() {
        return tables.stream().map(table -> table.cells).toList();
    }

    /** Blocks until the builds that have started are finished. */
    void awaitBuilds() {
        CompletableFuture<?> current;
        synchronized (this) {
            current = builds;
        }
        current.exceptionally(_ -> null).join();
    }

    /** Drops the tables that are idle, beyond the limit, or mostly made of segments that the cover has replaced. */
    void dropObsolete() {
        if (getTables().isEmpty()) {
            return;
        }
        Set<Long> currentIds = new HashSet<>();
        cover.visitPartitions(
                (_, newest) -> currentIds.add(newest.segments().getFirst().id()));
        drop(table -> System.nanoTime() - table.usedNanos > IDLE_TIMEOUT_NANOS
                || table.cells.hasFailedBlock()
                || tables.indexOf(table) < tables.size() - MAX_TABLES
                || 2
                                * table.segments.keySet().stream()
                                        .filter(currentIds::contains)
                                        .count()
                        <= table.segments.size()
                || tables.stream()
                        .anyMatch(other -> other.cells.definition.equals(table.cells.definition)
                                && other.getReferenceVersion() > table.getReferenceVersion()));
    }

    void dropAll() {
        drop(_ -> true);
    }

    private synchronized Optional<Ancestor> findSmallestAncestor(FragmentScan scan) {
        if (tables.isEmpty()) {
            return Optional.empty();
        }
        List<Ancestor> ancestors = new ArrayList<>();
        Map<Map.Entry<String, String>, Long> readVersions = getChangeVersions(scan.rollup(), scan.references());
        for (DerivedTable table : tables) {
            List<Segment> mirrors = scan.segments().stream()
                    .flatMap(segment -> Stream.ofNullable(table.segments.get(segment.id())))
                    .toList();
            if (mirrors.size() == scan.segments().size() && table.agreesWith(readVersions)) {
                Rollup.fromCells(table.cells.definition, scan.rollup().target(), store.catalog)
                        .ifPresent(rollup -> ancestors.add(
                                new Ancestor(table, rollup, mirrors, table.cells.estimateRows(mirrors, scan.dates()))));
            }
        }
        return ancestors.stream().min(Comparator.comparingLong(Ancestor::rowCount));
    }

    /** Records a scan of the cover, and starts the builds that it makes due. Queued scans find their tables later. */
    void chargeScan(FragmentScan scan) {
        long rowCount = scan.estimateRows();
        if (!store.settings.isRetaining()
                || rowCount < store.settings.minRollupCells()
                || !scan.segments().stream().allMatch(Segment::isBase)
                || scan.rollup().terms().stream().anyMatch(DerivedRollups::readsDistinctCount)
                || findSmallestAncestor(scan).isPresent()) {
            return;
        }
        advisor.recordScan(scan.rollup(), rowCount);
        synchronized (this) {
            if (builds.isDone() || scan.references() != null) {
                buildReferences = scan.references();
            }
            if (builds.isDone()) {
                builds = CompletableFuture.runAsync(this::buildWhileDue, store.executor);
            }
        }
    }

    private void buildWhileDue() {
        while (true) {
            try (Pin pin = cover.pinBaseSegments()) {
                if (pin.segments.isEmpty() || !advisor.isChoiceDue(Segment.countRows(pin.segments))) {
                    return;
                }
                buildBestRollup(pin.segments, buildReferences);
            } catch (RuntimeException e) {
                LOG.warn("Cannot derive a roll-up, so fragments read the cover: keys={}", cover.definition.keys(), e);
                return;
            }
        }
    }

    private static boolean readsDistinctCount(Rollup.Term term) {
        return term.partial() != null && term.kind() == Measure.Kind.COUNT_DISTINCT;
    }

    private void buildBestRollup(List<Segment> bases, @Nullable ReferenceSnapshot references) {
        Segment largest = Collections.max(bases, Comparator.comparingLong(Segment::rowCount));
        AggregateDefinition definition = advisor.chooseRollup(
                Segment.countRows(bases),
                references != null,
                candidate -> sampleSizeRatio(candidate, largest, references));
        if (definition == null) {
            return;
        }
        Rollup rollup =
                Rollup.fromCells(cover.definition, definition, store.catalog).orElseThrow();
        DerivedTable table = openTable(rollup, references);
        try {
            List<Segment> missing;
            synchronized (this) {
                missing = bases.stream()
                        .filter(segment -> !table.segments.containsKey(segment.id()))
                        .toList();
            }
            PreparedRollup prepared = new PreparedRollup(store, rollup, cover.table.layout, references);
            // Half of the workers stay free for the reads that do not wait for this table.
            List<Segment> mirrors = store.workers.callEach(missing, store.settings.workerCount() / 2, segment -> {
                List<ColumnBatch> cells = new ArrayList<>();
                for (IntRanges dates : splitDates(segment)) {
                    cells.addAll(prepared.compute(cover.table.selectRows(List.of(segment), dates)));
                }
                Segment mirror = table.cells.addBatches(segment, ColumnBatches.coalesce(cells));
                synchronized (this) {
                    table.segments.put(mirror.id(), mirror);
                }
                return mirror;
            });
            LOG.info(
                    "Derived a roll-up: keys={}, coverCellCount={}, cellCount={}",
                    definition.keys().stream().map(Expressions::toSql).toList(),
                    Segment.countRows(missing),
                    Segment.countRows(mirrors));
        } finally {
            release(table);
        }
    }

    private double sampleSizeRatio(
            AggregateDefinition candidate, Segment segment, @Nullable ReferenceSnapshot references) {
        Rollup rollup =
                Rollup.fromCells(cover.definition, candidate, store.catalog).orElseThrow();

        return store.workers.callFirst(() -> {
            IntRanges dates = splitDates(segment).getFirst();
            List<BlockRange> sample = cover.table.selectRows(List.of(segment), dates);
            long rowCount = sample.stream().mapToLong(BlockRange::countRows).sum();
            return (double) ColumnBatches.countRows(
                            new PreparedRollup(store, rollup, cover.table.layout, references).compute(sample))
                    / Math.max(1, rowCount);
        });
    }

    /**
     * Divides a segment's dates, newest first, into ranges of about SAMPLE_ROWS rows. The date is a key of every derived
     * table, so each range is aggregated by itself, with groups that fit the processor's cache.
     */
    private List<IntRanges> splitDates(Segment segment) {
        if (cover.table.dateKey == null) {
            return List.of(IntRanges.ALL);
        }
        int[] dates = cover.table.getDates(List.of(segment)).stream().toArray();
        int step = Math.clamp((long) dates.length * SAMPLE_ROWS / segment.rowCount(), 1, dates.length);
        List<IntRanges> ranges = new ArrayList<>();
        for (int end = dates.length; end > 0; end -= step) {
            ranges.add(IntRanges.range(dates[Math.max(0, end - step)], dates[end - 1] + 1));
        }
        return ranges;
    }

    private synchronized DerivedTable openTable(Rollup rollup, @Nullable ReferenceSnapshot references) {
        AggregateDefinition definition = rollup.target();
        Map<Map.Entry<String, String>, Long> changeVersions = getChangeVersions(rollup, references);
        DerivedTable table = tables.stream()
                .filter(candidate -> candidate.cells.definition.equals(definition)
                        && candidate.changeVersions.equals(changeVersions))
                .findFirst()
                .orElse(null);
        if (table == null) {

            table = new DerivedTable(
                    new CellTable(
                            store,
                            definition,
                            DefinitionInputs.of(definition, store.catalog).dateKey()),
                    changeVersions);
            tables.add(table);
        }
        table.readerCount++;
        return table;
    }

    private static Map<Map.Entry<String, String>, Long> getChangeVersions(
            Rollup rollup, @Nullable ReferenceSnapshot references) {
        Map<Map.Entry<String, String>, Long> versions = new HashMap<>();
        rollup.streamExpressions()
                .flatMap(Expressions::streamLookups)
                .forEach(lookup -> versions.put(
                        Map.entry(lookup.table(), lookup.column()),
                        Objects.requireNonNull(references).getLastChangeVersion(lookup.table(), lookup.column())));
        return versions;
    }

    /** Keeps the list in order of last use. */
    private synchronized void release(DerivedTable table) {
        table.readerCount--;
        table.usedNanos = System.nanoTime();
        tables.remove(table);
        tables.add(table);
    }

    private void drop(Predicate<DerivedTable> isObsolete) {
        List<DerivedTable> dropped;
        synchronized (this) {
            dropped = tables.stream()
                    .filter(table -> table.readerCount == 0 && isObsolete.test(table))
                    .toList();
            tables.removeAll(dropped);
        }
        dropped.forEach(table -> table.cells.drop());
    }
}
