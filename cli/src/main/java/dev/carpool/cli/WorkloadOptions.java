package dev.carpool.cli;

import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TracePhase;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select a generated workload. */
final class WorkloadOptions {
    @Option(names = "--workload", paramLabel = "KIND", description = "One of ${COMPLETION-CANDIDATES}.")
    private WorkloadSpec.Kind kind = WorkloadSpec.Kind.MIXED;

    @Option(names = "--templates", paramLabel = "GROUP", description = "One of ${COMPLETION-CANDIDATES}.")
    private QueryTemplate.Group templates = QueryTemplate.Group.STANDARD;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of the trace.")
    private int durationSeconds = 3600;

    @Option(names = "--rate", paramLabel = "N", description = "Queries per hour.")
    private int queriesPerHour = WorkloadSpec.PEAK_QUERIES_PER_HOUR;

    @Option(names = "--burst-size", paramLabel = "N", description = "Queries in a cold burst.")
    private int burstSize = 2000;

    @Option(names = "--seed", paramLabel = "N")
    private long seed = 1;

    @Option(names = "--without-bursts", description = "Keeps only the queries between bursts.")
    private boolean isWithoutBursts;

    List<TraceQuery> generateTrace(Path dataDirectory) throws IOException {
        return WorkloadGenerator.generate(dataDirectory, toSpec()).stream()
                .filter(query -> !isWithoutBursts || query.phase() == TracePhase.BETWEEN_BURSTS)
                .toList();
    }

    WorkloadSpec toSpec() {
        return new WorkloadSpec(kind, templates, durationSeconds, queriesPerHour, burstSize, seed);
    }
}
