package dev.carpool.coordinator.access;

import dev.carpool.core.config.User;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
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

    private static final Pattern SEARCH_PATH_ITEM = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"|[^,\\s]+");
    private static final Pattern UPPER_CASE_LETTERS = Pattern.compile("[A-Z]+");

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

    /** Returns the schema names in a value of search_path. As in PostgreSQL, unquoted ASCII letters are folded to lower case. */
    public static List<String> parseSearchPath(String value) {
        return value.equals(DEFAULT_SEARCH_PATH)
                ? List.of("$user", RelationName.PUBLIC_SCHEMA)
                : SEARCH_PATH_ITEM
                        .matcher(value)
                        .results()
                        .map(item -> item.group(1) != null
                                ? item.group(1).replace("\"\"", "\"")
                                : UPPER_CASE_LETTERS
                                        .matcher(item.group())
                                        .replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT)))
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
