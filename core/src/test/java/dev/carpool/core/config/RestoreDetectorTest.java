package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreDetectorTest {
    @TempDir
    private Path directory;

    @Test
    void newRestartedAndRenamedNodesAreNotRestored() throws IOException {
        assertThat(startNode("node").isRestored()).isFalse();
        assertThat(startNode("node").isRestored()).isFalse();
        Files.move(directory.resolve("node"), directory.resolve("renamed"));
        assertThat(startNode("renamed").isRestored()).isFalse();
    }

    @Test
    void copyIsRestoredAcrossRestartsUntilConfirmed() throws IOException {
        startNode("node");
        Files.createDirectory(directory.resolve("copy"));
        // Birth times have the resolution of the kernel's tick.
        do {
            Files.copy(
                    getStampFile("node"),
                    getStampFile("copy"),
                    StandardCopyOption.COPY_ATTRIBUTES,
                    StandardCopyOption.REPLACE_EXISTING);
        } while (Files.getAttribute(getStampFile("copy"), "creationTime")
                .equals(Files.getAttribute(getStampFile("node"), "creationTime")));

        assertThat(startNode("copy").isRestored()).isTrue();
        assertThat(startNode("copy").isRestored()).isTrue();
        startNode("copy").confirmState();
        assertThat(startNode("copy").isRestored()).isFalse();
    }

    @Test
    void backupCopiedOverExistingFilesIsRestored() throws IOException {
        startNode("node");
        byte[] backup = Files.readAllBytes(getStampFile("node"));
        for (int i = 0; i < 1000 && Arrays.equals(backup, Files.readAllBytes(getStampFile("node"))); i++) {
            startNode("node");
        }
        Files.write(getStampFile("node"), backup);
        assertThat(startNode("node").isRestored()).isTrue();
    }

    @Test
    void declarationSurvivesStopOfRunningNode() {
        RestoreDetector runningNode = startNode("node");
        new RestoreDetector(directory.resolve("node/bootstrap.marker")).markRestored();
        runningNode.renewStamp();
        assertThat(startNode("node").isRestored()).isTrue();
    }

    @Test
    void stampWithoutBirthTimeIsNotRestored() throws IOException {
        startNode("node");
        Files.writeString(getStampFile("node"), "format=1 birth_time=1970-01-01T00:00:00Z\n");
        assertThat(startNode("node").isRestored()).isFalse();
    }

    private RestoreDetector startNode(String name) {
        RestoreDetector detector = new RestoreDetector(directory.resolve(name).resolve("bootstrap.marker"));
        detector.renewStamp();
        return detector;
    }

    private Path getStampFile(String name) {
        return directory.resolve(name).resolve("bootstrap.marker.stamp");
    }
}
