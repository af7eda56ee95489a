package dev.carpool.sql.parser;

import dev.carpool.sql.plan.Relation.SetKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The syntax of the part of a query that produces rows. */
public sealed interface QueryBody permits Query, QueryBody.Select, QueryBody.SetOperation, QueryBody.ValuesList {
    /** An item of the select list. */
    record SelectItem(Node value, @Nullable String alias) {}

    /**
     * A SELECT.
     *
     * @param groupingSets the expansion of GROUP BY, with ROLLUP and CUBE spelled out; empty without GROUP BY
     * @param isGroupByDistinct whether duplicate grouping sets are removed
     */
    record Select(
            boolean isDistinct,
            List<Node> distinctOn,
            List<SelectItem> items,
            List<FromItem> from,
            @Nullable Node where,
            List<List<Node>> groupingSets,
            boolean isGroupByDistinct,
            @Nullable Node having,
            Map<String, WindowSpecification> windows)
            implements QueryBody {}

    /** UNION, INTERSECT or EXCEPT. */
    record SetOperation(SetKind kind, boolean isAll, Query left, Query right) implements QueryBody {}

    /** VALUES. */
    record ValuesList(List<List<Node>> rows) implements QueryBody {}
}
