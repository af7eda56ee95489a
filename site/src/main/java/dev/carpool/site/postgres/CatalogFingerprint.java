package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.site.postgres.SourceCatalog.SourceTable;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * Reveals the DDL that changes rows without replicating them.
 *
 * @param structure a digest of the tables, the followed columns and their types, the partitions and the publication
 * @param columnVersions a digest that any ALTER COLUMN of a followed column changes
 * @param files a digest that any rewrite of a table changes
 */
record CatalogFingerprint(List<String> tableNames, UUID structure, UUID columnVersions, UUID files) {
    /** One table's contribution to each digest. */
    record Inputs(String structure, String columnVersions, String file) {}

    static CatalogFingerprint of(List<SourceTable> tables) {
        return new CatalogFingerprint(
                tables.stream().map(table -> table.schema().name()).toList(),
                digest(tables, Inputs::structure),
                digest(tables, Inputs::columnVersions),
                digest(tables, Inputs::file));
    }

    /**
     * Returns whether the stream carries every change of rows since {@code earlier}. SET STATISTICS alters a column, and
     * VACUUM FULL and TRUNCATE rewrite a table, but only ALTER COLUMN TYPE ... USING does both.
     */
    boolean isContinuationOf(CatalogFingerprint earlier) {
        return structure.equals(earlier.structure)
                && (columnVersions.equals(earlier.columnVersions) || files.equals(earlier.files));
    }

    private static UUID digest(List<SourceTable> tables, Function<Inputs, String> input) {
        return UUID.nameUUIDFromBytes(tables.stream()
                .map(SourceTable::fingerprintInputs)
                .map(input)
                .toList()
                .toString()
                .getBytes(UTF_8));
    }
}
