package dev.carpool.gateway;

import static dev.carpool.gateway.SavedTableState.SERIALIZATION_FAILURE;
import static dev.carpool.gateway.SavedTableState.SNAPSHOT_TOO_OLD;
import static dev.carpool.gateway.SavedTableState.UNIQUE_VIOLATION;

import dev.carpool.gateway.SavedTableState.Change;
import dev.carpool.gateway.SavedTableState.ExpectedFailure;
import dev.carpool.gateway.SavedTableState.Table;
import dev.carpool.gateway.SavedTableStatement.Effect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The transactions of docs/saved-tables.md on a list of committed states. A commit index is a position in that list. */
final class SavedTableModel {
    private final List<Commit> commits = new ArrayList<>(List.of(new Commit(SavedTableState.EMPTY, List.of())));

    enum IsolationLevel {
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    /** The permitted outcomes of a statement. It must fail if {@code effect} is empty. */
    record Expectation(Optional<Effect> effect, Set<String> sqlStates) {
        static Expectation evaluate(Supplier<Effect> evaluator) {
            try {
                return new Expectation(Optional.of(evaluator.get()), Set.of());
            } catch (ExpectedFailure failure) {
                return new Expectation(Optional.empty(), Set.of(failure.getMessage()));
            }
        }

        Expectation permitFailure(boolean condition, String sqlState) {
            Set<String> newStates = new TreeSet<>(sqlStates);
            newStates.add(sqlState);
            return condition ? new Expectation(effect, newStates) : this;
        }

        Expectation requireFailure(boolean condition, String sqlState) {
            return condition ? new Expectation(Optional.empty(), sqlStates).permitFailure(true, sqlState) : this;
        }
    }

    private record Commit(SavedTableState state, List<Change> changes) {}

    /** A change whose statement has read the state at commitIndex. */
    private record PendingChange(Change change, int commitIndex) {}

    int getLatestIndex() {
        return commits.size() - 1;
    }

    SavedTableState getLatestState() {
        return commits.getLast().state();
    }

    /** Returns the outcomes of a query with the as_of_version of commitIndex. Names and grants are the latest. */
    Expectation expectPastRead(String name, int commitIndex, boolean isGrantee) {
        SavedTableState latest = getLatestState();
        SavedTableState past = commits.get(commitIndex).state();
        Optional<Table> table = (isGrantee ? latest.filterGranted(latest) : latest).findTable(name);
        if (table.isEmpty()) {
            return new Expectation(Optional.empty(), Set.of(SavedTableState.UNDEFINED_TABLE));
        }
        int id = table.get().id();
        SavedTableState visible = new SavedTableState(Map.of(id, table.get().withRows(past.getRows(id))));
        boolean wasNameFreed = commits.subList(commitIndex, commits.size()).stream()
                .flatMap(commit -> commit.state().findTable(name).stream())
                .anyMatch(holder -> hasLaterChange(commitIndex, holder.id(), Change::freesName));
        return Expectation.evaluate(() -> SavedTableStatement.selectRows(List.of(name))
                        .evaluator()
                        .apply(visible))
                .requireFailure(past.findTable(id).isEmpty() || hasOtherTable(past, name, id), SNAPSHOT_TOO_OLD)
                .permitFailure(wasNameFreed, SNAPSHOT_TOO_OLD)
                .permitFailure(
                        isGrantee && hasLaterChange(commitIndex, id, Change.Grant.class::isInstance), SNAPSHOT_TOO_OLD);
    }

    private static boolean hasOtherTable(SavedTableState state, String name, int tableId) {
        return state.findTable(name).filter(table -> table.id() != tableId).isPresent();
    }

    private boolean hasLaterChange(int commitIndex, Predicate<Change> predicate) {
        return commits.subList(commitIndex + 1, commits.size()).stream()
                .flatMap(commit -> commit.changes().stream())
                .anyMatch(predicate);
    }

    private boolean hasLaterChange(int commitIndex, int tableId, Predicate<Change> predicate) {
        return hasLaterChange(commitIndex, change -> change.tableId() == tableId && predicate.test(change));
    }

    private boolean wasModified(int commitIndex, int tableId) {
        return hasLaterChange(commitIndex, tableId, change -> change.changesRows() || change.freesName());
    }

    private boolean hasUnseenRows(int commitIndex, int tableId) {
        return !commits.get(commitIndex)
                .state()
                .getRows(tableId)
                .containsAll(getLatestState().getRows(tableId));
    }

    /** A transaction of the tables' owner, or a read-only one of the grantee. */
    final class Transaction {
        private final IsolationLevel level;
        private final boolean isGrantee;
        private final List<PendingChange> pendingChanges = new ArrayList<>();

        /** The commit index of each table's first read, by table id. A rollback to a savepoint keeps it. */
        private final Map<Integer, Integer> readIndexes = new TreeMap<>();

        /** Like readIndexes, but with the reads of failed statements. */
        private final Map<Integer, Integer> possibleReadIndexes = new TreeMap<>();

        private int snapshotIndex = -1;

        Transaction(IsolationLevel level, boolean isGrantee) {
            this.level = level;
            this.isGrantee = isGrantee;
        }

        boolean hasStarted() {
            return snapshotIndex >= 0;
        }

        int getChangeCount() {
            return pendingChanges.size();
        }

        void rollBackTo(int changeCount) {
            pendingChanges.subList(changeCount, pendingChanges.size()).clear();
        }

        /** Returns the tables that a statement sees if latestIndex is the last commit. */
        SavedTableState getVisibleState(int latestIndex) {
            SavedTableState state =
                    commits.get(chooseCommitIndex(latestIndex)).state().applyChanges(getChanges());
            return isGrantee ? state.filterGranted(getLatestState()) : state;
        }

        /** Returns the outcomes of a statement for which latestIndex is the last commit. */
        Expectation expectStatement(SavedTableStatement statement, int latestIndex) {
            Expectation expectation =
                    Expectation.evaluate(() -> statement.evaluator().apply(getVisibleState(latestIndex)));
            boolean hasConflict = level == IsolationLevel.READ_COMMITTED
                    ? pendingChanges.stream().anyMatch(this::mayConflict)
                    : statement.names().stream().anyMatch(name -> isNameOutdated(name, chooseCommitIndex(latestIndex)));
            // A concurrent commit has inserted a key that this transaction has inserted too.
            boolean deletesBesideDuplicateKey = expectation.effect().stream()
                    .flatMap(effect -> effect.changes().stream())
                    .anyMatch(change -> change instanceof Change.Delete
                            && SavedTableState.hasDuplicateKey(
                                    getVisibleState(latestIndex).getRows(change.tableId())));
            return expectation.permitFailure(hasConflict || deletesBesideDuplicateKey, SERIALIZATION_FAILURE);
        }

        /** Records a statement that has succeeded. */
        void recordStatement(SavedTableStatement statement, int latestIndex) {
            SavedTableState state = getVisibleState(latestIndex);
            int commitIndex = chooseCommitIndex(latestIndex);
            snapshotIndex = commitIndex;
            recordReads(statement, state, commitIndex, readIndexes);
            recordReads(statement, state, commitIndex, possibleReadIndexes);
            statement
                    .evaluator()
                    .apply(state)
                    .changes()
                    .forEach(change -> pendingChanges.add(new PendingChange(change, commitIndex)));
        }

        /** Records a statement that has failed, possibly after it had read its tables. */
        void recordFailure(SavedTableStatement statement) {
            int commitIndex = chooseCommitIndex(getLatestIndex());
            try {
                recordReads(statement, getVisibleState(commitIndex), commitIndex, possibleReadIndexes);
            } catch (ExpectedFailure _) {
                // The transaction's changes no longer apply, so the statement has resolved no name.
            }
        }

        Expectation expectCommit() {
            boolean validatesReads = level == IsolationLevel.SERIALIZABLE && !pendingChanges.isEmpty();
            boolean hasOutdatedRead = readIndexes.keySet().stream()
                    .anyMatch(id -> !commits.get(snapshotIndex)
                            .state()
                            .getRows(id)
                            .equals(getLatestState().getRows(id)));
            boolean hasModifiedRead =
                    possibleReadIndexes.keySet().stream().anyMatch(id -> wasModified(snapshotIndex, id));
            return Expectation.evaluate(() -> {
                        if (computeCommittedState().tablesById().values().stream()
                                .anyMatch(table -> SavedTableState.hasDuplicateKey(table.rows()))) {
                            throw new ExpectedFailure(UNIQUE_VIOLATION);
                        }
                        return new Effect(List.of("0"), getChanges());
                    })
                    .requireFailure(validatesReads && hasOutdatedRead, SERIALIZATION_FAILURE)
                    .permitFailure(validatesReads && hasModifiedRead, SERIALIZATION_FAILURE)
                    .requireFailure(pendingChanges.stream().anyMatch(this::losesRows), SERIALIZATION_FAILURE)
                    .permitFailure(pendingChanges.stream().anyMatch(this::mayConflict), SERIALIZATION_FAILURE);
        }

        SavedTableState computeCommittedState() {
            return getLatestState().applyChanges(getChanges());
        }

        void recordCommit() {
            commits.add(new Commit(computeCommittedState(), getChanges()));
        }

        private List<Change> getChanges() {
            return pendingChanges.stream().map(PendingChange::change).toList();
        }

        private int chooseCommitIndex(int latestIndex) {
            return level != IsolationLevel.READ_COMMITTED && hasStarted() ? snapshotIndex : latestIndex;
        }

        /** A table that the transaction has truncated has no committed rows to read. */
        private void recordReads(
                SavedTableStatement statement, SavedTableState state, int commitIndex, Map<Integer, Integer> indexes) {
            statement.readNames().stream()
                    .flatMap(name -> state.findTable(name).stream())
                    .filter(table -> !getChanges().contains(new Change.Truncate(table.id())))
                    .forEach(table -> indexes.putIfAbsent(table.id(), commitIndex));
        }

        private boolean isNameOutdated(String name, int commitIndex) {
            return hasLaterChange(commitIndex, change -> change.takesName(name))
                    || (isGrantee
                            && commits.get(commitIndex)
                                    .state()
                                    .findTable(name)
                                    .filter(table -> hasLaterChange(commitIndex, table.id(), Change::freesName))
                                    .isPresent());
        }

        /** Returns the table's committed name when the change was made; nothing if this transaction has created it. */
        private Optional<String> findCommittedName(PendingChange pending) {
            return commits.get(pending.commitIndex())
                    .state()
                    .findTable(pending.change().tableId())
                    .map(Table::name);
        }

        /** Returns whether the transaction has read another table under the name of a change's table, before a swap. */
        private boolean hasReadNamesake(PendingChange pending, Map<Integer, Integer> indexes) {
            return findCommittedName(pending).stream()
                    .anyMatch(name -> indexes.entrySet().stream()
                            .anyMatch(read -> read.getKey() != pending.change().tableId()
                                    && commits.get(read.getValue())
                                            .state()
                                            .findTable(name)
                                            .filter(table -> table.id() == read.getKey())
                                            .isPresent()));
        }

        /** Returns whether a later commit is one of the documented conflicts of a change. */
        private boolean mayConflict(PendingChange pending) {
            int id = pending.change().tableId();
            int index = pending.commitIndex();
            int firstUseIndex = Math.min(index, possibleReadIndexes.getOrDefault(id, index));
            boolean isDropped = hasLaterChange(index, id, Change.Drop.class::isInstance);
            boolean isReplaced = findCommittedName(pending)
                    .filter(name -> hasOtherTable(getLatestState(), name, id))
                    .isPresent();
            return switch (pending.change()) {
                case Change.Create _ -> false;
                case Change.Grant _ -> isDropped;
                case Change.Insert _ -> isDropped || isReplaced;
                case Change.Delete delete ->
                    isDropped
                            || isReplaced
                            || hasLaterChange(
                                    index,
                                    id,
                                    later -> later instanceof Change.Truncate
                                            || (later instanceof Change.Delete other
                                                    && !Collections.disjoint(other.rows(), delete.rows())));
                case Change.Truncate _, Change.Drop _ ->
                    wasModified(firstUseIndex, id) || hasReadNamesake(pending, possibleReadIndexes);
                case Change.Rename _ ->
                    hasLaterChange(index, id, Change::freesName)
                            || hasReadNamesake(pending, possibleReadIndexes)
                            || (possibleReadIndexes.containsKey(id) && wasModified(firstUseIndex, id));
            };
        }

        /** Returns whether committing a change would discard unseen rows, or write to a table that a swap has replaced. */
        private boolean losesRows(PendingChange pending) {
            int id = pending.change().tableId();
            return switch (pending.change()) {
                case Change.Create _, Change.Grant _ -> false;
                case Change.Insert _, Change.Delete _ ->
                    findCommittedName(pending)
                            .filter(name -> hasOtherTable(getLatestState(), name, id))
                            .isPresent();
                case Change.Truncate _, Change.Drop _ ->
                    hasUnseenRows(pending.commitIndex(), id)
                            || (!readIndexes.containsKey(id) && hasReadNamesake(pending, readIndexes));
                case Change.Rename _ -> readIndexes.containsKey(id) && hasUnseenRows(readIndexes.get(id), id);
            };
        }
    }
}
