package dev.carpool.site.source;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.config.Revocations;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records which token made each commit, and reports those of a token once the site learns of its revocation. A site accepts
 * a revoked token until then, for as long as it is offline. It is thread-safe.
 */
final class CommitAudit {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitAudit.class);
    private static final int COMMITS_PER_COMPACTION = 4096;

    /** A merged range has at most one commit for this many later commits of its token. */
    private static final int LATER_COMMITS_PER_MERGED_COMMIT = 64;

    private final Path file;
    private final BiConsumer<String, String> reporter;
    /** Each token's ranges, oldest first. */
    private final Map<String, List<CommitRange>> rangesByToken = new HashMap<>();

    private Revocations revocations = Revocations.NONE;
    private int appendedCount;
    private volatile boolean isLinkDurable;

    /** Set after a failed write or fsync. A later fsync may succeed although the kernel has discarded the data. */
    private volatile boolean needsRewrite;

    /** Consecutive commits of one token. */
    record CommitRange(String tokenSha256, String user, long firstVersion, long lastVersion, long commitCount) {
        CommitRange merge(CommitRange other) {
            return new CommitRange(
                    tokenSha256,
                    user,
                    Math.min(firstVersion, other.firstVersion),
                    Math.max(lastVersion, other.lastVersion),
                    commitCount + other.commitCount);
        }
    }

    /** Reads the file. reporter durably records a user's name and the description of its commits. */
    CommitAudit(Path file, BiConsumer<String, String> reporter) {
        this.file = file;
        this.reporter = reporter;
        JsonLines.readRecords(file, CommitRange.class).forEach(this::addRange);
    }

    /** Audits the tokens that the site has seen revoked, now and after each change. */
    void followUsers(LiveUsers users) {
        users.addListener(() -> updateRevocations(users));
        updateRevocations(users);
    }

    /** Makes the recorded commits durable. It holds no lock, so concurrent commits share an fsync. It throws as {@link #repairFile} does. */
    void synchronizeFile() {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(false);
            if (!isLinkDurable) {
                DurableFiles.syncParentDirectory(file);
                isLinkDurable = true;
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot synchronize {}: {}", file, e.toString());
            needsRewrite = true;
        }
        repairFile();
    }

    /** Writes the file again if it may lack a recorded commit, or throws IO_ERROR or DISK_FULL. */
    void repairFile() {
        if (needsRewrite) {
            synchronized (this) {
                try {
                    compactFile();
                } catch (IOException e) {
                    throw DurableFiles.translate(e, file);
                }
            }
        }
    }

    /** Records a commit, without an fsync. The commit is durable, so this never fails. */
    synchronized void recordCommit(String tokenSha256, String userName, long version) {
        CommitRange range = new CommitRange(tokenSha256, userName, version, version, 1);
        addRange(range);
        try {
            if (appendedCount < COMMITS_PER_COMPACTION) {
                JsonLines.appendRecord(file, range);
            } else {
                compactFile();
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}: {}", file, e.toString());
            needsRewrite = true;
        }
        // The token may have been revoked during the commit.
        reportRevokedTokens();
    }

    private synchronized void updateRevocations(LiveUsers users) {
        revocations = users.get().revocations();
        reportRevokedTokens();
    }

    private void addRange(CommitRange range) {
        rangesByToken
                .computeIfAbsent(range.tokenSha256(), _ -> new ArrayList<>())
                .add(range);
        appendedCount++;
    }

    /** Reports and forgets the commits of revoked tokens. After a failure, the next commit or start repeats it. */
    private void reportRevokedTokens() {
        try {
            for (Map.Entry<String, List<CommitRange>> entry :
                    Map.copyOf(rangesByToken).entrySet()) {
                Optional<Long> revokedVersion = revocations.findTokenVersion(entry.getKey());
                if (revokedVersion.isPresent()) {
                    reporter.accept(
                            entry.getValue().getLast().user(), describeCommits(entry.getValue(), revokedVersion.get()));
                    rangesByToken.remove(entry.getKey());
                    compactFile();
                }
            }
        } catch (IOException | CarpoolException e) {
            LOGGER.warn("Cannot audit the commits of a revoked token: {}", e.toString());
        }
    }

    private static String describeCommits(List<CommitRange> ranges, long revokedVersion) {
        Optional<CommitRange> later = ranges.stream()
                .filter(range -> range.lastVersion() >= revokedVersion)
                .reduce(CommitRange::merge);
        return "revoked_version=%d, later_commit_count=%d, %slast_commit_version=%d"
                .formatted(
                        revokedVersion,
                        later.map(CommitRange::commitCount).orElse(0L),
                        later.map(range -> "first_later_commit_version=" + range.firstVersion() + ", ")
                                .orElse(""),
                        ranges.stream()
                                .mapToLong(CommitRange::lastVersion)
                                .max()
                                .orElseThrow());
    }

    private void compactFile() throws IOException {
        appendedCount = 0;
        rangesByToken.replaceAll((_, ranges) -> mergeRanges(ranges));
        JsonLines.replaceRecords(
                file, rangesByToken.values().stream().flatMap(List::stream).toList());
        needsRewrite = false;
    }

    /** Merges old ranges, so that their number is logarithmic in that of the commits. */
    private static List<CommitRange> mergeRanges(List<CommitRange> ranges) {
        Deque<CommitRange> merged = new ArrayDeque<>();
        long totalCount = 0;
        for (CommitRange range : ranges.reversed()) {
            CommitRange next = merged.peekFirst();
            boolean canMerge = next != null
                    && (range.commitCount() + next.commitCount()) * LATER_COMMITS_PER_MERGED_COMMIT
                            <= totalCount - next.commitCount();
            merged.addFirst(canMerge ? range.merge(merged.removeFirst()) : range);
            totalCount += range.commitCount();
        }
        return new ArrayList<>(merged);
    }
}
