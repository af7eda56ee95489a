package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.coordinator.log.Redefinitions;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.View;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of the saved relations in which a transaction, or one statement, resolves all names, definitions and rows.
 *
 * @param maxVersion returns the last snapshot version before the commit that follows state; 0 while that is unknown
 * @param version the snapshot version of the rows; Long.MAX_VALUE until a query has fixed it
 * @param acknowledgedVersion covers every row and redefinition that was acknowledged before the first statement
 * @param acknowledgedRedefinitions those from before the first statement
 * @param uncertainNames the relations that were redefined while the first query ran, before or after its version
 * @param redefinitions returns the latest ones of the log
 */
public record RelationSnapshot(
        ViewState state,
        LongSupplier maxVersion,
        long version,
        long acknowledgedVersion,
        Redefinitions acknowledgedRedefinitions,
        Set<String> uncertainNames,
        Supplier<Redefinitions> redefinitions) {

    /** Returns the present state of a replica of the log. */
    public static RelationSnapshot takeFrom(QueryTable table) {
        return table.mapViews((state, maxVersion) -> {
            Redefinitions acknowledged = table.getRedefinitions();
            long acknowledgedVersion = Math.max(
                    state.getTableVersion(),
                    acknowledged.findLatestVersion(state.viewsByName().values()));
            return new RelationSnapshot(
                    state,
                    maxVersion,
                    Long.MAX_VALUE,
                    acknowledgedVersion,
                    acknowledged,
                    Set.of(),
                    table::getRedefinitions);
        });
    }

    /** Returns this snapshot at the version of a query that has read it. */
    public RelationSnapshot withVersion(long answerVersion) {
        return new RelationSnapshot(
                state,
                maxVersion,
                answerVersion,
                acknowledgedVersion,
                acknowledgedRedefinitions,
                uncertainNames,
                redefinitions);
    }

    /**
     * Returns the snapshot of a query that started after this one was taken.
     *
     * @param laterState has every commit up to answerVersion
     */
    public RelationSnapshot advanceTo(ViewState laterState, Namespace namespace, long answerVersion) {
        if (answerVersion <= laterState.findMaxVersion(state.version()).orElse(Long.MAX_VALUE)
                && (namespace.viewVersion() == 0 || namespace.viewVersion() == state.definitionVersion())) {
            return withVersion(answerVersion);
        }
        Stream<String> changedNames = Stream.of(state.viewsByName(), namespace.views(), laterState.viewsByName())
                .flatMap(views -> views.values().stream())
                .filter(view ->
                        !view.isTemporary() && (state.lacksDefinition(view) || laterState.lacksDefinition(view)))
                .map(View::name);
        // Both states have the same definition for a name that was swapped, and swapped back after answerVersion.
        Redefinitions latest = redefinitions.get();
        Stream<String> restoredNames =
                laterState.viewsByName().keySet().stream().filter(name -> latest.isRedefinedAfter(name, answerVersion));
        return new RelationSnapshot(
                laterState,
                () -> 0,
                answerVersion,
                acknowledgedVersion,
                acknowledgedRedefinitions,
                Stream.concat(changedNames, restoredNames).collect(Collectors.toSet()),
                redefinitions);
    }

    /** Throws unless the meaning of a {@link View#name} at this snapshot's version is known. */
    void checkName(String name) {
        if (uncertainNames.contains(name)) {
            throw fail(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of a relation's definition");
        }
    }

    /** Throws if an unavailable site holds this snapshot at a version at which the name of {@code relation} had another meaning. */
    void checkDefinition(View relation, Supplier<String> description) {
        if (acknowledgedRedefinitions.getDefinitionVersion(relation.name()) > version) {
            throw fail(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "%s was replaced after snapshot version %d, at which an unavailable site holds this transaction",
                    description.get(),
                    version);
        }
    }

    /** Returns a table's rows in this snapshot. An unavailable site can hold the version below acknowledged commits. */
    SavedTable getRevision(View table, Supplier<String> description) {
        SavedTable revision = table.getTable()
                .findRevision(Math.max(version, acknowledgedVersion))
                .orElseThrow(() -> fail(
                        ErrorCode.SNAPSHOT_TOO_OLD,
                        "%s has changed too often since snapshot version %d",
                        description.get(),
                        version));
        if (revision.version() > version) {
            throw fail(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "%s was written after snapshot version %d, at which an unavailable site holds this transaction",
                    description.get(),
                    version);
        }
        return revision;
    }
}
