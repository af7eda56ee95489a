package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shard benchmark on tiny data. It runs as a process, since it changes its own CPU affinity. */
class BenchShardIT {
    @Test
    void reportsCheckedFiguresOfCarpoolAndThePeer(@TempDir Path directory) throws Exception {
        Path reportFile = directory.resolve("report.json");
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("carpool.home") + "/bin/carpool",
                "bench-shard",
                "--directory=" + directory,
                "--report=" + reportFile));
        command.addAll(List.of(
                "--stores=2",
                "--days=30",
                "--lines-per-day=50",
                "--products=100",
                "--rate=500",
                "--gap=1",
                "--period=1"));
        command.addAll(List.of("--one-store-queries=50", "--phases=cold-burst,new-burst,period,one-store"));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output)
                .contains("The period was shortened to 1 s", "\nmisses=0\n")
                .endsWith("\nviolations=0\n");
        JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
        assertThat(report.at("/summary/compared")).isEqualTo(report.at("/summary/queries"));
        assertThat(List.of(
                        "/summary/compared",
                        "/summary/cold_p99_s",
                        "/summary/new_hub_ratio",
                        "/summary/repeated_all_ratio",
                        "/summary/period_extrapolated_cpu_s",
                        "/summary/one_store_per_s",
                        "/summary/link_mb",
                        "/summary/hub_disk_mb",
                        "/summary/hub_resident_mb",
                        "/steps/0/hub_rows_read",
                        "/steps/0/site_rows_read",
                        "/steps/0/planning_seconds",
                        "/peer/new-burst/cpu_seconds_by_class/roll-up"))
                .allSatisfy(pointer ->
                        assertThat(report.at(pointer).asDouble()).as(pointer).isPositive());
    }
}
