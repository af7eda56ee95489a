package dev.carpool.site.postgres;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the PostgreSQL catalog says about the site's tables. A table that the search path does not find is absent. */
record SourceCatalog(List<SourceTable> tables) {
    private static final String TABLES_SQL = """
            SELECT expected.name, c.oid, c.oid::regclass::text AS sql_name, greatest(c.reltuples, 0)::bigint AS row_estimate,
                   c.relpersistence = 'p' AND (c.relkind = 'p' OR (c.relkind = 'r' AND NOT EXISTS (
                       SELECT FROM pg_inherits WHERE inhparent = c.oid))) AS is_ordinary,
                   has_table_privilege(c.oid, 'SELECT') AND NOT row_security_active(c.oid) AS is_readable,
                   c.relreplident IN ('d', 'f') AND coalesce(parts.has_identity, true) AS has_identity,
                   EXISTS (SELECT FROM pg_publication_tables t JOIN pg_publication p USING (pubname)
                           WHERE pubname = ? AND t.schemaname = n.nspname AND t.tablename = c.relname
                             AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
                             AND rowfilter IS NULL AND attnames::text[] @> coalesce(columns.names, '{}')) AS is_published,
                   coalesce(columns.names, '{}') AS column_names,
                   ARRAY(SELECT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid
                         AND attnum = ANY (indkey[0:indnkeyatts - 1])
                         WHERE indrelid = c.oid AND indisprimary AND indimmediate) AS key_names,
                   concat_ws('/', c.oid, columns.types, parts.files,
                       (SELECT xmin || '/' || oid FROM pg_publication WHERE pubname = ?),
                       (SELECT r.oid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
                        WHERE pubname = ? AND prrelid = c.oid)) AS structure,
                   coalesce(columns.versions, '') AS column_versions, c.relfilenode
            FROM (SELECT name, array_agg(column_name) AS column_names
                  FROM unnest(?::text[], ?::text[]) AS pairs (name, column_name) GROUP BY name) expected
            JOIN pg_class c ON c.oid = to_regclass(quote_ident(expected.name))
            JOIN pg_namespace n ON n.oid = c.relnamespace,
            LATERAL (SELECT array_agg(attname::text) AS names, string_agg(a.xmin::text, ',' ORDER BY attnum) AS versions,
                            string_agg(concat_ws(':', attname, attnum, atttypid, (
                                SELECT string_agg(enumlabel, ',' ORDER BY oid) FROM pg_enum WHERE enumtypid = atttypid)),
                                ',' ORDER BY attnum) AS types
                     FROM pg_attribute a
                     WHERE attrelid = c.oid AND attname = ANY (expected.column_names) AND attgenerated = '') columns,
            LATERAL (WITH RECURSIVE tree (oid) AS (
                         SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid
                         UNION ALL SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid)
                     SELECT bool_and(relreplident IN ('d', 'f') AND relpersistence = 'p') AS has_identity,
                            string_agg(concat_ws(':', oid, relfilenode, i.xmin), ',' ORDER BY oid) AS files
                     FROM tree JOIN pg_class USING (oid) JOIN pg_inherits i ON inhrelid = oid) parts
            ORDER BY expected.name""";

    /**
     * One table at the source.
     *
     * @param sqlName the name, quoted for PostgreSQL
     * @param defects why the table cannot be followed, apart from its publication
     */
    record SourceTable(
            TableSchema schema,
            long oid,
            String sqlName,
            long rowEstimate,
            boolean isPublished,
            List<String> defects,
            CatalogFingerprint.Inputs fingerprintInputs) {}

    static SourceCatalog read(Connection connection, List<TableSchema> schemas, String publication)
            throws SQLException {
        Catalog catalog = Catalog.of(schemas);
        String[] tableNames = schemas.stream()
                .flatMap(schema -> schema.columns().stream().map(_ -> schema.name()))
                .toArray(String[]::new);
        String[] columnNames = schemas.stream()
                .flatMap(schema -> schema.columns().stream().map(ColumnSchema::name))
                .toArray(String[]::new);
        return new SourceCatalog(Database.query(
                connection,
                TABLES_SQL,
                row -> readTable(row, catalog.getTable(row.getString("name"))),
                publication,
                publication,
                publication,
                tableNames,
                columnNames));
    }

    Optional<SourceTable> findTable(Predicate<SourceTable> predicate) {
        return tables.stream().filter(predicate).findFirst();
    }

    CatalogFingerprint getFingerprint() {
        return CatalogFingerprint.of(tables);
    }

    private static SourceTable readTable(ResultSet row, TableSchema schema) throws SQLException {
        String name = row.getString("sql_name");
        List<String> defects = new ArrayList<>();
        if (!row.getBoolean("is_ordinary")) {
            defects.add("%s must be a logged or partitioned table without inheritance children".formatted(name));
        }
        if (!row.getBoolean("is_readable")) {
            defects.add(
                    "the user cannot read all rows of %1$s: GRANT SELECT ON %1$s, and BYPASSRLS if it has row security"
                            .formatted(name));
        }
        if (!row.getBoolean("has_identity")) {
            defects.add(
                    "%1$s and its partitions need ALTER TABLE %1$s REPLICA IDENTITY DEFAULT (or FULL)".formatted(name));
        }
        Set<String> columns = readNames(row, "column_names");
        schema.columns().stream()
                .filter(column -> !columns.contains(column.name()))
                .forEach(column ->
                        defects.add("%s has no column \"%s\", or it is generated".formatted(name, column.name())));
        Set<String> sourceKey = readNames(row, "key_names");
        if (sourceKey.isEmpty()
                || schema.primaryKey().isEmpty()
                || !removeSiteColumn(sourceKey, schema).equals(removeSiteColumn(schema.primaryKey(), schema))) {
            defects.add(
                    "%s needs the same non-deferrable primary key in both schemas, but it is %s in PostgreSQL and %s in Carpool"
                            .formatted(name, sourceKey, schema.primaryKey()));
        }
        return new SourceTable(
                schema,
                row.getLong("oid"),
                name,
                row.getLong("row_estimate"),
                row.getBoolean("is_published"),
                defects,
                new CatalogFingerprint.Inputs(
                        row.getString("structure"), row.getString("column_versions"), row.getString("relfilenode")));
    }

    private static Set<String> readNames(ResultSet row, String column) throws SQLException {
        return new TreeSet<>(List.of((String[]) row.getArray(column).getArray()));
    }

    private static Set<String> removeSiteColumn(Collection<String> key, TableSchema schema) {
        return key.stream().filter(name -> !name.equals(schema.siteColumn())).collect(Collectors.toSet());
    }
}
