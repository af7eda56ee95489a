package dev.carpool.storage.version;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the store retains of a transaction that had an idempotency key.
 *
 * @param changesDigest null for a key of format 1, which matches any changes
 */
record IdempotencyKey(long version, @Nullable UUID changesDigest) {}
