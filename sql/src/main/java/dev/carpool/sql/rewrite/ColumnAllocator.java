package dev.carpool.sql.rewrite;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;

/** Creates the columns that rewrites introduce. Their names differ from all of the binder's. */
public final class ColumnAllocator {
    private int columnCount;

    public Column createColumn(SqlType type) {
        return new Column("\0" + columnCount++, type);
    }
}
