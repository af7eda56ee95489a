package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.storage.Database;
import dev.carpool.transport.protocol.TransferKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs made-up scans over a site's large tables, and discards their aggregate rows. The JVM otherwise compiles the engine and the
 * codec during the first burst, on the core that the burst needs. journal/cold-burst.md has the gain. Not thread-safe.
 */
public final class ScanWarmUp {
    /** The scans of a smaller table are too short for the compiled code to matter. */
    public static final long MIN_ROW_COUNT = 4_000_000;

    private static final int BATCH_COUNT = 8;
    private static final int BATCH_SIZE = 40;
    private static final int MAX_VALUE_COUNT = 50_000;
    private static final int MAX_SCANNED_ROW_COUNT = 400_000;

    private final Database database;
    private final Catalog catalog;
    private final SiteSegments segments;
    private final TaskScanner scanner;
    private final Random random = new Random(1);
    private int remainingBatchCount = BATCH_COUNT;

    private record Task(long incarnation, TransferKey key, ReferenceView references, AtomicInteger completedCount)
            implements ScanTask {
        @Override
        public long getIncarnation() {
            return incarnation;
        }

        @Override
        public TransferKey getKey() {
            return key;
        }

        @Override
        public ReferenceView getReferences() {
            return references;
        }

        @Override
        public boolean isAbandoned() {
            return false;
        }

        @Override
        public void complete(Consumer<Consumer<byte[]>> producer) {
            producer.accept(_ -> {});
            completedCount.incrementAndGet();
        }
    }

    public ScanWarmUp(Database database, Catalog catalog, SiteSegments segments, TaskScanner scanner) {
        this.database = database;
        this.catalog = catalog;
        this.segments = segments;
        this.scanner = scanner;
    }

    /** Runs the batches that earlier calls have left, until the site is busy. Returns the number of completed scans. */
    public int runScans(long incarnation, String table, BooleanSupplier isBusy) {
        AtomicInteger completedCount = new AtomicInteger();
        for (; remainingBatchCount > 0 && !isBusy.getAsBoolean(); remainingBatchCount--) {
            Map<ScanRoute.Batch, List<ScanTask>> batches = new HashMap<>();
            for (TransferKey key : createKeys(table)) {
                ScanRoute.Batch batch = scanner.findRoute(incarnation, key).batch();
                if (batch != null) {
                    batches.computeIfAbsent(batch, _ -> new ArrayList<>())
                            .add(new Task(incarnation, key, new ReferenceView(catalog, List.of()), completedCount));
                }
            }
            batches.forEach((batch, tasks) -> database.run(connection -> scanner.scanBatch(connection, batch, tasks)));
        }
        return completedCount.get();
    }

    /** Half of the scans have the keys of the largest base aggregate, half of the rest those of the next, and so on. */
    private List<TransferKey> createKeys(String name) {
        TableStatistics statistics = segments.findStatistics(name).orElseThrow();
        SegmentedTable table = segments.findTable(name).orElseThrow();
        List<TransferKey> keys = new ArrayList<>();
        for (AggregateDefinition aggregate : table.getBaseAggregates()) {
            for (int count = Math.ceilDiv(BATCH_SIZE - keys.size(), 2); count > 0; count--) {
                long rowCount = MAX_SCANNED_ROW_COUNT >> (3 * random.nextInt(2));
                keys.add(new TransferKey(
                        createDefinition(aggregate, statistics),
                        DateRanges.selectLatest(
                                statistics.dates(),
                                Math.ceilDiv(rowCount * statistics.dates().getSize(), statistics.rowCount())),
                        0,
                        table.getHeadVersion(),
                        TransferKey.ReferenceStamp.NONE));
            }
        }
        return keys;
    }

    private AggregateDefinition createDefinition(AggregateDefinition aggregate, TableStatistics statistics) {
        List<Expression> predicate = new ArrayList<>();
        List<Expression> keys = new ArrayList<>();
        for (Expression key : aggregate.keys().stream()
                .filter(candidate -> candidate instanceof Column column && hasFewValues(column, statistics))
                .toList()) {
            switch (random.nextInt(8)) {
                case 0 -> keys.add(key);
                case 1, 2 -> keys.add(createHash(key, "CAST(hash({0}) % 30 AS VARCHAR)", SqlType.TEXT));
                case 3, 4 -> predicate.add(createHash(key, "(hash({0}) % 9 = 0)", SqlType.BOOLEAN));
                case 5 -> predicate.add(createHash(key, "(hash({0}) % 99 > 0)", SqlType.BOOLEAN));
                default -> {}
            }
        }
        List<Measure> measures = new ArrayList<>(aggregate.measures().stream()
                .filter(measure -> measure.isAdditive() && random.nextBoolean())
                .toList());
        TableSchema table = catalog.getTable(aggregate.source().findDatedTable().orElseThrow());
        if (random.nextInt(8) == 0 && !measures.isEmpty()) {
            measures.add(new Measure(Measure.Kind.MAX, measures.getFirst().arguments(), List.of()));
        } else if (random.nextInt(6) == 0 && !statistics.determinant().isEmpty()) {
            String name = statistics.determinant().getFirst();
            measures.add(Measure.of(
                    Measure.Kind.COUNT_DISTINCT,
                    new Column(name, table.getColumn(name).type())));
        }
        return new AggregateDefinition(aggregate.source(), predicate, keys, measures);
    }

    /** A function of a column gives it a dictionary, which would slow the later scans of one with many values. */
    private static boolean hasFewValues(Column column, TableStatistics statistics) {
        ColumnStatistics known = statistics.columns().get(column.name());
        return known == null || known.distinctCount() <= MAX_VALUE_COUNT;
    }

    /** Like a lookup, a function of a key's hash is evaluated by DuckDB once for each value. */
    private static Expression createHash(Expression key, String template, SqlType type) {
        return new Call("hash", template, List.of(key), type, false);
    }
}
