package dev.carpool.storage.version;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that has its version. It is the payload of a commit log record, in which the changes come last.
 *
 * @param previousVersion the version of the commit before it, which reveals a gap in the log
 */
record Commit(
        long version,
        long previousVersion,
        @Nullable UUID keyDigest,
        @Nullable UUID changesDigest,
        @Nullable UUID requestDigest,
        List<Change> changes) {
    /** Creates a commit without an idempotency key. */
    Commit(long version, long previousVersion, List<Change> changes) {
        this(version, previousVersion, null, null, null, changes);
    }
}
