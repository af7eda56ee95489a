package dev.carpool.sql.rewrite;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A scan of which a join reads at most one row.
 *
 * @param key for each primary key column, the value that it equals
 */
public record LookupTable(TableSchema table, Scan scan, List<Expression> key) {
    /** Returns the lookup of the first primary key column, which is NULL exactly when the row does not exist. */
    static Lookup createKeyLookup(TableSchema table, List<Expression> key) {
        ColumnSchema column = table.getColumn(table.primaryKey().getFirst());
        return new Lookup(table.name(), column.name(), key, column.type());
    }

    Expression getExistence() {
        return Expressions.isNotNull(createKeyLookup(table, key));
    }

    /** Replaces the scan's columns with lookups. If rowExists is set, a key column becomes the value that it equals. */
    Substitution getSubstitution(boolean rowExists) {
        Map<Column, Expression> values = new HashMap<>();
        for (ScanColumn column : scan.columns()) {
            SqlType type = column.output().type();
            int keyIndex = table.primaryKey().indexOf(column.storedName());
            boolean isKeyValue = rowExists
                    && keyIndex >= 0
                    && key.get(keyIndex).type().equals(type)
                    && Predicates.hasExactEquality(type);
            values.put(
                    column.output(),
                    isKeyValue ? key.get(keyIndex) : new Lookup(table.name(), column.storedName(), key, type));
        }
        return Substitution.of(values);
    }
}
