package dev.carpool.coordinator.query;

import dev.carpool.coordinator.access.Namespaces;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Ties a query to the transaction of its session.
 *
 * @param preferredVersion a lower bound of the snapshot version, unless an unavailable site holds the query below it
 * @param admissionListener receives the resolution with which the query was admitted, and the warnings about it
 */
public record SessionRead(long preferredVersion, BiConsumer<Namespaces.Resolution, List<String>> admissionListener) {
    static final SessionRead NONE = new SessionRead(0, (_, _) -> {});
}
