package dev.carpool.sql.bind;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.RelationName;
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
 * @param schemaName the schema that can qualify the table's name
 */
record Field(
        @Nullable String table,
        String name,
        Expression value,
        boolean isMerged,
        List<Expression> primaryKey,
        @Nullable Expression rowMarker,
        boolean isFunctionValue,
        String schemaName) {
    Field(@Nullable String table, String name, Expression value, boolean isMerged, List<Expression> primaryKey) {
        this(table, name, value, isMerged, primaryKey, null, false, RelationName.PUBLIC_SCHEMA);
    }

    Field toMerged() {
        return new Field(table, name, value, true, primaryKey, rowMarker, isFunctionValue, schemaName);
    }

    Field toFunctionValue() {
        return new Field(table, name, value, isMerged, primaryKey, rowMarker, true, schemaName);
    }

    Field withRowMarker(Expression marker) {
        return new Field(table, name, value, isMerged, primaryKey, marker, isFunctionValue, schemaName);
    }

    boolean belongsTo(RelationName name) {
        return name.localName().equals(table) && (name.schemaName() == null || schemaName.equals(name.schemaName()));
    }

    String getQualifiedName() {
        return table == null ? name : table + "." + name;
    }
}
