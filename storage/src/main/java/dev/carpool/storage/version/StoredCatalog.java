package dev.carpool.storage.version;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;

/** The catalog that describes the store's tables and commit log. It changes in the same transaction as they do. */
final class StoredCatalog {
    /** Marks the tables of format 1, which were checked against their digest and await their migration. */
    private static final long RECONSTRUCTED_VERSION = -1;

    private StoredCatalog() {}

    static void save(Connection connection, CatalogSnapshot catalog) throws SQLException {
        Database.execute(
                connection,
                "CREATE OR REPLACE TABLE store.catalog AS SELECT %s AS json"
                        .formatted(SqlText.quoteLiteral(Json.toText(catalog))));
    }

    /** Returns the stored catalog, which must be an earlier or later version of the configured one. */
    static CatalogSnapshot read(Database database, CatalogSnapshot configured) throws JsonProcessingException {
        CatalogSnapshot stored = Json.MAPPER.readValue(
                database.query("SELECT json FROM store.catalog", row -> row.getString(1))
                        .getFirst(),
                CatalogSnapshot.class);
        checkRelated(stored.version() == RECONSTRUCTED_VERSION
                || configured.descendsFrom(stored.computeId())
                || stored.descendsFrom(configured.computeId()));
        return stored.version() == configured.version() ? configured : stored;
    }

    /**
     * Format 1 has only a digest of its tables, which are those of catalog version 0. A later catalog still knows them
     * by their names.
     */
    static CatalogSnapshot readFormat1(Database database, StoreOptions options, String expectedDigest) {
        CatalogSnapshot configured = options.catalog().getSnapshot();
        CatalogSnapshot initial = configured.version() == 0
                ? configured
                : new CatalogSnapshot(
                        RECONSTRUCTED_VERSION,
                        database
                                .query(
                                        "SELECT table_name FROM duckdb_tables() WHERE schema_name = 'live'",
                                        row -> row.getString(1))
                                .stream()
                                .flatMap(name -> configured.findTable(name).stream())
                                .map(table -> readStoredColumns(database, table))
                                .toList(),
                        List.of());
        checkRelated(
                computeFormat1Digest(options.withCatalog(initial).getTables()).equals(expectedDigest));
        return initial;
    }

    private static TableSchema readStoredColumns(Database database, TableSchema table) {
        List<String> names = database.query(
                "SELECT column_name FROM duckdb_columns() WHERE schema_name = 'live' AND table_name = ? ORDER BY column_index",
                row -> row.getString(1),
                table.name());
        return new TableSchema(
                table.name(),
                names.stream().flatMap(name -> table.findColumn(name).stream()).toList(),
                table.primaryKey(),
                table.siteColumn());
    }

    private static String computeFormat1Digest(List<TableSchema> tables) {
        return Json.computeDigest(tables.stream()
                        .sorted(Comparator.comparing(TableSchema::name))
                        .map(table -> List.<Object>of(
                                table.name(),
                                table.primaryKey(),
                                String.valueOf(table.siteColumn()),
                                table.columns().stream()
                                        .map(column -> List.of(
                                                column.name(),
                                                column.type().getPostgresName(),
                                                column.type().getDuckDbType(),
                                                column.isNullable()))
                                        .toList()))
                        .toList())
                .toString();
    }

    private static void checkRelated(boolean isRelated) {
        if (!isRelated) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "The data directory was created for another schema. Restore the previous node.json, and change the schema with cluster apply or cluster set-schema");
        }
    }
}
