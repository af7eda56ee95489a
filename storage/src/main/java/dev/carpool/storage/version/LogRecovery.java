package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.WriteTracker;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.version.CommitLogReader.LoggedCommit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outcome of bringing the tables up to date with the commit log at startup.
 *
 * @param failure why the tables hold only the commits before {@code unappliedCommits}; null if they hold all
 * @param unappliedCommits without their changes
 */
record LogRecovery(CommitLog log, @Nullable String failure, List<Commit> unappliedCommits) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

    /** The lowest interval's time, which earlier releases logged and DuckDB can read only as a sum. */
    private static final String LOWEST_MICROS = " " + Long.MIN_VALUE + " microseconds";

    /** Applies the logged commits that the tables lack, up to a gap or to a commit that cannot be applied. */
    static LogRecovery replayLog(Path directory, StoreTables tables, WriteTracker writes) {
        try (CommitLogReader reader = new CommitLogReader(directory)) {
            String failure = applyCommits(findUnapplied(reader, tables), tables);
            CommitLog log = new CommitLog(directory, reader.getLastVersions(), writes);
            if (failure == null) {
                log.discardThrough(tables.getState().progress().commitVersion());
            } else {
                failure = (failure + " " + String.join(" ", reader.describeDamagedRecords())).strip();
            }
            return new LogRecovery(
                    log,
                    failure,
                    findUnapplied(reader, tables).stream()
                            .map(LoggedCommit::header)
                            .toList());
        }
    }

    private static List<LoggedCommit> findUnapplied(CommitLogReader reader, StoreTables tables) {
        long appliedVersion = tables.getState().progress().commitVersion();
        return reader.getCommits().stream()
                .filter(commit -> commit.header().version() > appliedVersion)
                .toList();
    }

    private static @Nullable String applyCommits(List<LoggedCommit> commits, StoreTables tables) {
        if (!commits.isEmpty() && !tables.getState().isLoaded()) {
            return "The data directory has a commit log but no tables.";
        }
        long previousVersion = tables.getState().progress().commitVersion();
        int count = 0;
        while (count < commits.size() && commits.get(count).header().previousVersion() == previousVersion) {
            previousVersion = commits.get(count++).header().version();
        }
        String failure = applyPrefix(commits.subList(0, count), tables);
        return failure != null || count == commits.size()
                ? failure
                : "The commit log lacks the commits after version=%d, up to version=%d."
                        .formatted(previousVersion, commits.get(count).header().previousVersion());
    }

    /** Bisects the commits after an error, so that all before the one that causes it are applied. */
    private static @Nullable String applyPrefix(List<LoggedCommit> commits, StoreTables tables) {
        if (commits.isEmpty()) {
            return null;
        }
        try {
            tables.apply(null, tables.getState().closedBound(), batch -> {
                for (LoggedCommit commit : commits) {
                    batch.addCommit(commit.header());
                    commit.readChanges(
                            change -> batch.addChange(commit.header().version(), upgradeChange(change, tables)));
                }
            });
            return null;
        } catch (RuntimeException e) {
            if (tables.hasDiskFailure()) {
                throw e;
            }
            if (commits.size() > 1) {
                String failure = applyPrefix(commits.subList(0, commits.size() / 2), tables);
                return failure != null
                        ? failure
                        : applyPrefix(commits.subList(commits.size() / 2, commits.size()), tables);
            }
            long version = commits.getFirst().header().version();
            LOGGER.error("Cannot apply commit_version={}", version, e);
            // The error's message may quote a row, and the failure is public.
            return "Cannot apply commit_version=%d of the commit log: SQLSTATE %s; the site's log has the cause."
                    .formatted(version, CarpoolException.from(e).getCode().getSqlState());
        }
    }

    private static Change upgradeChange(Change change, StoreTables tables) {
        List<ColumnSchema> columns = tables.getTable(change.table()).getSchema().columns();
        List<@Nullable String> values = new ArrayList<>(change.values());
        for (int index = 0; index < values.size(); index++) {
            String value = values.get(index);
            if (value != null && columns.get(index).type().kind() == SqlType.Kind.INTERVAL) {
                values.set(
                        index, value.replace(LOWEST_MICROS, " -" + Long.MAX_VALUE + " microseconds -1 microseconds"));
            }
        }
        return new Change(change.table(), change.operation(), values);
    }
}
