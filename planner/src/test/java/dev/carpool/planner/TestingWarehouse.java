package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A star schema, its statistics and random fragments over it. */
final class TestingWarehouse {
    static final int DAY_COUNT = 400;
    static final Column DAY = new Column("day", SqlType.DATE);
    static final Column ITEM = new Column("item", SqlType.INTEGER);
    static final Column CHANNEL = new Column("channel", SqlType.INTEGER);
    static final Column OFFER = new Column("offer", SqlType.INTEGER);
    static final Column TICKET = new Column("ticket", SqlType.INTEGER);
    static final Column AMOUNT = new Column("amount", SqlType.numeric(10, 2));
    static final Column COST = new Column("cost", SqlType.numeric(10, 2));
    static final Lookup CATEGORY = new Lookup("items", "category", List.of(ITEM), SqlType.INTEGER);
    static final Lookup BRAND = new Lookup("items", "brand", List.of(ITEM), SqlType.INTEGER);
    static final Lookup REGION = new Lookup("shops", "region", List.of(AggregateRows.SITE), SqlType.INTEGER);
    static final Source FACTS = new Source.Table("facts");
    static final Catalog CATALOG = Catalog.of(List.of(
            new TableSchema(
                    "facts",
                    Stream.of(new Column("shop", SqlType.INTEGER), TICKET, DAY, ITEM, CHANNEL, OFFER, AMOUNT, COST)
                            .map(column -> new ColumnSchema(column.name(), column.type(), false))
                            .toList(),
                    List.of("shop", "ticket", "item"),
                    "shop"),
            createReferenceTable("items", "item", "category", "brand"),
            createReferenceTable("shops", "shop", "region")));

    private TestingWarehouse() {}

    static ClusterView createView(
            int siteCount, int hubCount, long dailyRowCount, double linkMbit, double backboneMbit) {
        List<NodeAddress> hubs = IntStream.range(0, hubCount)
                .mapToObj(index -> new NodeAddress("hub-" + index, "host", 1, 0, "region"))
                .toList();
        List<SiteLink> links = new ArrayList<>();
        Map<Integer, Map<String, TableStatistics>> statistics = new HashMap<>();
        for (int siteId = 1; siteId <= siteCount; siteId++) {
            links.add(new SiteLink(siteId, "region", linkMbit, 40));
            statistics.put(
                    siteId,
                    Map.of(
                            "facts",
                            new TableStatistics(
                                    dailyRowCount * DAY_COUNT,
                                    IntRanges.range(0, DAY_COUNT),
                                    Map.of(
                                            "item", new ColumnStatistics(40_000, 12, 0),
                                            "channel", new ColumnStatistics(3, 1.3, 0),
                                            "offer", new ColumnStatistics(200, 1.5, 0.85)),
                                    List.of("ticket"),
                                    List.of("day", "channel"))));
        }
        Map<String, ColumnStatistics> itemColumns =
                Map.of("category", new ColumnStatistics(200, 7, 0), "brand", new ColumnStatistics(2000, 10, 0));
        statistics.put(
                0, Map.of("items", new TableStatistics(40_000, IntRanges.ALL, itemColumns, List.of(), List.of())));
        return new ClusterView(
                new Topology(List.of(), hubs, links, backboneMbit),
                hubs.stream().collect(Collectors.toMap(NodeAddress::name, _ -> IntRanges.range(0, siteCount + 1))),
                statistics);
    }

    static Slice sumBy(IntRanges sites, int dayCount, List<Expression> predicate, Expression... keys) {
        return new Slice(
                new AggregateDefinition(FACTS, predicate, List.of(keys), List.of(Measure.of(Measure.Kind.SUM, AMOUNT))),
                sites,
                IntRanges.range(DAY_COUNT - dayCount, DAY_COUNT));
    }

    static Expression isEqual(Expression value, int constant) {
        return new Call(
                "=",
                "({0} = {1})",
                List.of(value, new Literal(Integer.toString(constant), SqlType.INTEGER)),
                SqlType.BOOLEAN,
                false);
    }

    static Slice createRandomFragment(Random random, int siteCount) {
        List<Expression> attributes = List.of(DAY, ITEM, CHANNEL, OFFER, CATEGORY, BRAND, REGION);
        List<Expression> keys = random.ints(random.nextInt(3), 0, attributes.size())
                .mapToObj(attributes::get)
                .toList();
        List<Expression> predicate = random.ints(random.nextInt(3), 1, attributes.size() - 1)
                .mapToObj(index -> isEqual(attributes.get(index), random.nextInt(50)))
                .toList();
        List<Measure> choices = List.of(
                Measure.of(Measure.Kind.SUM, AMOUNT),
                Measure.of(Measure.Kind.SUM, AMOUNT),
                Measure.of(Measure.Kind.SUM, COST),
                new Measure(Measure.Kind.SUM, List.of(AMOUNT), List.of(isEqual(CHANNEL, 1))),
                Measure.of(Measure.Kind.MAX, AMOUNT),
                Measure.of(Measure.Kind.COUNT_DISTINCT, TICKET));
        List<Measure> measures = random.ints(1 + random.nextInt(2), 0, choices.size())
                .mapToObj(choices::get)
                .toList();
        int region = random.nextInt(8);
        IntRanges sites = switch (random.nextInt(3)) {
            case 0 -> IntRanges.of(1 + random.nextInt(siteCount));
            case 1 -> IntRanges.from(IntStream.rangeClosed(1, siteCount).filter(siteId -> siteId % 8 == region));
            default -> IntRanges.range(1, siteCount + 1);
        };
        int end = DAY_COUNT - 7 * random.nextInt(4);
        return new Slice(
                new AggregateDefinition(FACTS, predicate, keys, measures),
                sites,
                IntRanges.range(end - List.of(1, 7, 28, 91, 364).get(random.nextInt(5)), end));
    }

    private static TableSchema createReferenceTable(String name, String... columns) {
        return new TableSchema(
                name,
                Stream.of(columns)
                        .map(column -> new ColumnSchema(column, SqlType.INTEGER, false))
                        .toList(),
                List.of(columns[0]),
                null);
    }
}
