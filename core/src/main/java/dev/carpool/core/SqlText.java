package dev.carpool.core;

/** Quoting for generated DuckDB SQL. */
public final class SqlText {
    private SqlText() {}

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String text) {
        return '\'' + text.replace("'", "''") + '\'';
    }

    /**
     * Returns a relation that DuckDB computes whole, spilling if need be, before it yields a row. A UNION ALL with joins
     * needs this if its rows may be streamed: DuckDB 1.5 deadlocks when one branch fills the result buffer while a join of
     * a later branch waits for that branch.
     */
    public static String toMaterializedSql(String selectSql) {
        return "(WITH \"$materialized\" AS MATERIALIZED (" + selectSql + ") FROM \"$materialized\")";
    }
}
