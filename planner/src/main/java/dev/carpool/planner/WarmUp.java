package dev.carpool.planner;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.sql.SqlCompiler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compiles and plans made-up queries over the user's schema, and discards the plans. A leader's first burst otherwise
 * runs in the JVM's interpreter, and takes over twice as long. journal/window-search.md has the measurement.
 */
public final class WarmUp {
    private static final int WINDOW_COUNT = 8;
    private static final int WINDOW_SIZE = 250;
    private static final String HUB_NAME = "warm-up";
    private static final int DAY_COUNT = 400;
    private static final IntRanges SITES = IntRanges.range(1, 33);

    private final Catalog catalog;
    private final Random random = new Random(1);

    public WarmUp(Catalog catalog) {
        this.catalog = catalog.getSnapshot();
    }

    /** Returns the number of queries that it planned. */
    public static int run(Catalog catalog, SharingMode mode) {
        return new WarmUp(catalog).planWindows(mode);
    }

    /** Returns no query if the schema has only reference tables. */
    public List<CompiledQuery> createQueries(int queryCount) {
        List<TableSchema> tables =
                catalog.tables().stream().filter(table -> !table.isReference()).toList();
        SqlCompiler compiler = new SqlCompiler(catalog);
        return Stream.generate(() -> compiler.compile(createSql(choose(tables)), new QueryContext(0, "UTC", List.of())))
                .limit(tables.isEmpty() ? 0 : queryCount)
                .toList();
    }

    private int planWindows(SharingMode mode) {
        Planner planner = new Planner(catalog, mode);
        ClusterView view = createView();
        int queryCount = 0;
        for (int window = 0; window < WINDOW_COUNT; window++) {
            List<QueryDemand> demands = new ArrayList<>();
            for (CompiledQuery query : createQueries(WINDOW_SIZE)) {
                demands.add(new QueryDemand(
                        queryCount++,
                        query.fragments().stream()
                                .map(fragment -> new Slice(
                                        fragment.definition(),
                                        IntRanges.range(1, random.nextInt(2, SITES.getEnd(0))),
                                        fragment.dates()))
                                .toList()));
            }
            if (!demands.isEmpty()) {
                planner.plan(demands, view, Duration.ofSeconds(2));
            }
        }
        return queryCount;
    }

    private String createSql(TableSchema table) {
        StringBuilder from = new StringBuilder(quoteIdentifier(table.declaredName()) + " f");
        List<String> attributes = new ArrayList<>(
                List.of("f." + quoteIdentifier(choose(table.columns()).declaredName())));
        for (TableSchema reference : catalog.tables()) {
            if (reference.isReference() && reference.primaryKey().size() == 1 && random.nextBoolean()) {
                ColumnSchema key = reference.getColumn(reference.primaryKey().getFirst());
                if (table.findColumn(key.name())
                        .filter(column -> column.type().equals(key.type()))
                        .isPresent()) {
                    String alias = "r" + attributes.size();
                    from.append(" JOIN %s %s ON %2$s.%3$s = f.%3$s"
                            .formatted(
                                    quoteIdentifier(reference.declaredName()),
                                    alias,
                                    quoteIdentifier(key.declaredName())));
                    attributes.add(alias + "."
                            + quoteIdentifier(choose(reference.columns()).declaredName()));
                }
            }
        }
        String dates = table.findDateSource()
                .map(column -> " AND f.%s BETWEEN %s AND %s"
                        .formatted(
                                quoteIdentifier(column.declaredName()),
                                DateRanges.toValueSql(7 * random.nextInt(DAY_COUNT / 7), column.type()),
                                DateRanges.toValueSql(DAY_COUNT - 5, column.type())))
                .orElse("");
        ColumnSchema argument = choose(table.columns());
        String measure = (argument.type().isExactNumber() ? "round(avg(f.%s), 2)" : "count(DISTINCT f.%s)")
                .formatted(quoteIdentifier(argument.declaredName()));
        return "SELECT %s, count(*), %s FROM %s WHERE %s IS NOT NULL%s GROUP BY 1 ORDER BY 2 DESC LIMIT %d"
                .formatted(choose(attributes), measure, from, choose(attributes), dates, random.nextInt(1, 1000));
    }

    public ClusterView createView() {
        TableStatistics part =
                new TableStatistics(1_000_000, IntRanges.range(0, DAY_COUNT), Map.of(), List.of(), List.of());
        Map<String, TableStatistics> parts =
                catalog.tables().stream().collect(Collectors.toMap(TableSchema::name, _ -> part));
        List<SiteLink> links = SITES.stream()
                .mapToObj(siteId -> new SiteLink(siteId, "", 100, 0))
                .toList();
        return new ClusterView(
                new Topology(List.of(), List.of(new NodeAddress(HUB_NAME, "", 0, 0, "")), links, 1000),
                Map.of(HUB_NAME, IntRanges.range(0, SITES.getEnd(0))),
                SITES.stream().boxed().collect(Collectors.toMap(siteId -> siteId, _ -> parts)));
    }

    private <T> T choose(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
