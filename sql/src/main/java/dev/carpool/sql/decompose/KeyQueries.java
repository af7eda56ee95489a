package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.sql.write.RelationWriter;
import java.util.List;
import java.util.stream.Stream;

/** Builds the key queries of reductions, whose rows {@link KeySet#parse} reads. */
final class KeyQueries {
    private static final List<ResultColumn> COLUMNS = Stream.of("low", "high", "value_count")
            .map(name -> new ResultColumn(name, SqlType.TEXT))
            .toList();

    private KeyQueries() {}

    /** Returns whether values of the type are equal only if identical, and survive a conversion to text. */
    static boolean isKeyType(SqlType type) {
        return type.isInteger()
                || type.equals(SqlType.DATE)
                || type.kind() == SqlType.Kind.UUID
                || (type.isString() && !type.isBlankPadded());
    }

    /** Returns whether equal values of two expressions have the same text and the same representation in a chunk. */
    static boolean haveSameKeyType(Expression first, Expression second) {
        return first.type().isInteger()
                ? second.type().isInteger()
                : first.type().equals(second.type()) && isKeyType(first.type());
    }

    /** Returns the key in the form that its key query reports. */
    static Expression toReportedValue(Expression key, boolean isDateColumn) {
        return isDateColumn && !key.type().isInteger()
                ? Partials.createCall(DateRanges.toNumberSql("{0}", key.type()), SqlType.BIGINT, key)
                : key;
    }

    /**
     * Returns the rows of a key set.
     *
     * @param keysSql a SELECT of one column, which may repeat values
     */
    static String toSetSql(String keysSql, boolean hasRanges) {
        String distinctSql = "SELECT DISTINCT k FROM (%s) AS t(k)".formatted(keysSql);
        if (!hasRanges) {
            return "SELECT k, k, 1 FROM (%s) LIMIT %d".formatted(distinctSql, KeySet.MAX_SIZE + 2);
        }
        // A range starts after each of the widest gaps between the values. A filtered count(*) would take quadratic
        // time.
        return """
                SELECT min(k), max(k), count(*) FROM (
                  SELECT k, count(CASE WHEN is_start THEN 1 END) OVER (ORDER BY k) AS range_index FROM (
                    SELECT k, gap > 1 AND row_number() OVER (ORDER BY gap DESC NULLS LAST, k) < %d AS is_start FROM (
                      SELECT k, CAST(k AS HUGEINT) - lag(k) OVER (ORDER BY k) AS gap FROM (%s))))
                GROUP BY range_index, k IS NULL""".formatted(KeySet.MAX_SIZE, distinctSql);
    }

    /** Returns a query over the fragments and the reference columns that writer has rendered. */
    static CompiledQuery createQuery(List<Fragment> fragments, String rowsSql, RelationWriter writer) {
        return new CompiledQuery(
                fragments,
                "SELECT CAST(a AS VARCHAR), CAST(b AS VARCHAR), CAST(c AS VARCHAR) FROM (%s) AS t(a, b, c)"
                        .formatted(rowsSql),
                writer.getStoredColumns(),
                COLUMNS);
    }
}
