package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Format 1 of {@link SourcePosition}, which has three digests of the whole catalog. */
record SourcePositionV1(long lsn, long commitMicros, Fingerprint fingerprint) {
    private static final String DIGEST_INPUTS_SQL = """
            SELECT concat_ws('/', c.oid, columns.types, parts.files, p.xmin || '/' || p.oid,
                       (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid)),
                   coalesce(columns.versions, ''), c.relfilenode
            FROM pg_class c, pg_publication p,
            LATERAL (SELECT string_agg(a.xmin::text, ',' ORDER BY attnum) AS versions,
                            string_agg(concat_ws(':', attname, attnum, atttypid, (
                                SELECT string_agg(enumlabel, ',' ORDER BY oid) FROM pg_enum WHERE enumtypid = atttypid)),
                                ',' ORDER BY attnum) AS types
                     FROM pg_attribute a WHERE attrelid = c.oid AND attname = ANY (?::text[])) columns,
            LATERAL (SELECT string_agg(concat_ws(':', oid, relfilenode, i.xmin), ',' ORDER BY oid) AS files
                     FROM pg_partition_tree(c.oid) JOIN pg_class ON oid = relid JOIN pg_inherits i ON inhrelid = oid
                     WHERE level > 0) parts
            WHERE c.oid = ? AND pubname = ?""";

    record Fingerprint(List<String> tableNames, UUID structure, UUID columnVersions, UUID files) {}

    /** Takes the fingerprints of a catalog that was read earlier, if no DDL has changed rows since this position. */
    SourcePosition migrate(Connection source, SourceCatalog catalog, String publication) throws SQLException {
        List<List<String>> inputs = new ArrayList<>();
        Map<String, TableFingerprint> tables = new HashMap<>();
        for (String name : fingerprint.tableNames) {
            SourceTable table = catalog.findTable(candidate ->
                            SourcePosition.getKey(candidate.schema()).equals(name))
                    .orElse(null);
            if (table != null) {
                if (table.schema().columns().stream().anyMatch(table::isWidenedReal)) {
                    throw new CopyRequiredException(
                            "Format 1 stored the real values of %s inexactly.".formatted(table.getSqlName()));
                }
                String[] columnNames = table.relation().columns().keySet().toArray(String[]::new);
                inputs.addAll(Database.query(
                        source,
                        DIGEST_INPUTS_SQL,
                        row -> List.of(row.getString(1), row.getString(2), row.getString(3)),
                        columnNames,
                        table.relation().oid(),
                        publication));
                tables.put(name, table.getFingerprint());
            }
        }
        if (!computeDigest(inputs, 0).equals(fingerprint.structure)
                || !(computeDigest(inputs, 1).equals(fingerprint.columnVersions)
                        || computeDigest(inputs, 2).equals(fingerprint.files))) {
            throw new CopyRequiredException(
                    "A table, a column's type, a partition or the publication changed in PostgreSQL.");
        }
        return new SourcePosition(
                SourcePosition.FORMAT_VERSION,
                lsn,
                commitMicros,
                catalog.snapshot().xmin(),
                tables);
    }

    private static UUID computeDigest(List<List<String>> inputs, int index) {
        return UUID.nameUUIDFromBytes(
                inputs.stream().map(row -> row.get(index)).toList().toString().getBytes(UTF_8));
    }
}
