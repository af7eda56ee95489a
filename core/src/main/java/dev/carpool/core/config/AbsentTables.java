package dev.carpool.core.config;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The setting absent_tables: the tables and {@code table.column} names that a PostgreSQL site is declared to lack. */
public final class AbsentTables {
    private AbsentTables() {}

    public static String getKey(int siteId) {
        return SourceSettings.ABSENT_TABLES.getKey() + "." + siteId;
    }

    public static String getName(TableSchema table, ColumnSchema column) {
        return table.declaredName() + "." + column.declaredName();
    }

    /** Returns a new, sorted set. */
    public static Set<String> getNames(Settings settings, int siteId) {
        Set<String> names = new TreeSet<>(
                settings.findQualified(SourceSettings.ABSENT_TABLES, siteId).orElse(List.of()));
        names.remove("");
        return names;
    }

    /** Throws unless each declaration is of a site that follows PostgreSQL, and has only names of that site's tables. */
    public static void checkSettings(Settings settings, Catalog catalog) {
        Set<String> sourceSiteIds = Set.copyOf(settings.getQualifiers(SourceSettings.SOURCE));
        for (String qualifier : settings.getQualifiers(SourceSettings.ABSENT_TABLES)) {
            if (!sourceSiteIds.contains(qualifier)) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "Setting absent_tables.%s does not name a site that follows PostgreSQL".formatted(qualifier));
            }
            int siteId = Integer.parseInt(qualifier);
            checkNames(getNames(settings, siteId), siteId, catalog);
        }
    }

    /** Returns those of {@code names} that are neither one of {@code tables} nor a column of one. */
    public static Set<String> findUnknownNames(Collection<String> names, List<TableSchema> tables) {
        Set<String> unknownNames = new TreeSet<>(names);
        for (TableSchema table : tables) {
            unknownNames.remove(table.declaredName());
            table.columns().forEach(column -> unknownNames.remove(getName(table, column)));
        }
        return unknownNames;
    }

    /** Throws if one of {@code names} is no table or column of the site. */
    public static void checkNames(Collection<String> names, int siteId, Catalog catalog) {
        Set<String> unknownNames = findUnknownNames(
                names,
                catalog.tables().stream()
                        .filter(table -> table.isReference() == (siteId == SiteLink.REFERENCE_SITE_ID))
                        .toList());
        if (!unknownNames.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "Setting %s names no table or table.column of that site: %s. Write the names without a schema or quotes"
                            .formatted(getKey(siteId), unknownNames));
        }
    }
}
