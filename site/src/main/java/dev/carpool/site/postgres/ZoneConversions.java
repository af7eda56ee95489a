package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the columns that have a time zone on one side only. The site converts their values in UTC. */
final class ZoneConversions {
    private static final String COMMAND_LINE_ZONE_SQL =
            "substring(pg_read_file('postmaster.opts') FROM '(?i).*\"(?:-c|--)?timezone=([^\"]*)\"')";
    /** GMT is PostgreSQL's built-in default. */
    private static final String FILE_ZONE_SQL =
            "coalesce((SELECT setting FROM pg_file_settings WHERE name ILIKE 'timezone' ORDER BY seqno DESC LIMIT 1), 'GMT')";

    private static final String LOG_ZONE_SQL = "current_setting('log_timezone')";

    /** Matches a {@link TableFingerprint.Column#identity} whose types include timestamptz, with oid 1184. */
    private static final Pattern ZONED_IDENTITY = Pattern.compile(".*/([^/]*,)?1184(,[^/]*)?");

    private ZoneConversions() {}

    /**
     * Returns an error for each column that has a time zone on one side only, unless the store's zone is UTC. For the
     * columns that {@code positionJson} has with a zone already, log_timezone stands in for a zone that cannot be read.
     */
    static List<String> findDefects(Connection connection, SourceTable table, Optional<String> positionJson)
            throws SQLException {
        List<ColumnSchema> columns = findConvertedColumns(table);
        if (columns.isEmpty()) {
            return List.of();
        }
        boolean areFollowed = positionJson
                .flatMap(json -> SourcePosition.findFingerprint(json, table.schema()))
                .filter(earlier -> columns.stream()
                        .allMatch(column -> !isDeclaredWithZone(column)
                                && hasZone(earlier.columns().get(column.declaredName()))))
                .isPresent();
        return describeLocalZone(connection, areFollowed).stream()
                .flatMap(zone -> columns.stream().map(column -> describeDefect(table, column, zone)))
                .toList();
    }

    private static String describeDefect(SourceTable table, ColumnSchema column, String zoneDescription) {
        return "column \"%s\" of %s is %s in a database with %s, but the schema declares it %s a time zone: give it the same type on both sides"
                .formatted(
                        column.declaredName(),
                        table.getSqlName(),
                        table.findColumn(column).orElseThrow().elementType(),
                        zoneDescription,
                        isDeclaredWithZone(column) ? "with" : "without");
    }

    /**
     * Throws if a column has gained or lost its zone since {@code positionJson} in a session that may not have been in
     * UTC. ALTER COLUMN TYPE keeps the table's file only in UTC, and nothing is known of a column that replaced another.
     */
    static void checkRetypedColumns(SourceCatalog catalog, String positionJson) {
        for (SourceTable table : catalog.tables()) {
            for (ColumnSchema column : findConvertedColumns(table)) {
                if (isRetyped(table, column, positionJson)) {
                    throw new CarpoolException(
                            ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            ("column \"%s\" of %s was converted to or from timestamptz in an unknown time zone: give it the same type"
                                            + " on both sides, or delete the site's data directory to read it in UTC")
                                    .formatted(column.declaredName(), table.getSqlName()));
                }
            }
        }
    }

    private static boolean isRetyped(SourceTable table, ColumnSchema column, String positionJson) {
        TableFingerprint current = table.getFingerprint();
        TableFingerprint earlier =
                SourcePosition.findFingerprint(positionJson, table.schema()).orElse(null);
        TableFingerprint.Column after = current.columns().get(column.declaredName());
        if (earlier == null || after == null || current.leaves().isEmpty()) {
            return false;
        }
        TableFingerprint.Column before = earlier.columns().get(column.declaredName());
        if (before == null) {
            return SourcePosition.findLostColumn(positionJson, table.schema(), column)
                    .filter(lost -> hasZone(lost) != hasZone(after))
                    .isPresent();
        }
        return hasZone(before) != hasZone(after)
                && (!before.getIdentityWithoutTypes().equals(after.getIdentityWithoutTypes())
                        || current.leaves().entrySet().stream()
                                .noneMatch(earlier.leaves().entrySet()::contains));
    }

    private static boolean hasZone(TableFingerprint.@Nullable Column column) {
        return column != null && ZONED_IDENTITY.matcher(column.identity()).matches();
    }

    private static List<ColumnSchema> findConvertedColumns(SourceTable table) {
        return table.schema().columns().stream()
                .filter(column -> table.findColumn(column)
                        .filter(source -> switch (TypeConversions.getElementType(column.type())
                                .kind()) {
                            case TIMESTAMP, DATE -> source.elementType().equals("timestamptz");
                            case TIMESTAMPTZ -> Set.of("timestamp", "date").contains(source.elementType());
                            default -> false;
                        })
                        .isPresent())
                .toList();
    }

    private static boolean isDeclaredWithZone(ColumnSchema column) {
        return TypeConversions.getElementType(column.type()).kind() == SqlType.Kind.TIMESTAMPTZ;
    }

    /** Returns an expression for the server's default zone, which is empty if the user cannot read it. */
    private static String getServerZoneSql(Connection connection, boolean acceptsLogZone) throws SQLException {
        if (!evaluateCondition(
                connection,
                "has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')")) {
            return acceptsLogZone ? LOG_ZONE_SQL : "''";
        }
        return evaluateCondition(connection, "has_function_privilege('pg_read_file(text)', 'EXECUTE')")
                ? "coalesce(%s, %s)".formatted(COMMAND_LINE_ZONE_SQL, FILE_ZONE_SQL)
                : FILE_ZONE_SQL;
    }

    private static boolean evaluateCondition(Connection connection, String conditionSql) throws SQLException {
        return Database.query(connection, "SELECT " + conditionSql, row -> row.getBoolean(1))
                .getFirst();
    }

    /** Describes a zone other than UTC that the store's sessions may start with. The driver hides the server's own default. */
    private static Optional<String> describeLocalZone(Connection connection, boolean acceptsLogZone)
            throws SQLException {
        String sql = """
                WITH configured AS (
                    SELECT setrole, substr(entry, strpos(entry, '=') + 1) AS zone
                    FROM pg_db_role_setting, unnest(setconfig) entry WHERE entry ILIKE 'timezone=%%'
                    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
                SELECT zone FROM configured
                UNION SELECT %s WHERE NOT EXISTS (SELECT FROM configured WHERE setrole = 0) ORDER BY 1 DESC""".formatted(getServerZoneSql(connection, acceptsLogZone));
        return Database.query(connection, sql, row -> row.getString(1)).stream()
                .filter(zone -> !zone.matches("(?i)(Etc/)?(UTC|UCT|GMT|Greenwich|Universal|Zulu)([+-]?0)?"))
                .findFirst()
                .map(zone -> zone.isEmpty()
                        ? "a TimeZone that the site's user cannot read (if it is UTC, run ALTER DATABASE ... SET TimeZone = 'UTC')"
                        : "TimeZone=" + zone);
    }
}
