package dev.carpool.cli;

import dev.carpool.bench.Directories;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.replay.Replayer;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.cli.cluster.AotCaches;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Runs a small cluster that records the classes which each role loads, and builds the AOT caches from that. */
@Command(
        name = "train",
        description =
                "Builds the JVM's AOT caches for this installation and JDK. Nodes then start faster and share more memory.")
final class TrainCommand implements Callable<Integer> {
    private static final ChainSpec CHAIN = new ChainSpec(1, 1, 400, 200, 50, ChainSpec.DEFAULT_END_DATE, 1);
    private static final WorkloadSpec WORKLOAD =
            new WorkloadSpec(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.ALL, 3600, 400, 1, 1);
    private static final ReplayOptions REPLAY = new ReplayOptions(600, 0.1, 0, 0.01, Duration.ofMinutes(1), 1);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("carpool-train");
        try {
            AotCaches caches = new AotCaches(directory.resolve("cluster"));
            Path dataDirectory = directory.resolve("data");
            new DataGenerator(CHAIN, dataDirectory).generateSites(Set.of(), _ -> {});
            LocalCluster cluster = caches.createRecordingCluster();
            cluster.configure(new LocalClusterOptions(
                    dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME),
                    dataDirectory,
                    1,
                    2,
                    null,
                    Map.of("snapshot.interval_ms", "1000", "site.preaggregate_min_rows", "0")));
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(
                            () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
            try {
                cluster.start();
                Chain chain = new Chain(CHAIN);
                new Replayer(ClusterFiles.readEndpoints(cluster.getClusterFile()), chain, REPLAY, _ -> {})
                        .replayTrace(WorkloadGenerator.generate(chain, WORKLOAD), directory.resolve("history.jsonl"));
                System.out.println("Wrote the AOT caches to " + caches.buildCaches(cluster));
            } finally {
                cluster.stop();
            }
        } finally {
            Directories.deleteRecursively(directory);
        }
        return 0;
    }
}
