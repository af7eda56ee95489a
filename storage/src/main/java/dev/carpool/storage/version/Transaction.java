package dev.carpool.storage.version;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that commit atomically and apply in order.
 *
 * @param minVersion the commit version is greater than this
 */
public record Transaction(@Nullable String idempotencyKey, long minVersion, List<Change> changes) {}
