package dev.carpool.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveCatalogTest {
    private static final CatalogSnapshot INITIAL = new CatalogSnapshot(0, List.of(createTable("1")), List.of());
    private static final CatalogSnapshot CHANGED =
            SchemaChange.derive(INITIAL, List.of(createTable("5"))).catalog();

    @TempDir
    Path directory;

    @Test
    void aHubForgetsItsSavedCatalogWithItsDataDirectory() throws IOException {
        LiveCatalog.open(createConfig(Role.HUB)).update(CHANGED);
        assertThat(LiveCatalog.open(createConfig(Role.SITE)).getSnapshot()).isEqualTo(CHANGED);
        Path dataFile = Files.createDirectories(directory.resolve("data/retained"));
        assertThat(LiveCatalog.open(createConfig(Role.HUB)).getSnapshot()).isEqualTo(CHANGED);

        Files.delete(dataFile);
        assertThat(LiveCatalog.open(createConfig(Role.HUB)).getSnapshot()).isEqualTo(INITIAL);
        Files.createDirectory(dataFile);
        assertThat(LiveCatalog.open(createConfig(Role.HUB)).getSnapshot()).isEqualTo(INITIAL);
    }

    @Test
    void refusesASavedCatalogWithAFlippedBit() throws IOException {
        LiveCatalog.open(createConfig(Role.SITE)).update(CHANGED);
        Path file = directory.resolve("marker.catalog.json");
        Files.writeString(file, Files.readString(file).replace("\"5\"", "\"7\""));
        assertThatThrownBy(() -> LiveCatalog.open(createConfig(Role.SITE))).hasMessageContaining("crc32c");
    }

    private static TableSchema createTable(String defaultText) {
        ColumnSchema column = new ColumnSchema("units", SqlType.INTEGER, true)
                .withDefault(new ColumnSchema.DefaultValue(defaultText));
        return new TableSchema("sales", List.of(column), List.of(), null);
    }

    private NodeConfig createConfig(Role role) {
        return new NodeConfig(
                "node",
                role,
                0,
                "127.0.0.1",
                0,
                0,
                directory.resolve("data"),
                null,
                directory.resolve("marker"),
                new TlsFiles(directory, directory, directory),
                List.of(),
                INITIAL,
                new Topology(List.of(), List.of(), List.of(), 1000),
                Settings.EMPTY);
    }
}
