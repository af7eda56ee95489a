package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The time zone with which the store's sessions may start, as far as {@link ZoneConversions} depend on it.
 *
 * @param name empty if the site's user cannot read it
 */
record SourceZone(String name) {
    private static final SourceZone UTC = new SourceZone("UTC");
    private static final String COMMAND_LINE_ZONE_SQL =
            "substring(pg_read_file('postmaster.opts') FROM '(?i).*\"(?:-c|--)?timezone=([^\"]*)\"')";
    /** GMT is PostgreSQL's built-in default. */
    private static final String FILE_ZONE_SQL =
            "coalesce((SELECT setting FROM pg_file_settings WHERE name ILIKE 'timezone' ORDER BY seqno DESC LIMIT 1), 'GMT')";

    /** Returns UTC without a query if no column of {@code tables} is converted. The driver hides the server's own default. */
    static SourceZone read(Connection connection, List<SourceTable> tables) throws SQLException {
        if (tables.stream()
                .allMatch(table -> ZoneConversions.findConvertedColumns(table).isEmpty())) {
            return UTC;
        }
        String sql = """
                WITH configured AS (
                    SELECT setrole, substr(entry, strpos(entry, '=') + 1) AS zone
                    FROM pg_db_role_setting, unnest(setconfig) entry WHERE entry ILIKE 'timezone=%%'
                    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
                SELECT zone FROM configured
                UNION SELECT %s WHERE NOT EXISTS (SELECT FROM configured WHERE setrole = 0) ORDER BY 1 DESC""".formatted(getServerZoneSql(connection));
        return Database.query(connection, sql, row -> row.getString(1)).stream()
                .filter(zone -> !zone.matches("(?i)(Etc/)?(UTC|UCT|GMT|Greenwich|Universal|Zulu)([+-]?0)?"))
                .findFirst()
                .map(SourceZone::new)
                .orElse(UTC);
    }

    boolean isUtc() {
        return equals(UTC);
    }

    boolean isUnknown() {
        return name.isEmpty();
    }

    /** Returns the columns whose values the site cannot know in this zone. */
    List<ColumnSchema> findUnknownColumns(SourceTable table) {
        return isUtc() ? List.of() : ZoneConversions.findConvertedColumns(table);
    }

    String describe() {
        return isUnknown()
                ? "a TimeZone that the site's user cannot read (if it is UTC, run ALTER DATABASE ... SET TimeZone = 'UTC')"
                : "TimeZone=" + name;
    }

    /** Returns an expression for the server's default zone, which is empty if the user cannot read it. */
    private static String getServerZoneSql(Connection connection) throws SQLException {
        if (!evaluateCondition(
                connection,
                "has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')")) {
            return "''";
        }
        return evaluateCondition(connection, "has_function_privilege('pg_read_file(text)', 'EXECUTE')")
                ? "coalesce(%s, %s)".formatted(COMMAND_LINE_ZONE_SQL, FILE_ZONE_SQL)
                : FILE_ZONE_SQL;
    }

    private static boolean evaluateCondition(Connection connection, String conditionSql) throws SQLException {
        return Database.query(connection, "SELECT " + conditionSql, row -> row.getBoolean(1))
                .getFirst();
    }
}
