package dev.carpool.sql.rewrite;

import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import java.util.List;
import java.util.stream.Stream;

/** Orders a catalog query as PostgreSQL's index scan of pg_attribute does, on which clients rely without an ORDER BY. */
public final class AttributeOrder {
    private AttributeOrder() {}

    /** Sorts an unordered join with pg_attribute by relation and column number. Other queries are unchanged. */
    public static Relation sortAttributes(Relation relation) {
        return switch (relation) {
            case Project _, Filter _ -> Relations.mapInputs(relation, AttributeOrder::sortAttributes);
            case Apply apply ->
                new Apply(
                        sortAttributes(apply.input()),
                        apply.kind(),
                        apply.subquery(),
                        apply.comparison(),
                        apply.output());
            case Join join -> {
                List<SortKey> keys = Relations.streamNodes(join)
                        .flatMap(node ->
                                node instanceof Scan scan && scan.name().equals("pg_attribute")
                                        ? Stream.of("attrelid", "attnum")
                                                .flatMap(name -> Relations.findScanColumn(scan, name).stream())
                                        : Stream.empty())
                        .filter(join.getOutput()::contains)
                        .map(column -> new SortKey(column, false, false))
                        .toList();
                yield keys.isEmpty() ? join : new Sort(join, keys, -1, 0);
            }
            default -> relation;
        };
    }
}
