package dev.carpool.coordinator.query;

import dev.carpool.core.query.Namespace;
import java.util.function.Consumer;

/**
 * Ties a query to the transaction of its session.
 *
 * @param preferredVersion a lower bound of the snapshot version, unless an unavailable site holds the query below it
 * @param namespaceListener receives the namespace with which the query was admitted
 */
public record SessionRead(long preferredVersion, Consumer<Namespace> namespaceListener) {
    static final SessionRead NONE = new SessionRead(0, _ -> {});
}
