package dev.carpool.coordinator.access;

import dev.carpool.core.config.User;
import dev.carpool.core.query.InlineTable;
import java.util.List;
import java.util.Map;

/** The user who sends a statement, with the uncommitted view changes and the temporary tables of its session. */
public record Requester(User user, List<ViewChange> viewChanges, Map<String, InlineTable> temporaryTables) {
    /** Returns a requester without a session. */
    public static Requester of(User user) {
        return new Requester(user, List.of(), Map.of());
    }
}
