package dev.carpool.sql.parser;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of an item of a FROM clause. */
public sealed interface FromItem {
    /** A table alias, which can rename the first columns. */
    record Alias(String name, List<String> columnNames) {}

    /** A table or a common table expression. */
    record Table(List<String> nameParts, @Nullable Alias alias) implements FromItem {}

    /** A subquery. */
    record Derived(Query query, boolean isLateral, Alias alias) implements FromItem {}

    /** A set-returning function. */
    record FunctionTable(
            Node.FunctionCall call,
            boolean hasOrdinality,
            @Nullable Alias alias) implements FromItem {}

    /** The join types. */
    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    /** A join. A cross join is INNER without a condition. */
    record Join(
            JoinType type,
            FromItem left,
            FromItem right,
            boolean isNatural,
            List<String> using,
            @Nullable Node condition)
            implements FromItem {}

    /** A parenthesized join with an alias. */
    record AliasedJoin(FromItem join, Alias alias) implements FromItem {}
}
