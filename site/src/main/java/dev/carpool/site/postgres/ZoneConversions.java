package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the columns that have a time zone on one side only. The site converts their values in UTC. */
final class ZoneConversions {
    /** Matches a {@link TableFingerprint.Column#identity} whose types include timestamptz, with oid 1184. */
    private static final Pattern ZONED_IDENTITY = Pattern.compile(".*/([^/]*,)?1184(,[^/]*)?");

    private ZoneConversions() {}

    /**
     * Returns an error for each column that has a time zone on one side only, unless the store's zone is UTC.
     *
     * @param acceptsUnknownZone whether a zone that cannot be read is no error, since only those columns' queries fail
     */
    static List<String> findDefects(Connection connection, SourceTable table, boolean acceptsUnknownZone)
            throws SQLException {
        SourceZone zone = SourceZone.read(connection, List.of(table));
        if (zone.isUtc() || (zone.isUnknown() && acceptsUnknownZone)) {
            return List.of();
        }
        return findConvertedColumns(table).stream()
                .map(column -> describeDefect(table, column, zone.describe()))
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

    static List<ColumnSchema> findConvertedColumns(SourceTable table) {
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
}
