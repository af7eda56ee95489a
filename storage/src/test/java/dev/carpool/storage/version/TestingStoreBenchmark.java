package dev.carpool.storage.version;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Prints the store's import, scan, commit and close times. Arguments: an empty directory and a row count. */
public final class TestingStoreBenchmark {
    private static final Catalog CATALOG = SchemaParser.parse("""
            CREATE TABLE sales (site_id int, receipt_id bigint, line int, day date NOT NULL, product_id int, channel text,
                                quantity numeric(9,3), amount numeric(10,2), PRIMARY KEY (site_id, receipt_id, line));
            CREATE TABLE stock (site_id int, product_id int, on_hand numeric(12,3), PRIMARY KEY (site_id, product_id));
            """, Set.of(), Settings.EMPTY);

    private final VersionedStore store;
    private final long importedReceiptCount;
    private final AtomicLong nextReceiptId;
    private final Random random = new Random(1);

    private TestingStoreBenchmark(VersionedStore store, long importedReceiptCount) {
        this.store = store;
        this.importedReceiptCount = importedReceiptCount;
        this.nextReceiptId = new AtomicLong(importedReceiptCount);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        long rowCount = Long.parseLong(arguments[1]);
        Path importDirectory = Files.createDirectories(directory.resolve("import"));
        int threadCount = Math.min(2, Runtime.getRuntime().availableProcessors());
        StoreOptions options = StoreOptions.of(directory, 7, CATALOG);
        try (Database database = Database.open(new Database.Options(
                directory.resolve("site.duckdb"), threadCount, 2048, directory.resolve("spill")))) {
            database.execute("""
                    COPY (SELECT 7 AS site_id, i // 10 AS receipt_id, CAST(i %% 10 AS INTEGER) AS line,
                                 DATE '2000-01-01' + CAST(i // greatest(25000, %1$d // 1000) AS INTEGER) AS day,
                                 CAST(hash(i) %% 40000 AS INTEGER) AS product_id, 'till' AS channel,
                                 CAST(1 + i %% 3 AS DECIMAL(9,3)) AS quantity, CAST(hash(i + 1) %% 10000 / 100 AS DECIMAL(10,2)) AS amount
                          FROM range(%1$d) t(i)) TO %2$s;
                    COPY (SELECT 7 AS site_id, i AS product_id, 100 AS on_hand FROM range(40000) t(i)) TO %3$s""".formatted(
                            rowCount,
                            SqlText.quoteLiteral(
                                    importDirectory.resolve("sales.parquet").toString()),
                            SqlText.quoteLiteral(
                                    importDirectory.resolve("stock.parquet").toString())));
            printTime(
                    "import",
                    1,
                    () -> VersionedStore.open(database, options, new FileImporter(importDirectory, options))
                            .close());
            try (VersionedStore store = VersionedStore.open(database, options, TableLoader.EMPTY)) {
                new TestingStoreBenchmark(store, rowCount / 10).run(database);
            }
        }
    }

    private void run(Database database) {
        printTime("statistics", 1, store::getStatistics);
        printTime("5,000 receipts of 20 rows, 1 writer, applied", 3, () -> commitReceipts(1, 5000, 1));
        printTime("5,000 receipts of 20 rows, 16 writers, applied", 3, () -> commitReceipts(16, 5000, 1));
        printTime("100 transactions of 1,000 rows, applied", 3, () -> commitReceipts(1, 100, 50));
        printTime("one receipt and a close", 5, () -> commitReceipts(1, 1, 1));
        printTime("one receipt, 10 deletes of old rows and a close", 5, () -> {
            for (int index = 0; index < 10; index++) {
                String receiptId = Long.toString(random.nextLong(importedReceiptCount));
                commit(List.of(new Change(
                        "sales",
                        Change.Operation.DELETE,
                        Arrays.asList("7", receiptId, "0", null, null, null, null, null))));
            }
            commitReceipts(1, 1, 1);
        });
        long version = store.getLatestCommitVersion();
        try (StoreReader reader = store.openReader(1)) {
            printTime("changed dates of the last commit", 5, () -> reader.findChangedDates(version - 1, version));
            String scanSql = "SELECT day, sum(amount) FROM %s GROUP BY day";
            printTime("scan without versions", 3, () -> database.execute(scanSql.formatted("live.sales")));
            printTime(
                    "scan at the latest version",
                    3,
                    () -> database.execute(scanSql.formatted(reader.getSnapshotSql("sales", version))));
            printTime(
                    "scan at the import version",
                    3,
                    () -> database.execute(scanSql.formatted(reader.getSnapshotSql("sales", 1))));
        }
    }

    private void commitReceipts(int writerCount, int transactionCount, int receiptsPerTransaction) {
        try (ExecutorService executor = Executors.newFixedThreadPool(writerCount)) {
            IntStream.range(0, transactionCount)
                    .mapToObj(_ ->
                            CompletableFuture.runAsync(() -> commit(createReceipts(receiptsPerTransaction)), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        store.closeVersion(store.getLatestCommitVersion());
    }

    private List<Change> createReceipts(int count) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            String receiptId = Long.toString(nextReceiptId.getAndIncrement());
            for (int line = 0; line < 10; line++) {
                String productId = Integer.toString(random.nextInt(40_000));
                changes.add(new Change(
                        "sales",
                        Change.Operation.UPSERT,
                        List.of("7", receiptId, "" + line, "2003-01-01", productId, "till", "1.000", "2.50")));
                changes.add(new Change(
                        "stock", Change.Operation.UPSERT, List.of("7", productId, random.nextInt(100) + ".000")));
            }
        }
        return changes;
    }

    private void commit(List<Change> changes) {
        store.getCommitter().commit(new Transaction(Long.toString(random.nextLong()), 0, changes));
    }

    private static void printTime(String name, int runCount, Runnable action) {
        List<Long> millis = new ArrayList<>();
        for (int run = 0; run < runCount; run++) {
            long startNanos = System.nanoTime();
            action.run();
            millis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        }
        System.out.println(name + ": " + millis + " ms");
    }
}
