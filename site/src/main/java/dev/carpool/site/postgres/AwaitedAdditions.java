package dev.carpool.site.postgres;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.storage.version.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tables and columns that were added to the schema after the site's first start, and that its database has not had
 * since. The file is beside the marker, so that a new copy still tells them from those that the database has lost.
 */
final class AwaitedAdditions {
    private static final int FORMAT_VERSION = 1;

    private final Path file;
    private Content content;

    /**
     * The file's JSON.
     *
     * @param catalogVersion the latest catalog whose additions were recorded
     * @param startMillisByName when the site learned of each addition, by {@link AbsentTables#getName}
     */
    record Content(int formatVersion, long catalogVersion, Map<String, Long> startMillisByName) {}

    /** A store with {@code positionJson} but no file is of an earlier release, and awaits the additions that it never had. */
    AwaitedAdditions(StoreOptions options, Optional<String> positionJson) {
        file = options.markerFile().resolveSibling(options.markerFile().getFileName() + ".additions.json");
        try {
            if (Files.exists(file)) {
                content = Json.MAPPER.readValue(Files.readAllBytes(file), Content.class);
                DurableFiles.checkFormatVersion(content.formatVersion, FORMAT_VERSION);
                return;
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
        Map<String, Long> additions = new TreeMap<>();
        if (positionJson.isPresent()) {
            additions.putAll(findAdditions(options, 0));
            options.getTables().forEach(table -> removeFollowedNames(additions, table, positionJson.get()));
        }
        content = new Content(FORMAT_VERSION, options.catalog().getSnapshot().version(), additions);
        writeFile(file, content);
    }

    Map<String, Long> getStartMillisByName() {
        return content.startMillisByName;
    }

    /** Adds what the catalog of {@code options} has gained since the last call. */
    void recordAdditions(StoreOptions options) {
        long catalogVersion = options.catalog().getSnapshot().version();
        if (catalogVersion > content.catalogVersion) {
            Map<String, Long> additions = new TreeMap<>(content.startMillisByName);
            additions.putAll(findAdditions(options, content.catalogVersion));
            saveContent(new Content(FORMAT_VERSION, catalogVersion, additions));
        }
    }

    /** Removes the names that the database has, so that their later loss is an error. */
    void removeNames(Set<String> presentNames) {
        Map<String, Long> additions = new TreeMap<>(content.startMillisByName);
        if (additions.keySet().removeAll(presentNames)) {
            saveContent(new Content(FORMAT_VERSION, content.catalogVersion, additions));
        }
    }

    private static Map<String, Long> findAdditions(StoreOptions options, long earlierCatalogVersion) {
        Map<String, Long> additions = new TreeMap<>();
        long nowMillis = options.clock().millis();
        for (TableSchema table : options.getTables()) {
            if (table.addedVersion() > earlierCatalogVersion) {
                additions.put(table.declaredName(), nowMillis);
            }
            for (ColumnSchema column : table.columns()) {
                if (column.addedVersion() > earlierCatalogVersion) {
                    additions.put(AbsentTables.getName(table, column), nowMillis);
                }
            }
        }
        return additions;
    }

    private static void removeFollowedNames(Map<String, Long> additions, TableSchema table, String positionJson) {
        SourcePosition.findFingerprint(positionJson, table).ifPresent(_ -> {
            additions.remove(table.declaredName());
            for (ColumnSchema column : table.columns()) {
                if (SourcePosition.hasHadColumn(positionJson, table, column)) {
                    additions.remove(AbsentTables.getName(table, column));
                }
            }
        });
    }

    private void saveContent(Content newContent) {
        writeFile(file, newContent);
        content = newContent;
    }

    private static void writeFile(Path file, Content content) {
        try {
            DurableFiles.replaceFile(file, Json.MAPPER.writeValueAsBytes(content));
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
    }
}
