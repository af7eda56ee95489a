package dev.carpool.hub.residual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.PartitionedResidual.Operator;
import dev.carpool.core.query.PartitionedResidual.Step;
import dev.carpool.core.query.QueryContext;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the steps that run in Java with their SQL. */
class JavaStepTest {
    private static final String SCHEMA = """
            CREATE TABLE sites (site_id integer PRIMARY KEY);
            CREATE TABLE items (item integer PRIMARY KEY, family text, price numeric(8, 2));
            CREATE TABLE sent (site_id integer NOT NULL, parcel bigint, item integer, code text, day date, target integer, quantity numeric(9, 3));
            CREATE TABLE received (site_id integer NOT NULL, parcel bigint, item integer, code text, day date, quantity numeric(9, 3));""";
    private static final Catalog CATALOG = SchemaParser.parse(SCHEMA, Set.of("sites", "items"), Settings.EMPTY);
    private static final List<String> CONDITIONS = List.of(
            "r.parcel = s.parcel",
            "r.parcel = s.parcel AND r.item = s.item AND r.site_id = s.target",
            "r.code = s.code AND r.parcel = s.parcel AND r.quantity < s.quantity",
            "r.item = s.item AND r.day = s.day AND r.parcel = s.parcel AND r.quantity > 1");
    private static final List<String> KEYS =
            List.of("s.site_id", "i.family", "s.code", "s.quantity > 2", "r.code", "r.item", "r.parcel IS NULL");
    private static final List<String> MEASURES = List.of(
            "count(*)",
            "sum(s.quantity * i.price)",
            "min(s.quantity)",
            "count(r.item)",
            "max(r.day)",
            "sum(r.day - s.day)",
            "sum(r.quantity)",
            "sum(s.quantity - coalesce(r.quantity, 0))",
            "count(*) FILTER (WHERE r.quantity < s.quantity)");

    private final Database database = Database.openInMemory();
    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private ResidualRunner runner = createRunner(1 << 30);

    private record Snapshot() implements ReferenceSnapshot {
        @Override
        public String getRelationSql(String table) {
            return "main." + table;
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return 1;
        }

        @Override
        public Freshness getFreshness() {
            throw new UnsupportedOperationException();
        }
    }

    /** Parcels span all 64 bits, so that composite keys cannot be combined by arithmetic. */
    @BeforeEach
    void createTables() {
        database.run(PostgresFunctions::install);
        String valuesSql = """
                SELECT 1 + h %% 3, CASE WHEN h %% 17 > 0 THEN (i // 4 - 100) * if(i %% 200 < 4, 30000000000000000, 1) END, nullif(h // 3 %% 6, 5),
                    nullif('c' || h // 18 %% 3, 'c2'), DATE '2025-01-01' + CAST(i // 400 AS INTEGER), %s nullif(h // 54 %% 5, 4) * 1.5
                FROM (SELECT range AS i, CAST(hash(range, %d) >> 1 AS BIGINT) AS h FROM range(1200))""";
        database.execute(SCHEMA + "INSERT INTO items SELECT range, 'f' || range % 2, range * 0.25 FROM range(4);"
                + "INSERT INTO sent " + valuesSql.formatted("1 + h // 7 % 3,", 1) + "; INSERT INTO received "
                + valuesSql.formatted("", 2));
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void joinsMatchTheirSql() {
        int joinCount = 0;
        for (int iteration = 0; iteration < 80; iteration++) {
            String sql = createQuery();
            CompiledQuery query = new SqlCompiler(CATALOG).compile(sql, new QueryContext(0, "UTC", List.of()));
            Step step = query.partitioning().steps().getFirst();
            if (step.operator() instanceof Operator.Join) {
                joinCount++;
                // Without its SQL, the step fails unless the engine runs it.
                assertThat(runStep(query, new Step(step.inputs(), "", step.columns(), step.operator())))
                        .as(sql)
                        .isEqualTo(runStep(
                                query, new Step(step.inputs(), step.sql(), step.columns(), new Operator.Sql())));
            }
        }
        assertThat(joinCount).isGreaterThan(70);
    }

    @Test
    void percentileInputShrinksUnlessItExceedsTheMemory() {
        CompiledQuery query = new SqlCompiler(CATALOG)
                .compile(
                        "SELECT code, percentile_disc(0.5) WITHIN GROUP (ORDER BY parcel) FROM sent GROUP BY 1",
                        new QueryContext(0, "UTC", List.of()));
        Step step = query.partitioning().steps().getFirst();
        int selectedCount = runStep(query, step).size();
        runner = createRunner(1 << 12);

        assertThat(runStep(query, step))
                .hasSizeGreaterThan(10 * selectedCount)
                .isEqualTo(runStep(query, new Step(step.inputs(), step.sql(), step.columns(), new Operator.Sql())));
    }

    private ResidualRunner createRunner(long poolBytes) {
        return new ResidualRunner(
                CATALOG,
                database,
                database,
                () -> false,
                1 << 24,
                Path.of("unused"),
                new MemoryPool(poolBytes),
                NativeMemoryGuard.create(1024),
                (_, _) -> List.of());
    }

    private String createQuery() {
        String condition = CONDITIONS.get(random.nextInt(CONDITIONS.size()));
        boolean isSubquery = random.nextInt(3) == 0;
        return "SELECT %s, %s, %s FROM sent s LEFT JOIN items i ON i.item = s.item %s GROUP BY 1"
                .formatted(
                        KEYS.get(random.nextInt(isSubquery ? 4 : KEYS.size())),
                        MEASURES.get(random.nextInt(isSubquery ? 3 : MEASURES.size())),
                        MEASURES.get(random.nextInt(isSubquery ? 3 : MEASURES.size())),
                        isSubquery
                                ? "WHERE %s EXISTS (SELECT FROM received r WHERE %s)"
                                        .formatted(random.nextBoolean() ? "NOT" : "", condition)
                                : "%s JOIN received r ON %s".formatted(random.nextBoolean() ? "LEFT" : "", condition));
    }

    private List<String> runStep(CompiledQuery query, Step step) {
        List<AggregateDefinition> fragments = step.inputs().stream()
                .map(input -> query.fragments().get(input.fragmentIndex()).definition())
                .toList();
        RunPartition request = new RunPartition(
                0,
                0,
                step,
                fragments.stream()
                        .map(fragment -> new RunQuery.Input(AggregateRows.getColumns(fragment), List.of()))
                        .toList(),
                List.of("items"),
                List.of());
        List<byte[]> rows = runner.runStep(
                request,
                1,
                fragments.stream().map(this::computeChunks).toList(),
                new Snapshot(),
                new CompletableFuture<>());
        try (ChunkScan scan = ChunkScan.open(step.columns(), rows)) {
            return database.query(
                    "FROM %s ORDER BY ALL".formatted(scan.getRelationSql()),
                    row -> Database.getTexts(row, 1).toString());
        }
    }

    /** Each site has a chunk of its own. */
    private List<byte[]> computeChunks(AggregateDefinition fragment) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(siteId -> Rollup.fromRows(fragment, null)
                        .toSql(
                                "(SELECT *, site_id AS \"$site\" FROM %s WHERE site_id = %d)"
                                        .formatted(((Source.Table) fragment.source()).name(), siteId),
                                CATALOG,
                                table -> table))
                .flatMap(sql ->
                        database
                                .call(connection -> ChunkIo.export(connection, sql, AggregateRows.getTypes(fragment)))
                                .stream())
                .toList();
    }
}
