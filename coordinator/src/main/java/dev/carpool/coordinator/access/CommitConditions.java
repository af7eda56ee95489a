package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.View;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a transaction has relied on, which its commit validates. Each map has the first use of a committed relation, by
 * {@link View#id}.
 *
 * @param writes the tables whose rows it has changed
 * @param replacements the relations that it has truncated, dropped or renamed
 */
public record CommitConditions(Map<String, Use> reads, Map<String, Use> writes, Map<String, Use> replacements) {
    public static final CommitConditions NONE = new CommitConditions(Map.of(), Map.of(), Map.of());

    /** Which concurrent commits conflict with a transaction. */
    public enum Validation {
        /** It has observed no rows and adds none, so its statements can take effect at its commit. */
        NAMES,
        /** Also those whose rows or relations it would discard unseen. */
        REPLACEMENTS,
        /** Also those that have changed what it has read. */
        READS
    }

    /** A committed relation, of which the transaction has seen every commit up to {@code version}. */
    public record Use(View relation, long version) {
        boolean missesRows(View current) {
            return current.isTable() && current.getTable().version() > version;
        }
    }

    /** Adds committed relations that a statement has read at a snapshot version. */
    public CommitConditions addReads(Collection<View> relations, long version) {
        Map<String, Use> newReads = new HashMap<>(reads);
        relations.forEach(relation -> newReads.putIfAbsent(relation.id(), new Use(relation, version)));
        return new CommitConditions(newReads, writes, replacements);
    }

    /** Adds a change, which has turned {@code before} into {@code after}. Both build on one state. */
    public CommitConditions addChange(ViewChange change, RelationSet before, RelationSet after) {
        Map<String, Use> newWrites = new HashMap<>(writes);
        Map<String, Use> newReplacements = new HashMap<>(replacements);
        if (change instanceof ViewChange.ChangeRows rows) {
            addUse(rows.isTruncation() ? newReplacements : newWrites, rows.table(), before);
        } else {
            before.getViews().values().stream()
                    .filter(relation -> !after.getViews().containsKey(relation.name()))
                    .forEach(relation -> addUse(newReplacements, relation, before));
        }
        return new CommitConditions(reads, newWrites, newReplacements);
    }

    /** Returns whether the transaction has changed the rows of this table, and it is a committed one. */
    public boolean hasWrite(View table) {
        return writes.containsKey(table.id());
    }

    public int getUseCount() {
        return reads.size() + writes.size() + replacements.size();
    }

    /** Returns the conditions after a rollback to a savepoint. The client still knows what it has read. */
    public CommitConditions rollBackTo(CommitConditions savepoint) {
        return new CommitConditions(reads, savepoint.writes, savepoint.replacements);
    }

    /** Throws SERIALIZATION_FAILURE after a conflicting commit. {@code result} has the transaction's changes of the latest state. */
    void validate(RelationSet result, Validation validation) {
        ViewState latest = result.getState();
        for (Use use : writes.values()) {
            // After a swap, the rows would go to the table that was set aside.
            View namesake = latest.viewsByName().get(use.relation.name());
            if (namesake != null && !namesake.id().equals(use.relation.id())) {
                throw result.createConflict(use.relation);
            }
        }
        for (Use use : replacements.values()) {
            if (latest.findById(use.relation)
                    .filter(current -> !current.name().equals(use.relation.name()))
                    .isPresent()) {
                throw result.createConflict(use.relation);
            }
        }
        if (validation != Validation.NAMES) {
            validateReplacements(result);
        }
        if (validation == Validation.READS) {
            for (Use use : reads.values()) {
                if (latest.lacksDefinition(use.relation)
                        || use.missesRows(latest.findById(use.relation).orElseThrow())) {
                    throw result.createConflict(use.relation);
                }
            }
        }
    }

    private void validateReplacements(RelationSet result) {
        for (Use read : reads.values()) {
            // The transaction has read one relation, and replaced another that was swapped in under that name.
            View namesake = result.getState().viewsByName().get(read.relation.name());
            if (namesake != null
                    && !namesake.id().equals(read.relation.id())
                    && replacements.containsKey(namesake.id())) {
                throw result.createConflict(namesake);
            }
        }
        Set<String> remainingIds =
                result.getViews().values().stream().map(View::id).collect(Collectors.toSet());
        Set<String> truncatedIds = ViewChange.streamRowChanges(
                        result.getRequester().viewChanges())
                .filter(ViewChange.ChangeRows::isTruncation)
                .map(rows -> rows.table().id())
                .collect(Collectors.toSet());
        for (View current : result.getState().viewsByName().values()) {
            Use replacement = replacements.get(current.id());
            Use read = reads.get(current.id());
            boolean isDiscarded = !remainingIds.contains(current.id()) || truncatedIds.contains(current.id());
            if (replacement == null && isDiscarded) {
                // The name is not given, since the relation may be hidden from the requester.
                throw fail(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "could not serialize access: the transaction would drop a relation that was created concurrently");
            }
            if (replacement != null
                    && ((isDiscarded && replacement.missesRows(current))
                            || (read != null && read.missesRows(current)))) {
                throw result.createConflict(current);
            }
        }
    }

    private static void addUse(Map<String, Use> uses, View relation, RelationSet relations) {
        RelationSnapshot snapshot = relations.getRequester().snapshot();
        relations
                .getState()
                .findById(relation)
                .ifPresent(committed -> uses.putIfAbsent(
                        committed.id(),
                        new Use(
                                committed,
                                Math.min(
                                        committed.isTable()
                                                ? committed.getTable().version()
                                                : 0,
                                        snapshot == null ? Long.MAX_VALUE : snapshot.version()))));
    }
}
