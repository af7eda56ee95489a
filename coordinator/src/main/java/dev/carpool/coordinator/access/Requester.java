package dev.carpool.coordinator.access;

import dev.carpool.core.config.User;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The user who sends a statement, with the state of its session.
 *
 * @param viewChanges those of the current transaction
 * @param temporaryRelations those that the session had before the transaction, by {@link View#name}
 * @param snapshot what the transaction or the statement reads; null for the latest state
 * @param roleName the role of SET ROLE, or else the user's name
 */
public record Requester(
        User user,
        List<ViewChange> viewChanges,
        Map<String, View> temporaryRelations,
        List<String> searchPath,
        @Nullable RelationSnapshot snapshot,
        Map<String, InlineTable> inlineTables,
        String roleName) {
    /** The value of search_path unless a session or a user's defaults set it. */
    public static final String DEFAULT_SEARCH_PATH = "\"$user\", public";

    /** Returns a requester without a session. */
    public static Requester of(User user) {
        return new Requester(
                user,
                List.of(),
                Map.of(),
                parseSearchPath(user.settings().getOrDefault("search_path", DEFAULT_SEARCH_PATH)),
                null,
                Map.of(),
                user.name());
    }

    /** Returns the schema names in a value of search_path. */
    public static List<String> parseSearchPath(String value) {
        return value.equals(DEFAULT_SEARCH_PATH)
                ? List.of("$user", RelationName.PUBLIC_SCHEMA)
                : Stream.of(value.split(","))
                        .map(item -> item.strip().replaceFirst("^\"(.*)\"$", "$1"))
                        .toList();
    }

    public Requester withViewChanges(List<ViewChange> newChanges) {
        return new Requester(user, newChanges, temporaryRelations, searchPath, snapshot, inlineTables, roleName);
    }

    /** Returns this requester with one more temporary relation. */
    public Requester withTemporaryRelation(View relation) {
        Map<String, View> relations = new HashMap<>(temporaryRelations);
        relations.put(relation.name(), relation);
        return new Requester(user, viewChanges, relations, searchPath, snapshot, inlineTables, roleName);
    }

    public Requester withSnapshot(@Nullable RelationSnapshot newSnapshot) {
        return new Requester(user, viewChanges, temporaryRelations, searchPath, newSnapshot, inlineTables, roleName);
    }

    public Requester withInlineTables(Map<String, InlineTable> newTables) {
        return new Requester(user, viewChanges, temporaryRelations, searchPath, snapshot, newTables, roleName);
    }

    public Requester withRole(String newRoleName) {
        return new Requester(user, viewChanges, temporaryRelations, searchPath, snapshot, inlineTables, newRoleName);
    }
}
