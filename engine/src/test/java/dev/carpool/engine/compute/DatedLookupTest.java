package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.QueryContext;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DatedLookupTest {
    private static final String SCHEMA = """
            CREATE TABLE orders (site_id integer NOT NULL, day date, product integer NOT NULL, amount integer NOT NULL);
            CREATE TABLE closing (site_id integer NOT NULL, day date NOT NULL, product integer NOT NULL, on_hand integer,
                PRIMARY KEY (site_id, day, product));""";

    @Test
    void lookupOfASiteTableByDateMatchesSqlWithoutRunningIt() {
        Catalog catalog = SchemaParser.parse(SCHEMA, Set.of(), Settings.EMPTY);
        String sql =
                "SELECT c.on_hand, count(*), sum(amount) FROM orders o LEFT JOIN closing c USING (site_id, day, product) GROUP BY 1";
        AggregateDefinition fragment = new SqlCompiler(catalog)
                .compile(sql, new QueryContext(0, "UTC", List.of()))
                .fragments()
                .getFirst()
                .definition();
        try (TestingReads reads = new TestingReads(new Random(1));
                WorkerPool workers = new WorkerPool(1);
                FragmentEvaluator evaluator = new FragmentEvaluator(
                        catalog, reads.sites.database, workers, new MemoryPool(64 << 20), Settings.EMPTY)) {
            reads.sites.database.execute(SCHEMA + """
                    INSERT INTO orders SELECT 1, day, product, line FROM sales;
                    INSERT INTO closing SELECT DISTINCT 1, day, product, hash(day, product) % 3 FROM sales
                    WHERE day > DATE '2024-10-20' AND product % 4 > 0""");
            Map<String, SiteRows> tables = new HashMap<>();
            for (String table : List.of("orders", "closing")) {
                List<Column> columns = catalog.getTable(table).columns().stream()
                        .skip(1)
                        .map(column -> new Column(column.name(), column.type()))
                        .toList();
                tables.put(
                        table,
                        new SiteRows(
                                List.of(reads.sites.readSegment(
                                        "SELECT * EXCLUDE (site_id) FROM " + table, columns, "day")),
                                null,
                                IntRanges.ALL));
            }

            List<byte[]> chunks = evaluator.evaluate(
                    new FragmentEvaluator.Request(
                            fragment, List.of(new RowInput(1, tables)), fragment, List.of(), null),
                    () -> false);

            assertThat(reads.readRows(fragment, ChunkCodec.decodeAll(chunks), "FROM %s"))
                    .hasSize(4)
                    .isEqualTo(reads.readRows(sql));
            assertThat(reads.countSqlScans()).isZero();
        }
    }
}
