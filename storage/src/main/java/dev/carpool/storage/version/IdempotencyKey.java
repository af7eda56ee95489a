package dev.carpool.storage.version;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the store retains of a transaction that had an idempotency key. See {@link Transaction} for the digests.
 *
 * @param changesDigest null for a key of format 1
 * @param requestDigest null for a key of format 1 or 2
 */
record IdempotencyKey(
        long version,
        @Nullable UUID changesDigest,
        @Nullable UUID requestDigest) {}
