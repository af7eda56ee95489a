package dev.carpool.sql.parser;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of a query with its WITH, ORDER BY and row count clauses. */
public record Query(
        List<CommonTable> with,
        boolean isRecursive,
        QueryBody body,
        List<Node.SortItem> orderBy,
        @Nullable Node limit,
        @Nullable Node offset,
        boolean isWithTies)
        implements QueryBody {
    /** An item of a WITH clause. */
    public record CommonTable(String name, List<String> columnNames, Query query, boolean isMaterialized) {}

    /** Returns whether the query is more than its body. */
    public boolean hasClauses() {
        return !with.isEmpty() || !orderBy.isEmpty() || limit != null || offset != null;
    }

    static Query of(QueryBody body) {
        return body instanceof Query query ? query : new Query(List.of(), false, body, List.of(), null, null, false);
    }
}
