package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * The versions at which this history has no commit. If another node has seen a commit at one, the store was rolled back
 * and has committed again since. The gap across each restart is on disk, so a further restart does not hide it. The
 * latest commits are in memory, which covers a process that was rolled back with its machine. It is not thread-safe.
 */
final class CommitGaps {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_RESTART_COUNT = 256;
    private static final int MAX_RECENT_COUNT = 32_768;

    private final Path path;
    private List<Gap> restartGaps;
    private long[] recentVersions = new long[64];
    private int recentCount;
    private boolean hasCommitted;

    /** Two consecutive commits. */
    record Gap(long previousVersion, long nextVersion) {}

    record Content(int formatVersion, List<Gap> gaps) {}

    CommitGaps(Path path) {
        this.path = path;
        restartGaps = Files.exists(path) ? readGaps(path) : List.of();
    }

    /** Starts after the last recovered commit, and drops the gaps whose next commit did not become durable. */
    void reset(long recoveredVersion) {
        List<Gap> kept = restartGaps.stream()
                .filter(gap -> gap.nextVersion() <= recoveredVersion && gap.previousVersion() < recoveredVersion)
                .toList();
        if (kept.size() < restartGaps.size()) {
            writeGaps(kept);
        }
        recentVersions[0] = recoveredVersion;
        recentCount = 1;
        hasCommitted = false;
    }

    /** Call it before a commit can become durable. It writes the file only for the first one after a reset. */
    void prepareCommit(long version) {
        if (!hasCommitted) {
            recordGap(version);
        }
    }

    /** Durably records that no commit lies between the latest one and {@code nextVersion}. */
    void recordGap(long nextVersion) {
        long latestVersion = recentVersions[recentCount - 1];
        List<Gap> gaps = new ArrayList<>(restartGaps);
        gaps.removeIf(gap -> gap.previousVersion() == latestVersion);
        gaps.add(new Gap(latestVersion, nextVersion));
        writeGaps(gaps.subList(Math.max(0, gaps.size() - MAX_RESTART_COUNT), gaps.size()));
    }

    void addCommit(long version) {
        hasCommitted = true;
        if (recentCount == MAX_RECENT_COUNT) {
            recentCount /= 2;
            System.arraycopy(recentVersions, recentCount, recentVersions, 0, recentCount);
        } else if (recentCount == recentVersions.length) {
            recentVersions = Arrays.copyOf(recentVersions, 2 * recentCount);
        }
        recentVersions[recentCount++] = version;
    }

    /** Returns whether the history is known to have no commit at a version. */
    boolean contains(long version) {
        return version >= recentVersions[0]
                ? Arrays.binarySearch(recentVersions, 0, recentCount, version) < 0
                : restartGaps.stream().anyMatch(gap -> version > gap.previousVersion() && version < gap.nextVersion());
    }

    /** Returns the commit that follows the one at {@code version}, if it is recent or the first after a restart. */
    OptionalLong findNextVersion(long version) {
        int index = Arrays.binarySearch(recentVersions, 0, recentCount, version);
        return index >= 0 && index + 1 < recentCount
                ? OptionalLong.of(recentVersions[index + 1])
                : restartGaps.stream()
                        .filter(gap -> gap.previousVersion() == version)
                        .mapToLong(Gap::nextVersion)
                        .findFirst();
    }

    private void writeGaps(List<Gap> gaps) {
        try {
            DurableFiles.replaceFile(path, ChecksummedJson.encode(new Content(FORMAT_VERSION, gaps)));
        } catch (IOException e) {
            throw DurableFiles.translate(e, path);
        }
        restartGaps = List.copyOf(gaps);
    }

    private static List<Gap> readGaps(Path path) {
        try {
            Content content = ChecksummedJson.decode(Files.readAllBytes(path), Content.class);
            DurableFiles.checkFormatVersion(content.formatVersion(), FORMAT_VERSION);
            return content.gaps();
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Cannot read %s: %s. Delete it if the data directory is up to date."
                            .formatted(path, e.getMessage()),
                    e);
        }
    }
}
