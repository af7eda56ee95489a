package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.value.ValueParser;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The conversions from a source's type to a declared one for which parsing the source's text is not exact. */
final class TypeConversions {
    private static final Set<String> INTEGER_TYPES = Set.of("int2", "int4", "int8");

    private static final String FILE_ZONE_SQL =
            "(SELECT setting FROM pg_file_settings WHERE name ILIKE 'timezone' ORDER BY seqno DESC LIMIT 1)";

    private TypeConversions() {}

    static SqlType getElementType(SqlType type) {
        return type.isArray() ? type.toElementType() : type;
    }

    /** Returns a function from the source's text to the declared type's. It throws if no value of that type is equal. */
    static Optional<UnaryOperator<String>> findConversion(SourceTable.Column source, SqlType type) {
        Optional<UnaryOperator<String>> conversion = findElementConversion(source.elementType(), getElementType(type));
        if (type.isArray() != (source.category() == 'A')) {
            return Optional.empty();
        }
        return type.isArray()
                ? conversion.map(
                        element -> text -> ArrayText.format(ArrayText.parse(text, element::apply), Object::toString))
                : conversion;
    }

    /** Returns an error for each timestamptz column whose declared type has no zone, unless the store's zone is UTC. */
    static List<String> findZoneDefects(Connection connection, SourceTable table) throws SQLException {
        List<String> names = table.schema().columns().stream()
                .filter(column -> Set.of(SqlType.Kind.TIMESTAMP, SqlType.Kind.DATE)
                                .contains(getElementType(column.type()).kind())
                        && table.findColumn(column)
                                .filter(source -> source.elementType().equals("timestamptz"))
                                .isPresent())
                .map(ColumnSchema::declaredName)
                .toList();
        Optional<String> zone = names.isEmpty() ? Optional.empty() : findLocalZone(connection);
        return zone.stream()
                .flatMap(name -> names.stream()
                        .map(column ->
                                ("column \"%s\" of %s is timestamptz in a database with TimeZone=%s, but the schema declares it without a time zone:"
                                                + " give it the same type on both sides")
                                        .formatted(column, table.getSqlName(), name)))
                .toList();
    }

    /** Returns a zone other than UTC that the store's sessions may start with. The driver hides the server's own default. */
    private static Optional<String> findLocalZone(Connection connection) throws SQLException {
        boolean canReadFiles = Database.query(
                        connection,
                        "SELECT has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')",
                        row -> row.getBoolean(1))
                .getFirst();
        return Database.query(connection, """
            WITH configured AS (
                SELECT setrole, substr(entry, strpos(entry, '=') + 1) AS zone
                FROM pg_db_role_setting, unnest(setconfig) entry WHERE entry ILIKE 'timezone=%%'
                AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
            SELECT zone FROM configured
            UNION SELECT coalesce(%s, current_setting('log_timezone')) WHERE NOT EXISTS (SELECT FROM configured WHERE setrole = 0)""".formatted(canReadFiles ? FILE_ZONE_SQL : "NULL"), row -> row.getString(1))
                .stream()
                .filter(zone -> !zone.matches("(?i)(Etc/)?(UTC|UCT|GMT|Greenwich|Universal|Zulu)([+-]?0)?"))
                .findFirst();
    }

    private static Optional<UnaryOperator<String>> findElementConversion(String sourceType, SqlType type) {
        boolean isReal = type.kind() == SqlType.Kind.REAL;
        boolean isDouble = type.kind() == SqlType.Kind.DOUBLE;
        if (sourceType.equals("float4") && isDouble) {
            // The shortest text of a real, such as 0.1, denotes another value as a double.
            return Optional.of(text -> Double.toString(Float.parseFloat(text)));
        }
        if (sourceType.equals("float8") && isReal) {
            return Optional.of(text -> {
                double value = Double.parseDouble(text);
                return requireExact(
                        Double.compare((float) value, value) == 0, Float.toString((float) value), text, type);
            });
        }
        if (INTEGER_TYPES.contains(sourceType) && (isReal || isDouble)) {
            return Optional.of(text -> {
                double value = isReal ? Float.parseFloat(text) : Double.parseDouble(text);
                return requireExact(new BigDecimal(value).compareTo(new BigDecimal(text)) == 0, text, text, type);
            });
        }
        if (sourceType.equals("bpchar") && !type.isBlankPadded()) {
            return Optional.of(ValueParser::stripPadding);
        }
        return Optional.empty();
    }

    private static String requireExact(boolean isExact, String converted, String text, SqlType type) {
        if (!isExact) {
            throw ValueParser.createLossError(text, type.getPostgresName());
        }
        return converted;
    }
}
