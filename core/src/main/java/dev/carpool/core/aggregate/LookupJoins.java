package dev.carpool.core.aggregate;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Renders expressions over one input, and collects the LEFT JOINs that their lookups need. */
public final class LookupJoins {
    private final Catalog catalog;
    private final UnaryOperator<String> tableSql;
    private final Map<JoinKey, String> aliases = new HashMap<>();
    private final StringBuilder joins = new StringBuilder();

    /** {@code tableSql} maps a table name to a relation, valid after FROM, with that table's rows at the snapshot. */
    public LookupJoins(Catalog catalog, UnaryOperator<String> tableSql) {
        this.catalog = catalog;
        this.tableSql = tableSql;
    }

    public String toSql(Expression expression) {
        return Expressions.toSql(expression, column -> "i." + SqlText.quoteIdentifier(column.name()), this::addLookup);
    }

    public String toConjunctionSql(List<Expression> conjuncts) {
        return conjuncts.isEmpty()
                ? "true"
                : conjuncts.stream().map(this::toSql).collect(Collectors.joining(" AND "));
    }

    /** Returns the FROM clause for the expressions rendered so far. The input has the alias {@code i}. */
    public String getFromSql(String inputSql) {
        return " FROM " + inputSql + " AS i" + joins;
    }

    private String addLookup(Lookup lookup) {
        JoinKey joinKey = new JoinKey(lookup.table(), lookup.key());
        String alias = aliases.get(joinKey);
        if (alias == null) {
            // Rendering the key adds the joins that it depends on first.
            List<String> keySql = lookup.key().stream().map(this::toSql).toList();
            List<String> primaryKey = catalog.getTable(lookup.table()).primaryKey();
            alias = "j" + aliases.size();
            aliases.put(joinKey, alias);
            joins.append(" LEFT JOIN ")
                    .append(tableSql.apply(lookup.table()))
                    .append(" AS ")
                    .append(alias);
            for (int index = 0; index < keySql.size(); index++) {
                joins.append(index == 0 ? " ON " : " AND ")
                        .append(alias + "." + SqlText.quoteIdentifier(primaryKey.get(index)) + " = "
                                + keySql.get(index));
            }
        }
        return alias + "." + SqlText.quoteIdentifier(lookup.column());
    }

    private record JoinKey(String table, List<Expression> key) {}
}
