package dev.carpool.coordinator.log;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The configuration of the query log's Ratis server. */
final class RatisProperties {
    private static final long MAX_FIRST_ELECTION_TIMEOUT_MS = 600;

    private RatisProperties() {}

    static RaftProperties createProperties(NodeConfig config, Path directory) {
        long snapshotEntryCount = config.settings().get(QueryLogSettings.RAFT_SNAPSHOT_ENTRIES);
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        long timeoutMs =
                config.settings().get(QueryLogSettings.RAFT_ELECTION_TIMEOUT).toMillis();
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(timeoutMs));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(timeoutMs * 3 / 2));
        // A starting node has no leader to wait for, and its pre-vote does not disturb one.
        long firstTimeoutMs = Math.min(timeoutMs, MAX_FIRST_ELECTION_TIMEOUT_MS);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(firstTimeoutMs));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(firstTimeoutMs * 3 / 2));
        // By default a pause ends a term after 10 s, and closes the server for good after 60 s. A shortage of CPU time
        // looks like one.
        TimeDuration never = TimeDuration.valueOf(3650, TimeUnit.DAYS);
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, never);
        RaftServerConfigKeys.setCloseThreshold(properties, never);
        // Metadata entries cost a second fsync per commit. A restarted node learns the commit index from the leader.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, snapshotEntryCount / 10);
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotEntryCount);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }

    /**
     * Sets the time for which a deposed leader starts no election. Ratis's pause monitor reads the same property, so call it after
     * the server has created that monitor, and before it creates its division.
     */
    static void setCandidacyDelay(RaftProperties properties) {
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, RaftServerConfigKeys.Rpc.timeoutMin(properties).multiply(3));
    }

    private static TimeDuration toDuration(long milliseconds) {
        return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
    }
}
