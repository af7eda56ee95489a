package dev.carpool.bench.baseline;

import dev.carpool.bench.replay.ClusterEndpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Starts an empty Carpool cluster on the benchmark's data. */
@FunctionalInterface
public interface ClusterLauncher {
    /** A running cluster. */
    interface Cluster extends AutoCloseable {
        ClusterEndpoints readEndpoints() throws IOException;

        /** Stops every node. */
        @Override
        void close() throws IOException;
    }

    Cluster startCluster(Path directory, Map<String, String> settings) throws IOException, InterruptedException;
}
