package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.hub.store.StoredAggregate.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps cached results and derived roll-ups useful after reference rows change. Large scans of one cover look up an
 * older snapshot, the baseline. The few cells whose lookups have changed since are copied to a table of their own, and
 * a fragment subtracts their roll-up at the baseline and adds it at its own version.
 */
final class ReferenceCorrections {
    private static final int MAX_CHANGED_KEYS = 1000;
    private static final double MAX_AFFECTED_SHARE = 0.1;
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

    private final StoreContext store;
    private final StoredAggregate cover;

    /** Held during scans, so that concurrent fragments copy the affected cells once. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Map<Difference, AffectedCells> affectedCells = new HashMap<>();
    private volatile long baselineVersion;

    private record Join(String table, List<Expression> key) {}

    /** The joins whose tables differ from the baseline, each with the version of its last change. */
    private record Difference(long baselineVersion, Map<Join, Long> changeVersions) {}

    /** A copy of the cover's rows that a difference affects, under the same segment ids. */
    final class AffectedCells implements AutoCloseable {
        final CellTable table = new CellTable(store, cover.definition, cover.inputs.dateKey());
        private final Map<Long, Segment> segments = new ConcurrentHashMap<>();
        private final AtomicInteger readerCount = new AtomicInteger();
        private final Expression isAffected;
        private volatile long usedNanos = System.nanoTime();
        private boolean hasFailed;

        private AffectedCells(Expression isAffected) {
            this.isAffected = isAffected;
        }

        /** Returns the copies of some of the cover's segments. */
        List<Segment> getCopies(List<Segment> originals) {
            return originals.stream()
                    .map(original -> Objects.requireNonNull(segments.get(original.id())))
                    .toList();
        }

        @Override
        public void close() {
            usedNanos = System.nanoTime();
            readerCount.decrementAndGet();
        }
    }

    ReferenceCorrections(StoreContext store, StoredAggregate cover) {
        this.store = store;
        this.cover = cover;
    }

    /** Returns a scan at the baseline, or at its own version if that is not newer or becomes the baseline. */
    FragmentScan moveToBaseline(FragmentScan scan) {
        long version = baselineVersion;
        if (scan.references() == null || (version != 0 && scan.version() <= version)) {
            return scan;
        }
        if (version != 0) {
            try {
                return scan.withReferences(version, StoreWorkers.await(store.references.open(version)));
            } catch (CarpoolException e) {
                if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
            }
        }
        baselineVersion = scan.version();
        return scan;
    }

    /**
     * Returns the cells of a scan's segments whose lookups may differ at the baseline. If there are too many, the scan's
     * version becomes the baseline, and the result is null. It blocks, and the caller closes the result.
     */
    @Nullable
    AffectedCells openAffectedCells(FragmentScan scan, FragmentScan baseline) {
        Difference difference = findDifference(scan, baseline);
        lock.lock();
        try {
            if (baseline.version() != baselineVersion) {
                return null;
            }
            AffectedCells cells = affectedCells.get(difference);
            if (cells == null) {
                Expression isAffected = store.workers
                        .callFirst(() -> findAffectedCondition(difference, scan, baseline))
                        .orElse(null);
                if (isAffected == null) {
                    baselineVersion = scan.version();
                    return null;
                }
                cells = new AffectedCells(isAffected);
                affectedCells.put(difference, cells);
            }
            if (cells.hasFailed || !copySegments(cells, scan, baseline)) {
                baselineVersion = scan.version();
                return null;
            }
            cells.readerCount.incrementAndGet();
            return cells;
        } finally {
            lock.unlock();
        }
    }

    void dropIdle() {
        drop(cells -> System.nanoTime() - cells.usedNanos > IDLE_TIMEOUT_NANOS || cells.table.hasFailedBlock());
    }

    void dropAll() {
        drop(_ -> true);
    }

    private Difference findDifference(FragmentScan scan, FragmentScan baseline) {
        Map<Join, Long> changeVersions = new HashMap<>();
        for (Lookup lookup : scan.rollup()
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .toList()) {
            Set<String> columns = store.catalog.getTable(lookup.table()).columns().stream()
                    .map(ColumnSchema::name)
                    .collect(Collectors.toSet());
            long changeVersion =
                    DefinitionInputs.getLastChangeVersion(Map.of(lookup.table(), columns), scan.references());
            if (changeVersion > baseline.version()) {
                changeVersions.put(new Join(lookup.table(), lookup.key()), changeVersion);
            }
        }
        return new Difference(baseline.version(), changeVersions);
    }

    /**
     * Returns the condition that selects the affected cells; nothing if too many keys changed. The caller evaluates
     * keys at the baseline: where no key there has changed, no nested lookup has either.
     */
    private Optional<Expression> findAffectedCondition(
            Difference difference, FragmentScan scan, FragmentScan baseline) {
        List<Expression> conditions = new ArrayList<>();
        for (Join join : difference.changeVersions().keySet()) {
            // Selecting by the first column of a composite key takes a superset.
            TableSchema table = store.catalog.getTable(join.table());
            ColumnSchema keyColumn = table.getColumn(table.primaryKey().getFirst());
            List<Expression> changedKeys = store.database.query(
                    "SELECT DISTINCT CAST(%1$s AS VARCHAR) FROM ((FROM %2$s EXCEPT FROM %3$s) UNION ALL (FROM %3$s EXCEPT FROM %2$s)) LIMIT %4$d"
                            .formatted(
                                    SqlText.quoteIdentifier(keyColumn.name()),
                                    getRelationSql(scan, table),
                                    getRelationSql(baseline, table),
                                    MAX_CHANGED_KEYS + 1),
                    row -> new Expression.Literal(row.getString(1), keyColumn.type()));
            if (changedKeys.size() > MAX_CHANGED_KEYS) {
                return Optional.empty();
            }
            if (!changedKeys.isEmpty()) {
                conditions.add(Conditions.createIn(join.key().getFirst(), changedKeys));
            }
        }
        return Optional.of(
                conditions.isEmpty()
                        ? new Expression.Literal("false", SqlType.BOOLEAN)
                        : Conditions.combine("or", conditions));
    }

    /** Copies all base segments at once, since other fragments follow. Returns whether the copy is small enough. */
    private boolean copySegments(AffectedCells cells, FragmentScan scan, FragmentScan baseline) {
        if (cells.segments.keySet().containsAll(Segment.getIds(scan.segments()))) {
            return true;
        }
        try (Pin bases = cover.pinBaseSegments()) {
            List<Segment> missing = Stream.concat(bases.segments.stream(), scan.segments().stream())
                    .distinct()
                    .filter(segment -> !cells.segments.containsKey(segment.id()))
                    .toList();
            PreparedRollup copy = new PreparedRollup(
                    store,
                    CellMerges.createRollup(cover.definition, List.of(cells.isAffected)),
                    cover.table.layout,
                    baseline.references());
            cells.hasFailed = true;
            List<Segment> copies = store.workers.callEach(
                    missing,
                    store.settings.workerCount(),
                    segment -> cells.table.addBatches(
                            segment, copy.compute(cover.table.selectRows(List.of(segment), IntRanges.ALL))));
            cells.hasFailed = false;
            copies.forEach(segment -> cells.segments.put(segment.id(), segment));
            return Segment.countRows(copies) <= MAX_AFFECTED_SHARE * Segment.countRows(missing);
        }
    }

    private void drop(Predicate<AffectedCells> isObsolete) {
        lock.lock();
        try {
            for (Map.Entry<Difference, AffectedCells> entry :
                    Map.copyOf(affectedCells).entrySet()) {
                if (entry.getValue().readerCount.get() == 0 && isObsolete.test(entry.getValue())) {
                    affectedCells.remove(entry.getKey());
                    entry.getValue().table.drop();
                }
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns the table's rows in a form in which EXCEPT finds every change, also from 1 day to 24 hours. */
    private static String getRelationSql(FragmentScan scan, TableSchema table) {
        String columnsSql = table.columns().stream()
                .map(column -> {
                    String nameSql = SqlText.quoteIdentifier(column.name());
                    return column.type().toIdentitySql(nameSql) + " AS " + nameSql;
                })
                .collect(Collectors.joining(", "));
        return "(SELECT %s FROM %s)"
                .formatted(
                        columnsSql,
                        DefinitionInputs.getTableSql(scan.references()).apply(table.name()));
    }
}
