package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class QueryLogTest {
    @TempDir
    Path directory;

    @Test
    void outcomesAreSynchronizedBeforeTheFirstSnapshot() throws InterruptedException {
        CompletableFuture<List<String>> snapshotFiles = new CompletableFuture<>();
        QueryLog.OutcomeListener listener = new QueryLog.OutcomeListener() {
            @Override
            public void recordOutcome(QueryRecord.Active query, Outcome outcome) {}

            @Override
            public void synchronizeOutcomes() {
                snapshotFiles.complete(
                        Stream.of(directory.resolve("data/query-log").toFile().listFiles())
                                .flatMap(group -> Stream.of(new File(group, "sm").list()))
                                .toList());
            }
        };
        NodeConfig config = createConfig();
        try (QueryLog log = QueryLog.start(config, new LiveTopology(config), listener)) {
            log.addCommitMark("hub-1", 1, CommitIndexStore.Marks.NONE, false);
            while (!snapshotFiles.isDone()) {
                var _ = log.append(new Command.Barrier());
                Thread.sleep(20);
            }
        }

        assertThat(snapshotFiles.join()).isEmpty();
    }

    @Test
    void leaderDatesAChangeByItsClock() {
        NodeConfig config = createConfig();
        try (QueryLog log = QueryLog.start(config, new LiveTopology(config), new QueryLog.OutcomeListener() {
            @Override
            public void recordOutcome(QueryRecord.Active query, Outcome outcome) {}

            @Override
            public void synchronizeOutcomes() {}
        })) {
            log.addCommitMark("hub-1", 1, CommitIndexStore.Marks.NONE, false);
            log.commit(new Command.ChangeMembership(0, 0, config.topology(), List.of(), IntRanges.of(0, 1)));
            long beforeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

            log.commit(new Command.ChangeMembership(1, 0, config.topology(), List.of(), IntRanges.of(0)));

            assertThat(log.getTable().findMembership().orElseThrow().getSitesVersion())
                    .isBetween(beforeMicros, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        }
    }

    @Test
    void closedNodeRefusesAnAppendAsUnavailable() throws IOException {
        NodeConfig config = createConfig();
        try (ProgressMarker marker = new ProgressMarker(config.bootstrapMarker())) {
            RaftNode node = new RaftNode(
                    config,
                    new LiveTopology(config),
                    new RatisStateMachine(new QueryTable(), new RaftTransportTest.IgnoringListener(), 5),
                    marker,
                    false,
                    () -> 1);
            node.start();
            node.close();

            assertThat(node.append(config.name(), LogFormat.encodeEntry(List.of()), List.of())
                            .handle((_, error) -> CarpoolException.from(error).getCode())
                            .join())
                    .isEqualTo(ErrorCode.CANNOT_CONNECT_NOW);
        }
    }

    @Test
    void emptySearchKeepsTheSnapshotThatWasWrittenMeanwhile() {
        SimpleStateMachineStorage storage = (SimpleStateMachineStorage)
                new RatisStateMachine(new QueryTable(), new RaftTransportTest.IgnoringListener(), 5)
                        .getStateMachineStorage();
        SingleFileSnapshotInfo written =
                new SingleFileSnapshotInfo(new FileInfo(directory, null), TermIndex.valueOf(1, 9));
        storage.updateLatestSnapshot(written);

        storage.updateLatestSnapshot(null);

        assertThat(storage.getLatestSnapshot()).isSameAs(written);
    }

    private NodeConfig createConfig() {
        String name = "coordinator-1";
        return new NodeConfig(
                name,
                Role.COORDINATOR,
                0,
                "127.0.0.1",
                0,
                0,
                directory.resolve("data"),
                null,
                directory.resolve("marker"),
                CertificateAuthority.loadOrCreate(directory).issue(name, List.of("127.0.0.1"), directory),
                List.of(),
                Catalog.of(List.of()),
                new Topology(List.of(new NodeAddress(name, "127.0.0.1", 0, 0, "main")), List.of(), List.of(), 0),
                new Settings(Map.of("raft.snapshot_entries", "5")));
    }
}
