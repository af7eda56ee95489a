package dev.carpool.cli;

import dev.carpool.bench.peer.StarQuery;
import dev.carpool.bench.workload.TraceQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a query trace. */
@Command(
        name = "workload",
        description = "Writes a seeded query trace for a generated chain, as JSON lines.",
        showDefaultValues = true)
final class WorkloadCommand implements Callable<Integer> {
    @Option(
            names = "--data",
            required = true,
            paramLabel = "DATA_DIR",
            description = "Only its chain.json or hotels.json is read.")
    private Path dataDirectory = Path.of("");

    @Option(names = "--output", required = true, paramLabel = "FILE")
    private Path outputFile = Path.of("");

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--peer-queries", description = "Keeps only the queries that are rewritten for the peers.")
    private boolean isPeerQueriesOnly;

    @Override
    public Integer call() throws IOException {
        List<TraceQuery> queries = workload.generateTrace(dataDirectory).stream()
                .filter(query ->
                        !isPeerQueriesOnly || StarQuery.parse(query.sql()).isPresent())
                .toList();
        TraceQuery.FILE_FORMAT.write(outputFile, queries);
        System.out.printf(
                "Wrote %,d queries (%,d distinct) to %s%n",
                queries.size(), queries.stream().map(TraceQuery::sql).distinct().count(), outputFile);
        return 0;
    }
}
