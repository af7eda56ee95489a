package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Saves the rows of an embedded site whose migration drops a table or column and adds its name again. Nothing records
 * which of the two meanings the writer of a commit intended, so only an operator can decide which rows still count.
 */
final class ReusedNames {
    private ReusedNames() {}

    /**
     * Writes a file for each of {@code tables} that has a name which the catalog of {@code options} uses again. If there
     * is one, it returns the reason with which the store must be fenced before its migration.
     */
    static Optional<String> exportTables(Database database, StoreOptions options, List<VersionedTable> tables) {
        CatalogSnapshot catalog = options.catalog().getSnapshot();
        List<String> descriptions = new ArrayList<>();
        for (VersionedTable table : tables) {
            TableSchema old = table.getSchema();
            List<String> names = catalog.findDeclaredTable(old.declaredName())
                    .map(current -> listReusedNames(old, current))
                    .orElse(List.of());
            if (!names.isEmpty()) {
                Path file = findUnusedPath(
                        options.getUnconvertedDirectory(),
                        old.declaredName().replaceAll("\\W", "_") + "." + catalog.version());
                exportRows(database, table, file);
                descriptions.add("%s (unconverted/%s)".formatted(String.join(", ", names), file.getFileName()));
            }
        }
        return descriptions.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        ("This site has commits under names that were dropped and added again up to catalog_version=%d: %s."
                                        + " Those files in its data directory have the earlier rows. Recover with mode=accept, and commit again the rows that still count.")
                                .formatted(catalog.version(), String.join("; ", descriptions)));
    }

    private static List<String> listReusedNames(TableSchema old, TableSchema current) {
        if (!old.isSameTable(current)) {
            return List.of("table " + old.declaredName());
        }
        return old.columns().stream()
                .filter(column -> !current.findDeclaredColumn(column.declaredName())
                        .map(column::isSameColumn)
                        .orElse(true))
                .map(column -> "column %s.%s".formatted(old.declaredName(), column.declaredName()))
                .toList();
    }

    /** An earlier export may be the only copy of its rows, so none is replaced. */
    private static Path findUnusedPath(Path directory, String prefix) {
        for (int index = 0; ; index++) {
            Path file = directory.resolve("%s.%d.csv".formatted(prefix, index));
            if (!Files.exists(file)) {
                return file;
            }
        }
    }

    /** Durably writes the current rows as CSV, each with the version of its commit. */
    private static void exportRows(Database database, VersionedTable table, Path file) {
        String columnsSql = VersionedTable.joinSql(
                table.getSchema().columns(),
                column -> "CAST(%s AS VARCHAR) AS %s"
                        .formatted(ZeroSigns.getValueSql("", column), quoteIdentifier(column.declaredName())));
        try {
            DurableFiles.createDirectories(Objects.requireNonNull(file.getParent()));
            database.execute("COPY (SELECT %s, %s FROM %s) TO %s"
                    .formatted(
                            columnsSql,
                            VersionedTable.ADDED,
                            table.getLiveSql(),
                            SqlText.quoteLiteral(file.toString())));
            try (FileChannel channel = FileChannel.open(file)) {
                channel.force(true);
            }
            DurableFiles.syncParentDirectory(file);
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
    }
}
