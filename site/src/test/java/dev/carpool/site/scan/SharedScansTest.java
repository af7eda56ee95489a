package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.TransferKey;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares scans that share a pass with separate scans, for random definitions at two versions. */
class SharedScansTest {
    private static final Catalog CATALOG = SchemaParser.parse("""
            CREATE TABLE products (product_id integer PRIMARY KEY, category integer);
            CREATE TABLE sales (site_id integer NOT NULL, receipt_id integer NOT NULL, sale_date date NOT NULL,
                product_id integer, channel integer, amount numeric(10, 2), PRIMARY KEY (site_id, receipt_id));
            """, Set.of("products"), Settings.EMPTY);
    private static final int DAY_COUNT = 8;
    private static final Column DATE = new Column("sale_date", SqlType.DATE);
    private static final Column RECEIPT = new Column("receipt_id", SqlType.INTEGER);
    private static final Column PRODUCT = new Column("product_id", SqlType.INTEGER);
    private static final Column CHANNEL = new Column("channel", SqlType.INTEGER);
    private static final Column AMOUNT = new Column("amount", SqlType.numeric(10, 2));
    private static final Expression CATEGORY = new Lookup("products", "category", List.of(PRODUCT), SqlType.INTEGER);
    private static final Expression IS_THIRD_DAY = compare(DATE, "=", "1970-01-03");
    private static final List<Expression> KEYS = List.of(DATE, CATEGORY, CHANNEL, Cells.SITE, RECEIPT);
    private static final List<Expression> CONJUNCTS = List.of(
            Expressions.isNotNull(new Lookup("products", "product_id", List.of(PRODUCT), SqlType.INTEGER)),
            compare(CATEGORY, "=", "1"),
            compare(CHANNEL, "<>", "0"),
            compare(AMOUNT, "<", "0"));
    private static final List<Measure> MEASURES = List.of(
            Measure.of(Measure.Kind.SUM, AMOUNT),
            Measure.of(Measure.Kind.MAX, AMOUNT),
            new Measure(Measure.Kind.MIN, List.of(AMOUNT), List.of(IS_THIRD_DAY)),
            new Measure(Measure.Kind.SUM, List.of(AMOUNT), List.of(IS_THIRD_DAY, compare(CATEGORY, "=", "0"))),
            new Measure(Measure.Kind.COUNT, List.of(), List.of(Expressions.isNotNull(AMOUNT))),
            Measure.of(Measure.Kind.COUNT_DISTINCT, PRODUCT));

    private final Random random = new Random(1);

    @Test
    void sharedScansEqualSeparateScans(@TempDir Path directory) {
        try (Database database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 512, null));
                VersionedStore store =
                        VersionedStore.open(database, StoreOptions.of(directory, 1, CATALOG), TableLoader.EMPTY)) {
            List<Long> versions = List.of(commitSales(store), commitSales(store));
            store.closeVersion(versions.getLast());
            HistoryTable products = createProducts(database, versions.getLast());
            SharedScans scans = new SharedScans(database, CATALOG, 2000);
            Map<SharedScans.Ticket, TransferKey> transfers = new LinkedHashMap<>();
            int sharedCount = 0;
            try (StoreReader reader = store.openReader(versions.getFirst())) {
                for (int index = 0; index < 120; index++) {
                    TransferKey transfer = createTransfer(versions.get(index % 2));
                    transfers.put(scans.register(1, transfer, createView(transfer, products)), transfer);
                }
                for (Map.Entry<SharedScans.Ticket, TransferKey> entry : transfers.entrySet()) {
                    TransferKey transfer = entry.getValue();
                    try (SharedScans.Ticket ticket = entry.getKey()) {
                        sharedCount += database.call(connection -> {
                            ScanInputs inputs = new ScanInputs(
                                    connection,
                                    1,
                                    CATALOG,
                                    transfer.definition(),
                                    reader,
                                    createView(transfer, products));
                            String sql = ticket.getCellsSql(inputs);
                            assertThat(queryRows(database, sql))
                                    .as(sql)
                                    .isEqualTo(queryRows(
                                            database,
                                            inputs.getSnapshotCellsSql(transfer.toVersion(), transfer.dates())));
                            return sql.contains("$shared") ? 1 : 0;
                        });
                    }
                }
            }
            assertThat(sharedCount).isBetween(30, 100);
            assertThat(database.queryLong("SELECT count(*) FROM duckdb_tables() WHERE database_name = '$shared'"))
                    .isZero();
        }
    }

    /** Inserts or replaces rows, some with NULLs and some with a product that does not exist. */
    private long commitSales(VersionedStore store) {
        List<Change> changes = random.ints(0, 8000)
                .distinct()
                .limit(6000)
                .mapToObj(receipt -> new Change(
                        "sales",
                        Change.Operation.UPSERT,
                        Arrays.asList(
                                "1",
                                Integer.toString(receipt),
                                LocalDate.ofEpochDay(random.nextInt(DAY_COUNT)).toString(),
                                chooseValue(0, 12),
                                chooseValue(0, 2),
                                chooseValue(-5, 50))))
                .toList();
        return store.commit(new Transaction(null, 0, changes));
    }

    private @Nullable String chooseValue(int origin, int bound) {
        return random.nextInt(20) == 0 ? null : Integer.toString(random.nextInt(origin, bound));
    }

    /** Product 0 moves from category 0 to 1 at {@code moveVersion}. */
    private static HistoryTable createProducts(Database database, long moveVersion) {
        List<ColumnSchema> columns = CATALOG.getTable("products").columns();
        String signedSql = """
                (SELECT 1 AS "$version", 1 AS "$weight", range AS product_id, range %% 2 AS category FROM range(10)
                UNION ALL VALUES (%1$d, -1, 0, 0), (%1$d, 1, 0, 1))""".formatted(moveVersion);
        List<byte[]> chunks = HistoryTable.exportNetChanges(database, signedSql, columns, Compression.FAST);
        HistorySchema schema = new HistorySchema(database);
        return database.call(connection -> {
            HistoryTable table = schema.createTable(connection, columns);
            table.applyChanges(connection, chunks, 0);
            return table;
        });
    }

    private static ReferenceView createView(TransferKey transfer, HistoryTable products) {
        return new ReferenceView(
                CATALOG,
                ReferenceProjection.findAll(transfer.definition(), CATALOG).stream()
                        .map(projection -> new ReferenceView.Part(projection, products, 0))
                        .toList());
    }

    private TransferKey createTransfer(long version) {
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("sales"), chooseSubset(CONJUNCTS), chooseSubset(KEYS), chooseSubset(MEASURES));
        IntRanges dates = IntRanges.from(random.ints(6, 0, DAY_COUNT));
        return new TransferKey(definition, dates, 0, version, TransferKey.ReferenceStamp.NONE);
    }

    private <T> List<T> chooseSubset(List<T> values) {
        return values.stream().filter(_ -> random.nextInt(4) == 0).toList();
    }

    private static Expression compare(Expression value, String operator, String literal) {
        return new Call(
                operator,
                "({0} " + operator + " {1})",
                List.of(value, new Literal(literal, value.type())),
                SqlType.BOOLEAN,
                false);
    }

    private static List<List<@Nullable String>> queryRows(Database database, String sql) {
        return database.query("FROM (%s) ORDER BY ALL".formatted(sql), row -> Database.getTexts(row, 1));
    }
}
