package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.gateway.session.SessionStatement.CommitAction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A session's temporary tables, and the view changes of its current transaction. */
final class SessionRelations {
    /** The rows of temporary tables travel through the query log with each query that reads them. */
    static final int MAX_ROW_COUNT = 10_000;

    static final int MAX_VALUE_COUNT = 50_000;
    static final int MAX_LENGTH = 1 << 20;
    private static final int MAX_TABLE_COUNT = 100;
    private static final int MAX_VIEW_CHANGE_COUNT = 500;

    private final User user;
    private final Namespaces namespaces;
    private final StatementAudit audit;
    private State committed = new State(List.of(), Map.of());
    private State current = committed;

    record State(List<ViewChange> viewChanges, Map<String, TemporaryTable> tables) {}

    SessionRelations(User user, Namespaces namespaces, StatementAudit audit) {
        this.audit = audit;
        this.user = user;
        this.namespaces = namespaces;
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED unless one session can hold this much. */
    static void checkSize(long rowCount, long valueCount, long length) {
        if (rowCount > MAX_ROW_COUNT || valueCount > MAX_VALUE_COUNT || length > MAX_LENGTH) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "the temporary tables of a session hold at most %d rows, %d values and %d characters",
                    MAX_ROW_COUNT,
                    MAX_VALUE_COUNT,
                    MAX_LENGTH);
        }
    }

    Requester getRequester() {
        return createRequester(current.viewChanges());
    }

    VisibleSchema getVisibleSchema() {
        VisibleSchema schema = namespaces.getVisibleSchema(getRequester());
        // A Requester has no constraints of the temporary tables.
        return new VisibleSchema(
                schema.tables(),
                schema.views(),
                new TreeMap<>(current.tables())
                        .entrySet().stream()
                                .map(entry -> entry.getValue().toSchema(entry.getKey()))
                                .toList());
    }

    State getState() {
        return current;
    }

    void restoreState(State state) {
        current = state;
    }

    void addViewChange(ViewChange change) {
        if (current.viewChanges().size() == MAX_VIEW_CHANGE_COUNT) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can change views at most %d times",
                    MAX_VIEW_CHANGE_COUNT);
        }
        List<ViewChange> changes =
                Stream.concat(current.viewChanges().stream(), Stream.of(change)).toList();
        namespaces.checkViewChanges(createRequester(changes));
        current = new State(changes, current.tables());
    }

    /** Applies a change to a copy of the tables, and keeps the result if it is within the limits. */
    void changeTables(Consumer<Map<String, TemporaryTable>> change) {
        Map<String, TemporaryTable> tables = new HashMap<>(current.tables());
        change.accept(tables);
        if (tables.size() > MAX_TABLE_COUNT) {
            throw fail(ErrorCode.PROGRAM_LIMIT_EXCEEDED, "a session has at most %d temporary tables", MAX_TABLE_COUNT);
        }
        checkSize(
                tables.values().stream()
                        .mapToLong(table -> table.content().rows().size())
                        .sum(),
                tables.values().stream()
                        .mapToLong(table -> (long) table.content().rows().size()
                                * table.definitions().size())
                        .sum(),
                tables.values().stream().mapToLong(TemporaryTable::length).sum());
        current = new State(current.viewChanges(), tables);
    }

    /** If it throws, the caller must roll back. */
    void commit() {
        if (!current.viewChanges().isEmpty()) {
            List<String> dependentNames = namespaces.commitViewChanges(getRequester());
            audit.recordViewChanges(current.viewChanges(), dependentNames);
        }
        changeTables(tables -> {
            tables.values().removeIf(table -> table.commitAction() == CommitAction.DROP);
            tables.replaceAll(
                    (_, table) -> table.commitAction() == CommitAction.DELETE_ROWS ? table.removeRows() : table);
        });
        committed = new State(List.of(), current.tables());
        current = committed;
    }

    void rollBack() {
        current = committed;
    }

    private Requester createRequester(List<ViewChange> viewChanges) {
        return new Requester(
                user,
                viewChanges,
                current.tables().entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().content())));
    }
}
