package dev.carpool.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.ExitCause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"boot-1, 3, EXTERNAL", "boot-2, 0, EXTERNAL", "boot-1, 4, UNKNOWN"})
    void killIsExternalUnlessTheKernelRanOutOfMemory(String bootId, int killCount, ExitCause expected)
            throws IOException {
        assertThat(startProcess("boot-1", 3).getPreviousExit()).isEqualTo(ExitCause.UNKNOWN);

        assertThat(startProcess(bootId, killCount).getPreviousExit()).isEqualTo(expected);
    }

    @Test
    void faultIsReportedOnce() throws IOException {
        startProcess("boot-1", 0);
        Files.writeString(directory.resolve("process"), ProcessFile.FAULT_LINE + "\n");

        assertThat(startProcess("boot-1", 0).getPreviousExit()).isEqualTo(ExitCause.FAULT);
        assertThat(startProcess("boot-1", 0).getPreviousExit()).isEqualTo(ExitCause.EXTERNAL);
    }

    @Test
    void closedHubAndEmptyFileGiveNoCause() throws IOException {
        startProcess("boot-1", 0).close();
        assertThat(startProcess("boot-1", 0).getPreviousExit()).isEqualTo(ExitCause.UNKNOWN);

        Files.writeString(directory.resolve("process"), "");
        assertThat(startProcess("boot-1", 0).getPreviousExit()).isEqualTo(ExitCause.UNKNOWN);
    }

    private ProcessFile startProcess(String bootId, int killCount) throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve("sys/kernel/random")).resolve("boot_id"), bootId + "\n");
        Files.writeString(directory.resolve("vmstat"), "pgfault 7\noom_kill " + killCount + "\n");
        return new ProcessFile(directory.resolve("process"), directory);
    }
}
