package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.View;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The state of the saved relations in which a transaction, or one statement, resolves all names, definitions and rows.
 *
 * @param version the snapshot version of the rows; Long.MAX_VALUE until a query has fixed it
 * @param acknowledgedVersion covers every row that was acknowledged before the first statement
 * @param uncertainNames the relations that were redefined while the first query ran, before or after its version
 */
public record RelationSnapshot(ViewState state, long version, long acknowledgedVersion, Set<String> uncertainNames) {
    /** {@code state} must have every acknowledged commit. */
    public static RelationSnapshot of(ViewState state) {
        return new RelationSnapshot(state, Long.MAX_VALUE, state.getTableVersion(), Set.of());
    }

    /** Returns this snapshot at the version of a query that has read it. */
    public RelationSnapshot withVersion(long answerVersion) {
        return new RelationSnapshot(state, answerVersion, acknowledgedVersion, uncertainNames);
    }

    /** Returns the snapshot of a query that started after this one was taken. {@code laterState} has every commit up to answerVersion. */
    public RelationSnapshot advanceTo(ViewState laterState, long answerVersion) {
        return new RelationSnapshot(
                laterState,
                answerVersion,
                acknowledgedVersion,
                laterState.definitionVersion() == state.definitionVersion()
                        ? Set.of()
                        : laterState.viewsByName().values().stream()
                                .filter(state::lacksDefinition)
                                .map(View::name)
                                .collect(Collectors.toSet()));
    }

    /** Returns a table's rows in this snapshot. An unavailable site can hold the version below acknowledged commits. */
    SavedTable getRevision(View table) {
        SavedTable revision = table.getTable()
                .findRevision(Math.max(version, acknowledgedVersion))
                .orElseThrow(() -> fail(
                        ErrorCode.SNAPSHOT_TOO_OLD,
                        "table \"%s\" has changed too often since snapshot version %d",
                        table.name(),
                        version));
        if (revision.version() > version) {
            throw fail(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "table \"%s\" was written after snapshot version %d, at which an unavailable site holds this transaction",
                    table.name(),
                    version);
        }
        return revision;
    }
}
