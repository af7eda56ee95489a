package dev.carpool.storage.version;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Brings the tables up to date with the commit log at startup. */
final class LogRecovery {
    private LogRecovery() {}

    /** Applies the logged commits that the tables lack, and fences the tables if the log does not continue them. */
    static CommitLog openLog(Path directory, StoreTables tables) {
        StoreState state = tables.getState();
        long appliedVersion = state.progress().commitVersion();
        List<Commit> commits = new ArrayList<>();
        CommitLog log = new CommitLog(directory, commit -> {
            if (commit.version() > appliedVersion) {
                commits.add(commit);
            }
        });
        if (!state.isLoaded()) {
            if (!commits.isEmpty()) {
                tables.saveState(state.withFenceReason("The data directory has a commit log but no tables."));
            }
            return log;
        }
        if (!commits.isEmpty()) {
            long previousVersion = appliedVersion;
            for (Commit commit : commits) {
                if (commit.previousVersion() != previousVersion) {
                    tables.saveState(
                            state.withFenceReason("The commit log lacks the commits after version=%d, up to version=%d."
                                    .formatted(previousVersion, commit.previousVersion())));
                }
                previousVersion = commit.version();
            }
            tables.apply(List.of(commits).iterator(), null, state.closedBound());
        }
        log.discardThrough(tables.getState().progress().commitVersion());
        return log;
    }
}
