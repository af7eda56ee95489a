package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Topology;
import dev.carpool.core.testing.TestingPorts;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends a leader's requests to a real follower on loopback. */
class RaftTransportTest {
    private final CompletableFuture<Boolean> loadStarted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> loadMayEnd = new CompletableFuture<>();
    private volatile boolean pausesAfterLastCallback;
    private final RatisStateMachine stateMachine =
            new RatisStateMachine(
                    new QueryTable(),
                    new IgnoringListener() {
                        @Override
                        public void onSnapshotRestored() {
                            if (!pausesAfterLastCallback) {
                                pauseLoad();
                            }
                        }
                    },
                    1000) {
                @Override
                public void reinitialize() throws IOException {
                    super.reinitialize();
                    pauseLoad();
                }
            };

    @TempDir
    Path directory;

    private RaftNode follower;
    private CoordinatorPeers leaderPeers;
    private RaftTransport leader;

    static class IgnoringListener implements RatisStateMachine.Listener {
        @Override
        public void onQueryChanged(QueryRecord query) {}

        @Override
        public void onSnapshotRestored() {}

        @Override
        public void onIndexApplied(long index) {}

        @Override
        public void beforeSnapshot() {}

        @Override
        public void onSnapshotCorrupt() {}
    }

    @BeforeEach
    void startNodes() throws IOException, InterruptedException {
        Topology topology = createTopology();
        NodeConfig followerConfig = createConfig("follower", topology);
        follower = new RaftNode(
                followerConfig,
                new LiveTopology(followerConfig),
                stateMachine,
                new ProgressMarker(followerConfig.bootstrapMarker()),
                false,
                () -> 1);
        follower.start();
        follower.openGate();
        NodeConfig leaderConfig = createConfig("leader", topology);
        leaderPeers = new CoordinatorPeers(leaderConfig, new LiveTopology(leaderConfig), NodeAddress::raftPort);
        leader = new RaftTransport(leaderPeers, new RecoveryGate(leaderPeers::getPeerNames), new InetSocketAddress(0));
        waitUntilConnected();
    }

    /** A follower that has lost a reload never closes. */
    @AfterEach
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stopNodes() throws IOException {
        leaderPeers.close();
        follower.close();
    }

    @Test
    void heartbeatDoesNotCommitConflictingEntryAtIndexZero() throws IOException {
        send(createRequest(2, -1, createEntry(2, 0)));

        assertThat(send(createRequest(3, 1)).getFollowerCommit()).isEqualTo(-1);

        AppendEntriesReplyProto reply = send(createRequest(3, 1, createEntry(1, 0), createEntry(3, 1)));
        assertThat(reply.getFollowerCommit()).isEqualTo(1);
        send(createRequest(3, 1).setPreviousLog(TermIndex.valueOf(1, 0).toProto()));
    }

    @Test
    void appendFromIndexZeroDoesNotCommitConflictingEntryAfterIt() throws IOException {
        send(createRequest(2, -1, createEntry(1, 0), createEntry(2, 1)));

        assertThat(send(createRequest(3, 1, createEntry(1, 0))).getFollowerCommit())
                .isZero();

        AppendEntriesReplyProto reply = send(createRequest(3, 1, createEntry(3, 1))
                .setPreviousLog(TermIndex.valueOf(1, 0).toProto()));
        assertThat(reply.getFollowerCommit()).isEqualTo(1);
    }

    @Test
    void leaderSendsNoHeartbeatWhileItsDiskHasStalled() throws IOException {
        AtomicLong nowNanos = new AtomicLong();
        StallDetector detector = new StallDetector(nowNanos::get);
        leader.registerHandlers(stateMachine.getServer().join(), stateMachine, detector::isStalled);
        send(createRequest(2, -1));

        nowNanos.addAndGet(StallDetector.TIMEOUT.toNanos() + 1);
        detector.observeProgress(1, 0);

        assertThatIOException().isThrownBy(() -> send(createRequest(2, -1))).withMessageContaining("stalled");
        detector.observeProgress(1, 1);
        send(createRequest(2, -1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotThatArrivesDuringTheLoadOfAnotherIsLoadedToo(boolean isAfterLastCallback) throws Exception {
        pausesAfterLastCallback = isAfterLastCallback;
        assertThat(trySendSnapshot(10)).isTrue();
        assertThat(loadStarted).succeedsWithin(Duration.ofMinutes(1));

        boolean isInstalled = trySendSnapshot(20);
        loadMayEnd.complete(true);

        for (int attempt = 0;
                attempt < 200 && stateMachine.getLastAppliedTermIndex().getIndex() < 20;
                attempt++) {
            isInstalled = isInstalled || trySendSnapshot(20);
            Thread.sleep(Duration.ofMillis(50));
        }
        assertThat(stateMachine.getLastAppliedTermIndex().getIndex()).isEqualTo(20);
    }

    private void pauseLoad() {
        loadStarted.complete(true);
        loadMayEnd.orTimeout(1, TimeUnit.MINUTES).join();
    }

    /** Returns whether the follower has installed a snapshot of an empty table. */
    private boolean trySendSnapshot(long index) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(new QueryTable().createSnapshot(), content);
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createRequest(2, -1).getServerRequest())
                .setLeaderTerm(2)
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId(UUID.randomUUID().toString())
                        .setTermIndex(TermIndex.valueOf(2, index).toProto())
                        .setTotalSize(content.size())
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/snapshot.2_" + index)
                                .setTotalSize(content.size())
                                .setFileDigest(
                                        ByteString.copyFrom(MD5FileUtil.newMD5().digest(content.toByteArray())))
                                .setData(ByteString.copyFrom(content.toByteArray()))
                                .setDone(true)))
                .build();
        try {
            return leader.installSnapshot(request).getResult() == InstallSnapshotResult.SUCCESS;
        } catch (IOException e) {
            assertThat(e).hasMessageContaining("still loading");
            return false;
        }
    }

    /** Asserts that the follower accepts the request. */
    private AppendEntriesReplyProto send(AppendEntriesRequestProto.Builder request) throws IOException {
        AppendEntriesReplyProto reply = leader.appendEntries(request.build());
        assertThat(reply.getResult()).isEqualTo(AppendResult.SUCCESS);
        return reply;
    }

    private void waitUntilConnected() throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                send(createRequest(2, -1));
                return;
            } catch (IOException e) {
                if (attemptCount == 600) {
                    throw e;
                }
                Thread.sleep(Duration.ofMillis(50));
            }
        }
    }

    private AppendEntriesRequestProto.Builder createRequest(long term, long leaderCommit, LogEntryProto... entries) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("leader"))
                        .setReplyId(ByteString.copyFromUtf8("follower"))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(stateMachine.getGroupId().toByteString())))
                .setLeaderTerm(term)
                .setLeaderCommit(leaderCommit)
                .addAllEntries(List.of(entries));
    }

    /** Returns the configuration entry with which a leader starts its term. */
    private static LogEntryProto createEntry(long term, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addPeers(RaftPeer.newBuilder().setId("leader").build().getRaftPeerProto())
                        .addPeers(
                                RaftPeer.newBuilder().setId("follower").build().getRaftPeerProto()))
                .build();
    }

    private static Topology createTopology() throws IOException {
        List<NodeAddress> coordinators = List.of(
                new NodeAddress("leader", "127.0.0.1", 0, TestingPorts.reservePort(), "main"),
                new NodeAddress("follower", "127.0.0.1", 0, TestingPorts.reservePort(), "main"));
        return new Topology(coordinators, List.of(), List.of(), 1000);
    }

    private NodeConfig createConfig(String name, Topology topology) throws IOException {
        Path home = directory.resolve(name);
        return new NodeConfig(
                name,
                Role.COORDINATOR,
                0,
                "127.0.0.1",
                0,
                0,
                home.resolve("data"),
                null,
                home.resolve("marker"),
                CertificateAuthority.loadOrCreate(directory.resolve("authority"))
                        .issue(name, List.of("127.0.0.1"), home.resolve("tls")),
                List.of(),
                Catalog.of(List.of()),
                topology,
                new Settings(Map.of("raft.election_timeout_ms", "600000")));
    }
}
