package dev.carpool.site.scan;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.site.reference.ReferenceView;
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

    /** Most of a burst's code runs once for each scan, so the JVM compiles it only after many scans. */
    private static final int BATCH_COUNT = 50;

    private static final int BATCH_SIZE = 40;

    private final Database database;
    private final Catalog catalog;
    private final SiteSegments segments;
    private final TaskScanner scanner;
    private final Random random = new Random(1);
    private int batchIndex;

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
        for (; batchIndex < BATCH_COUNT && !isBusy.getAsBoolean(); batchIndex++) {
            MadeUpScans scans = new MadeUpScans(
                    catalog.getTable(table),
                    segments.findTable(table).orElseThrow(),
                    segments.findStatistics(table).orElseThrow(),
                    random);
            Map<ScanRoute.Batch, List<ScanTask>> batches = new HashMap<>();
            for (TransferKey key : batchIndex == 0 ? scans.listKeyScans() : scans.createScans(BATCH_SIZE)) {
                ScanRoute route = scanner.findRoute(incarnation, key);
                if (route.batch() != null && !route.isHeavy()) {
                    batches.computeIfAbsent(route.batch(), _ -> new ArrayList<>())
                            .add(new Task(incarnation, key, new ReferenceView(catalog, List.of()), completedCount));
                }
            }
            batches.forEach((batch, tasks) -> database.run(connection -> scanner.scanBatch(connection, batch, tasks)));
        }
        return completedCount.get();
    }
}
