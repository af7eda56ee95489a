package dev.carpool.sql.parser;

import static dev.carpool.sql.value.SqlErrors.unsupported;

import java.util.List;
import java.util.OptionalInt;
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

    /** Returns the number of the parameter that is the whole select item of a result column. */
    public OptionalInt findParameterNumber(int index, int columnCount) {
        if (!(body instanceof Select select)) {
            return body instanceof Query nested ? nested.findParameterNumber(index, columnCount) : OptionalInt.empty();
        }
        List<Node> values = select.items().stream().map(SelectItem::value).toList();
        List<Boolean> starFlags =
                values.stream().map(Node.Star.class::isInstance).toList();
        int firstStarIndex = starFlags.indexOf(true);
        int lastStarIndex = starFlags.lastIndexOf(true);
        int itemIndex = index < firstStarIndex ? index : index + values.size() - columnCount;
        if (index < firstStarIndex || itemIndex > lastStarIndex) {
            return values.get(itemIndex) instanceof Node.Parameter(int number)
                    ? OptionalInt.of(number)
                    : OptionalInt.empty();
        }
        if (values.subList(firstStarIndex + 1, lastStarIndex + 1).stream().anyMatch(Node.Parameter.class::isInstance)) {
            throw unsupported("a parameter between two * items of this select list");
        }
        return OptionalInt.empty();
    }

    static Query of(QueryBody body) {
        return body instanceof Query query ? query : new Query(List.of(), false, body, List.of(), null, null, false);
    }
}
