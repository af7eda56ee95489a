package dev.carpool.site.scan;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.transport.protocol.TransferKey;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs made-up scans over a site's largest table. The JVM otherwise compiles the path of a request, the engine and the codec
 * during the first burst, on the core that the burst needs. journal/cold-burst.md has the gain. Not thread-safe.
 */
public final class ScanWarmUp {
    /** The scans of a smaller table are too short for the compiled code to matter. */
    public static final long MIN_ROW_COUNT = 2_000_000;

    /** Most of a burst's code runs once for each scan, so the JVM compiles it only after many scans. */
    private static final int BATCH_COUNT = 50;

    private static final int BATCH_SIZE = 40;

    private final Catalog catalog;
    private final SiteSegments segments;
    private final TaskScanner scanner;
    private final Consumer<List<TransferKey>> runner;
    private final Random random = new Random(1);
    private int batchIndex;

    /** {@code runner} computes some transfers, discards their payloads, and returns when all have ended. */
    public ScanWarmUp(Catalog catalog, SiteSegments segments, TaskScanner scanner, Consumer<List<TransferKey>> runner) {
        this.catalog = catalog;
        this.segments = segments;
        this.scanner = scanner;
        this.runner = runner;
    }

    /** Runs the batches that earlier calls have left, until the site is busy. It skips heavy scans, and those without segments. */
    public void runScans(long incarnation, String tableName, BooleanSupplier isBusy) {
        for (; batchIndex < BATCH_COUNT && !isBusy.getAsBoolean(); batchIndex++) {
            SegmentedTable table = segments.findTable(tableName).orElseThrow();
            MadeUpScans scans = new MadeUpScans(
                    catalog.getTable(tableName),
                    table,
                    segments.findStatistics(tableName).orElseThrow(),
                    random);
            runner.accept((batchIndex == 0 ? scans.listKeyScans() : scans.createScans(BATCH_SIZE))
                    .stream()
                            .filter(key -> table.getDates().containsAll(key.dates())
                                    && !scanner.findRoute(incarnation, key).isHeavy())
                            .toList());
        }
    }
}
