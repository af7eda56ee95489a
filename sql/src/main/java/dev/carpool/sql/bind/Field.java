package dev.carpool.sql.bind;

import dev.carpool.core.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column that a FROM clause makes visible.
 *
 * @param table the table name or alias; null for a merged column of USING
 * @param isMerged whether USING has merged this column, so that only a qualified name refers to it
 * @param primaryKey the primary key columns of the same table, which determine this one; can be empty
 * @param rowMarker below an outer join, a column that is NULL only where the join has no row of this table
 * @param isFunctionValue whether this is the only column of a function, so that the table's name also refers to it
 */
record Field(
        @Nullable String table,
        String name,
        Expression value,
        boolean isMerged,
        List<Expression> primaryKey,
        @Nullable Expression rowMarker,
        boolean isFunctionValue) {
    Field(@Nullable String table, String name, Expression value, boolean isMerged, List<Expression> primaryKey) {
        this(table, name, value, isMerged, primaryKey, null, false);
    }

    Field toMerged() {
        return new Field(table, name, value, true, primaryKey, rowMarker, isFunctionValue);
    }

    Field toFunctionValue() {
        return new Field(table, name, value, isMerged, primaryKey, rowMarker, true);
    }

    Field withRowMarker(Expression marker) {
        return new Field(table, name, value, isMerged, primaryKey, marker, isFunctionValue);
    }

    String getQualifiedName() {
        return table == null ? name : table + "." + name;
    }
}
