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
 */
record Field(@Nullable String table, String name, Expression value, boolean isMerged, List<Expression> primaryKey) {
    String getQualifiedName() {
        return table == null ? name : table + "." + name;
    }
}
