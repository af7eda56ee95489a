package dev.carpool.bench.baseline;

import dev.carpool.bench.JsonLinesFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Measures baselines one after another, and rewrites the table, the plot and the figures after each. */
public final class Comparison {
    private static final JsonLinesFormat<BaselineResult> RESULT_FORMAT =
            new JsonLinesFormat<>("carpool-bench", 1, BaselineResult.class);

    /** Where the peers are installed. */
    public record PeerPrograms(Path clickHouseServer, Path postgresDirectory) {}

    private Comparison() {}

    public static List<BaselineResult> runBaselines(
            List<Baseline> baselines,
            BenchSpec spec,
            ClusterLauncher launcher,
            PeerPrograms programs,
            Consumer<String> progress)
            throws IOException, InterruptedException {
        Files.createDirectories(spec.directory());
        CarpoolBaselines clusters = new CarpoolBaselines(spec, launcher, progress);
        Path resultFile = spec.directory().resolve("results.jsonl");
        List<BaselineResult> results = new ArrayList<>();
        if (spec.keepsCluster() && Files.exists(resultFile)) {
            RESULT_FORMAT.read(resultFile).stream()
                    .filter(result -> !baselines.contains(result.baseline())
                            && result.curve().getDurationMs() == spec.durationMs())
                    .forEach(results::add);
        }
        for (Baseline baseline : baselines) {
            progress.accept("Measuring %s on a trace of %,d queries"
                    .formatted(baseline, spec.trace().size()));
            results.add(
                    switch (baseline) {
                        case CENTRAL_COPY -> CentralCopy.measureBytes(spec, progress);
                        case CLICKHOUSE ->
                            PeerBaseline.measureBytes(baseline, programs.clickHouseServer(), spec, progress);
                        case POSTGRES_FDW ->
                            PeerBaseline.measureBytes(baseline, programs.postgresDirectory(), spec, progress);
                        case FULL, NONE, CACHE, WINDOW -> clusters.measureBytes(baseline);
                    });
            RESULT_FORMAT.write(resultFile, results);
            Files.writeString(spec.directory().resolve("table.md"), ResultTable.formatResults(results));
            Files.writeString(spec.directory().resolve("bytes.svg"), BytePlot.drawResults(results));
        }
        return results;
    }
}
