package dev.carpool.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.rpc.RpcHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitIndexStoreTest {
    @TempDir
    Path directory;

    @Test
    void markSurvivesADeposedLeaderAndARestart() {
        CommitIndexStore.Marks highest = new CommitIndexStore.Marks(new CommitMark(2, 9), new CommitMark(2, 8));
        try (CommitIndexStore commitIndexStore = startCommitIndexStore()) {
            commitIndexStore.exchangeMark(new CommitIndexStore.Request(highest, 0, 0));
            commitIndexStore.exchangeMark(new CommitIndexStore.Request(
                    new CommitIndexStore.Marks(new CommitMark(1, 12), CommitMark.NONE), 0, 0));
        }

        try (CommitIndexStore commitIndexStore = startCommitIndexStore()) {
            assertThat(commitIndexStore
                            .exchangeMark(new CommitIndexStore.Request(CommitIndexStore.Marks.NONE, 0, 0))
                            .marks())
                    .isEqualTo(highest);
        }
    }

    private CommitIndexStore startCommitIndexStore() {
        NodeConfig config = new NodeConfig(
                "hub-1",
                Role.HUB,
                0,
                "127.0.0.1",
                0,
                0,
                directory,
                null,
                directory.resolve("marker"),
                new TlsFiles(directory, directory, directory),
                List.of(),
                Catalog.of(List.of()),
                new Topology(List.of(), List.of(), List.of(), 0),
                new Settings(Map.of()));
        return new CommitIndexStore(config, new LiveTopology(config), new RpcHandlers());
    }
}
