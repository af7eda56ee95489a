package dev.carpool.bench.baseline;

import dev.carpool.bench.replay.ClusterEndpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Starts a Carpool cluster on the benchmark's data, with empty hubs and ledgers. The directory may have an earlier one. */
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
