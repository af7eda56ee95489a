package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonFilesTest {
    @Test
    void putsSettingsIntoTheTargetOfASymbolicLink(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("target.json"), "{}");
        Path link = Files.createSymbolicLink(directory.resolve("topology.json"), target);

        JsonFiles.putSettings(link, Map.of("absent_tables.7", "stock"));

        assertThat(link).isSymbolicLink();
        assertThat(target).content().contains("absent_tables.7");
    }
}
