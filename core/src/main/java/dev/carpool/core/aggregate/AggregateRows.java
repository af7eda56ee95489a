package dev.carpool.core.aggregate;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns of an aggregate's output: the keys {@code k0..}, {@code row_count}, then the measures {@code m0..}. Keys
 * match by {@link SqlType#toIdentitySql}, so 1 day and 24 hours are in different aggregate rows.
 */
public final class AggregateRows {
    /**
     * The id of the site that holds a row. Expressions of a definition use it instead of the table's site column. It
     * is constant at a site, so it is never transferred: hubs label the aggregate rows that they receive.
     */
    public static final Column SITE = new Column("$site", SqlType.INTEGER);

    public static final Column ROW_COUNT = new Column("row_count", SqlType.BIGINT);

    private AggregateRows() {}

    public static Column getKeyColumn(AggregateDefinition definition, int index) {
        return new Column("k" + index, definition.keys().get(index).type());
    }

    public static Column getMeasureColumn(AggregateDefinition definition, int index) {
        return new Column("m" + index, definition.measures().get(index).getType());
    }

    public static List<Column> getColumns(AggregateDefinition definition) {
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < definition.keys().size(); index++) {
            columns.add(getKeyColumn(definition, index));
        }
        columns.add(ROW_COUNT);
        for (int index = 0; index < definition.measures().size(); index++) {
            columns.add(getMeasureColumn(definition, index));
        }
        return columns;
    }

    public static List<SqlType> getTypes(AggregateDefinition definition) {
        return getColumns(definition).stream().map(Column::type).toList();
    }
}
