package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ImportSummary;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file beside the marker that tells how an embedded site imported its rows, and what they were. It survives the
 * data directory, so that a repeated import can be made in the same way, and compared.
 */
final class ImportRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(ImportRecord.class);
    private static final int FORMAT_VERSION = 1;

    private final Path path;
    private final CatalogSnapshot openedCatalog;
    private volatile @Nullable Content content;

    /** {@code catalog} is the one under which the tables were loaded, or null if that is unknown. */
    record Content(int formatVersion, @Nullable CatalogSnapshot catalog, ImportSummary summary) {}

    /** {@code openedCatalog} stands in for the catalog of an import that an earlier release made. */
    ImportRecord(Path markerFile, CatalogSnapshot openedCatalog) {
        this.openedCatalog = openedCatalog;
        path = markerFile.resolveSibling(markerFile.getFileName() + ".import.json");
        try {
            if (Files.exists(path)) {
                Content stored = ChecksummedJson.decode(Files.readAllBytes(path), Content.class);
                DurableFiles.checkFormatVersion(stored.formatVersion(), FORMAT_VERSION);
                content = stored;
            }
        } catch (IOException e) {
            LOGGER.warn("Ignoring {}, whose summary the hubs also hold: {}", path, e.getMessage());
        }
    }

    Optional<CatalogSnapshot> findCatalog() {
        return Optional.ofNullable(content).map(Content::catalog);
    }

    Optional<ImportSummary> findSummary() {
        return Optional.ofNullable(content).map(Content::summary);
    }

    void save(Database database, ImportSummary summary) {
        if (findSummary().filter(summary::equals).isEmpty() || findCatalog().isEmpty()) {
            Content next = new Content(
                    FORMAT_VERSION,
                    StoredCatalog.findImportCatalog(database)
                            .or(this::findCatalog)
                            .orElse(openedCatalog),
                    summary);
            try {
                DurableFiles.replaceFile(path, ChecksummedJson.encode(next));
            } catch (IOException e) {
                throw DurableFiles.translate(e, path);
            }
            content = next;
        }
    }

    /** Returns the summaries of the tables without commits. It scans those whose columns have changed. */
    static Map<String, ImportSummary.Table> summarizeTables(Database database, StoreTables tables) {
        StoreState state = tables.getState();
        Map<String, ImportSummary.Table> summaries = new TreeMap<>();
        for (VersionedTable table : tables.getTables()) {
            TableSchema schema = table.getSchema();
            if (state.hasCommits(schema.name()) || !AddedTables.isImported(state, schema.name())) {
                continue;
            }
            List<String> columns = schema.columns().stream()
                    .map(column -> SqlText.quoteIdentifier(column.name()))
                    .sorted()
                    .toList();
            String key = ImportSummary.createKey(schema);
            ImportSummary.Table known = state.incarnation().importedTables().get(key);
            try {
                summaries.put(
                        key,
                        known != null && known.layoutHash() == columns.hashCode()
                                ? known
                                : database.query(
                                                "SELECT count(*), CAST(sum(hash(%s)) %% %d AS BIGINT) FROM %s"
                                                        .formatted(
                                                                String.join(", ", columns),
                                                                Long.MAX_VALUE,
                                                                table.getLiveSql()),
                                                row -> new ImportSummary.Table(
                                                        row.getLong(1), columns.hashCode(), row.getLong(2)))
                                        .getFirst());
            } catch (CarpoolException e) {
                LOGGER.warn("Cannot summarize table {}: {}", schema.declaredName(), e.getMessage());
            }
        }
        return summaries;
    }
}
