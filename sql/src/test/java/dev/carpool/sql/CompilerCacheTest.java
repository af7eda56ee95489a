package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.storage.schema.SchemaParser;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A compiler with full caches must give what a new one gives. {@link DecompositionTest} checks the answers. */
class CompilerCacheTest {
    private static final long MICROS_PER_HOUR = 3_600_000_000L;
    private static final Pattern LITERAL =
            Pattern.compile("(?:DATE )?'\\d{4}-\\d\\d-\\d\\d'|(?<=site_id (?:=|<>|<|>) )\\d+");
    private static final List<String> DATES = List.of(
            "DATE '2026-03-01'",
            "'2025-12-31'",
            "'2026-02-30'",
            "NULL",
            "current_date",
            "(current_date - 7)",
            "'today'",
            "now()",
            "(now() - INTERVAL '2 days')",
            "TIMESTAMP '2026-03-01 12:00'",
            "$1");
    private static final List<String> SITES = List.of("1", "2", "3", "2.5", "3000000000", "NULL", "'x'");

    /** Typical panels, which leaving out their conditions must not decompose differently. */
    private static final List<String> PANELS = List.of(
            "SELECT p.department, sum(s.net_amount), count(*) FROM sales s JOIN products p USING (product_id) WHERE %s GROUP BY 1 ORDER BY 1",
            "SELECT t.region, avg(s.quantity) FROM sales s JOIN sites t ON t.site_id = s.site_id WHERE t.region <> 'North' AND %s GROUP BY 1",
            "SELECT product_id, sum(net_amount) FROM sales s WHERE %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT count(DISTINCT customer_id), count(DISTINCT (site_id, receipt_id)) FROM sales s WHERE %s",
            "SELECT avg(total) FROM (SELECT sum(net_amount) AS total FROM sales s WHERE %s GROUP BY site_id, receipt_id) b",
            "SELECT max(sold_at), CAST('a' AS bytea) || CAST(min(channel) AS bytea) FROM sales s WHERE %s");

    private static final Namespace RESTRICTED =
            new Namespace(new Privileges(IntRanges.of(2), null), 0, Map.of(), Map.of());

    private final Catalog catalog = SchemaParser.parse(
            Files.readString(TestingBodega.RESOURCE_DIRECTORY.resolve("schema.sql")),
            Set.of("sites", "suppliers", "products", "promotions", "calendar"),
            Settings.EMPTY);
    private final SqlCompiler compiler = new SqlCompiler(catalog);
    private final SplittableRandom random = new SplittableRandom(1);

    CompilerCacheTest() throws IOException {}

    @Test
    void cachedQueriesEqualFreshOnes() {
        List<String> templates = Stream.concat(
                        PANELS.stream()
                                .flatMap(panel -> Collections.nCopies(
                                        10, panel.formatted("s.site_id = 1 AND s.sale_date >= '2026-01-01'"))
                                        .stream()),
                        Stream.concat(
                                PANELS.stream()
                                        .flatMap(panel -> Collections.nCopies(
                                                5,
                                                panel.replaceFirst(" FROM", ", now() FROM")
                                                        .formatted("s.sold_at >= '2026-01-01'"))
                                                .stream()),
                                IntStream.range(0, 100)
                                        .mapToObj(seed -> new TestingQueryGenerator(seed).generateQuery())))
                .toList();
        for (String template : templates) {
            for (int variant = 0; variant < 4; variant++) {
                String sql = LITERAL.matcher(template)
                        .replaceAll(match ->
                                Matcher.quoteReplacement(choose(match.group().endsWith("'") ? DATES : SITES)));
                for (int repetition = 0; repetition < 3; repetition++) {
                    QueryContext context = createContext();
                    assertThat(compileOrFail(compiler, sql, context))
                            .as("%s in %s", sql, context)
                            .isEqualTo(compileOrFail(new SqlCompiler(catalog), sql, context));
                }
            }
        }
    }

    @Test
    void panelsKeepTheirDecompositionAndShareIt() {
        for (String panel : PANELS) {
            List<CompiledQuery> queries = Stream.of(
                            "s.site_id = 1 AND s.sale_date >= current_date - 7",
                            "s.site_id = 1 AND s.sale_date BETWEEN '2026-03-01' AND '2026-03-07'",
                            "s.site_id IN (2, 3) AND extract(year FROM s.sale_date) = 2025",
                            "s.site_id = 1 AND s.sale_date > '2026-03-07' AND s.sale_date < '2026-03-01'")
                    .map(panel::formatted)
                    .map(sql -> {
                        CompiledQuery query = compiler.compile(sql, TestingDatabases.CONTEXT);
                        assertThat(query).as(sql).isEqualTo(compiler.compileWhole(sql, TestingDatabases.CONTEXT));
                        return query;
                    })
                    .toList();
            assertThat(queries.get(1).residualSql()).isSameAs(queries.getFirst().residualSql());
        }
    }

    @Test
    void movingBoundsShareOneDecomposition() {
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        Metrics.addRegistry(metrics);
        String sql = """
                SELECT product_id, sum(net_amount), now() FROM sales WHERE sold_at >= now() - INTERVAL '3 hours'
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5""";
        for (int minute = 0; minute < 3; minute++) {
            QueryContext context = new QueryContext(minute * MICROS_PER_HOUR / 60, "UTC", List.of());
            CompiledQuery query = compiler.compile(sql, context);
            assertThat(query.fragments())
                    .isEqualTo(compiler.compileWhole(sql, context).fragments());
            assertThat(query.residualSql()).contains("1970-01-01 00:0%d:00".formatted(minute));
        }
        Metrics.removeRegistry(metrics);
        assertThat(metrics.counter("carpool.compiler.shapes", "source", "cache").count())
                .isEqualTo(2);
    }

    @Test
    void descriptionIsCachedByItsContextUnlessItReadsTheTime() {
        String sql = "SELECT sum(net_amount) FROM sales WHERE site_id = $1";
        QueryDescription description = compiler.describe(sql, TestingDatabases.CONTEXT);
        assertThat(compiler.findDescription(sql, new QueryContext(1, "UTC", List.of())))
                .containsSame(description);
        assertThat(compiler.findDescription(sql, TestingDatabases.CONTEXT.withNamespace(RESTRICTED)))
                .isEmpty();

        String timedSql = sql + " AND sale_date = current_date";
        compiler.describe(timedSql, TestingDatabases.CONTEXT);
        assertThat(compiler.findDescription(timedSql, TestingDatabases.CONTEXT)).isEmpty();
    }

    @Test
    void currentDateIsCachedUntilTheSessionsMidnight() {
        String sql = "SELECT count(*) FROM sales WHERE sale_date = current_date";
        LongFunction<QueryContext> context = hour -> new QueryContext(hour * MICROS_PER_HOUR, "Asia/Tokyo", List.of());
        CompiledQuery first = compiler.compile(sql, context.apply(1));
        assertThat(compiler.findCached(sql, context.apply(14))).containsSame(first);
        assertThat(compiler.findCached(sql, context.apply(15))).isEmpty();
    }

    private QueryContext createContext() {
        return new QueryContext(
                TestingDatabases.CONTEXT.nowMicros() + random.nextInt(30) * MICROS_PER_HOUR,
                choose(List.of("UTC", "UTC", "Asia/Tokyo")),
                List.of(new QueryContext.Parameter(
                        choose(List.of("2026-03-01", "2026-03-01", "tomorrow")), SqlType.DATE)),
                choose(List.of(Namespace.TABLES, Namespace.TABLES, RESTRICTED)),
                null,
                0,
                random.nextInt(4) == 0);
    }

    private static Object compileOrFail(SqlCompiler compiler, String sql, QueryContext context) {
        try {
            return compiler.compile(sql, context);
        } catch (CarpoolException e) {
            return e.getCode() + ": " + e.getMessage();
        }
    }

    private <T> T choose(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
