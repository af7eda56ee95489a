package dev.carpool.storage.version;

import dev.carpool.core.Json;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Changes that commit atomically and apply in order.
 *
 * @param changesDigest equal for two requests with the same values, however they are spelled
 * @param requestDigest equal for two requests with the same text, whatever the schema is
 * @param minVersion the commit version is greater than this
 */
public record Transaction(
        @Nullable String idempotencyKey,
        @Nullable UUID changesDigest,
        @Nullable UUID requestDigest,
        long minVersion,
        List<Change> changes) {
    /** Digests the changes as they are. */
    public Transaction(@Nullable String idempotencyKey, long minVersion, List<Change> changes) {
        this(idempotencyKey, idempotencyKey == null ? null : Json.computeDigest(changes), minVersion, changes);
    }

    private Transaction(@Nullable String idempotencyKey, @Nullable UUID digest, long minVersion, List<Change> changes) {
        this(idempotencyKey, digest, digest, minVersion, changes);
    }
}
