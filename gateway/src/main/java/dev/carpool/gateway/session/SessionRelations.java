package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.CommitConditions;
import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.access.RelationSnapshot;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.RowCommit;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.access.ViewCommitter;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.coordinator.table.StagedFiles;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import dev.carpool.gateway.session.SessionStatement.CommitAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session's temporary relations, the changes of its current transaction, and the files of both. */
final class SessionRelations implements AutoCloseable {
    private static final int MAX_CHANGE_COUNT = 500;

    private final User user;
    private final QueryService service;
    private final Namespaces namespaces;
    private final ViewCommitter committer;
    private final SessionSettings settings;
    private final StatementAudit audit;
    private final StagedFiles files;

    /** By {@link View#id}. */
    private final Map<String, CommitAction> commitActions = new HashMap<>();

    /** The number of savepoints that have each uncommitted file. */
    private final Map<TableFile, Integer> savepointCountsByFile = new HashMap<>();

    private Map<String, View> temporaryRelations = Map.of();
    private List<ViewChange> changes = List.of();
    private CommitConditions conditions = CommitConditions.NONE;

    /** That of a repeatable-read transaction, or else of the running statement if it needs one. */
    private @Nullable RelationSnapshot snapshot;

    /** The state before a query that is the first statement of a repeatable-read transaction. */
    private @Nullable RelationSnapshot firstQueryStart;

    /** What a savepoint restores. */
    record State(List<ViewChange> changes, CommitConditions conditions) {}

    SessionRelations(User user, QueryService service, SessionSettings settings, StatementAudit audit) {
        this.user = user;
        this.service = service;
        namespaces = service.getNamespaces();
        committer = service.getViewCommitter();
        this.settings = settings;
        this.audit = audit;
        files = committer.createStagedFiles(user);
    }

    Requester getRequester() {
        return new Requester(
                user,
                changes,
                temporaryRelations,
                Requester.parseSearchPath(settings.getValue("search_path")),
                snapshot,
                Map.of(),
                settings.getRoleName());
    }

    RelationSet getRelations() {
        return namespaces.getRelations(getRequester());
    }

    /** Throws unless the user may set a role. Every query checks that again, so an outdated replica may allow it. */
    void checkRole(String roleName) {
        try {
            checkRoleInReplica(roleName);
        } catch (CarpoolException _) {
            service.synchronizeWithLeader();
            checkRoleInReplica(roleName);
        }
    }

    VisibleSchema getVisibleSchema() {
        return namespaces.getVisibleSchema(getRequester());
    }

    StagedFiles getFiles() {
        return files;
    }

    boolean isRepeatableRead() {
        return !settings.getValue("transaction_isolation").startsWith("read ");
    }

    /** Returns whether a statement has relied on the isolation level. */
    boolean hasStarted() {
        return snapshot != null || !changes.isEmpty();
    }

    /** Fixes the snapshot of a repeatable-read transaction before a write. The first query then keeps to it. */
    void startWrite() {
        if (snapshot == null && isRepeatableRead()) {
            snapshot = takeSnapshot();
        }
    }

    /** Runs an action that resolves all of its names and rows in one snapshot. */
    <T> T callInSnapshot(Supplier<T> action) {
        if (snapshot != null) {
            return action.get();
        }
        snapshot = takeSnapshot();
        try {
            return action.get();
        } finally {
            snapshot = null;
        }
    }

    /** Runs a query. The log can move it to newer rows, except where the transaction's changes build on committed ones. */
    <T> T callQuery(Supplier<T> query) {
        if (snapshot == null && isRepeatableRead()) {
            firstQueryStart = takeSnapshot();
        }
        return snapshot == null
                        && ViewChange.streamRowChanges(changes).anyMatch(rows -> conditions.hasWrite(rows.table()))
                ? callInSnapshot(query)
                : query.get();
    }

    /** Returns the version that the first query of a repeatable-read transaction needs for every acknowledged row; otherwise 0. */
    long getPreferredVersion() {
        RelationSnapshot start = snapshot != null ? snapshot : firstQueryStart;
        return start != null && isRepeatableRead() ? start.acknowledgedVersion() : 0;
    }

    /** Makes a repeatable-read transaction read the tables at the version of its first answer. */
    void setSnapshotVersion(long version, Namespace namespace) {
        snapshot = snapshot != null
                ? snapshot.withVersion(version)
                : Objects.requireNonNull(firstQueryStart).advanceTo(namespaces.getLatestState(), namespace, version);
        firstQueryStart = null;
    }

    /** Records what a query has read at a snapshot version. */
    void recordReads(Namespaces.Resolution resolution, long version) {
        if (!resolution.committedRelations().isEmpty()) {
            conditions = conditions.addReads(resolution.committedRelations(), version);
            resolution.namespace().views().values().forEach(this::checkOwnKeys);
        }
    }

    /** Records that a statement has read these rows of a table. */
    void recordRead(View table) {
        conditions = conditions.addReads(
                getRelations().findCommittedRelations(List.of(table)),
                table.getTable().version());
    }

    State getState() {

        return new State(changes, conditions);
    }

    /** Keeps the files of a savepoint's state until {@link #releaseState}. */
    void retainState(State state) {
        streamAddedFiles(state.changes).forEach(file -> savepointCountsByFile.merge(file, 1, Integer::sum));
    }

    void releaseState(State state) {
        streamAddedFiles(state.changes)
                .forEach(file ->
                        savepointCountsByFile.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1));
    }

    void restoreState(State state) {
        changes = state.changes();
        conditions = conditions.rollBackTo(state.conditions());
    }

    /** Throws unless the transaction may change a relation. */
    void checkWritable(boolean isTemporary, String command) {
        if (!isTemporary && settings.isReadOnly()) {
            throw fail(ErrorCode.READ_ONLY_SQL_TRANSACTION, "cannot execute %s in a read-only transaction", command);
        }
    }

    void addChange(ViewChange change, String command) {
        checkWritable(change.isTemporary(), command);
        if (!(change instanceof ViewChange.Discard)) {
            startWrite();
        }
        List<ViewChange> newChanges = new ArrayList<>(changes);
        String previousRoleName = changes.reversed().stream()
                .flatMap(earlier ->
                        earlier instanceof ViewChange.SetRole(String roleName) ? Stream.of(roleName) : Stream.empty())
                .findFirst()
                .orElse(user.name());
        if (!previousRoleName.equals(settings.getRoleName())) {
            newChanges.add(new ViewChange.SetRole(settings.getRoleName()));
        }
        newChanges.add(change);
        setChanges(newChanges, change);
    }

    /** Returns whether the transaction has changed the rows of a table. */
    boolean hasChangedRows(View table) {
        return findRowChange(table).isPresent();
    }

    /** Merges a change into the transaction's earlier one of that table, so that many statements leave few changes and files. */
    void addRowChange(ViewChange.ChangeRows change) {
        Optional<ViewChange.ChangeRows> earlier = findRowChange(change.table());
        ViewChange.ChangeRows merged = earlier.map(rows ->
                        (change.removedFiles().isEmpty() ? rows : rebaseChange(rows, change.table())).mergeWith(change))
                .orElse(change);
        List<ViewChange> newChanges = new ArrayList<>(changes);
        earlier.ifPresent(newChanges::remove);
        newChanges.add(new ViewChange.ChangeRows(
                merged.table(),
                merged.isTruncation(),
                merged.removedFiles(),
                files.mergeLastFiles(merged.addedFiles()),
                files));
        setChanges(newChanges, change);
        releaseUnusedFiles();
    }

    void setCommitAction(View table, CommitAction action) {
        if (action != CommitAction.PRESERVE_ROWS) {
            commitActions.put(table.id(), action);
        }
    }

    void dropTemporaryRelations() {
        List<View> relations = getRelations().getTemporaryRelations();
        if (!relations.isEmpty()) {
            addChange(new ViewChange.Discard(relations), "DISCARD");
        }
    }

    /** If it throws, the caller must roll back. isOpaque is true if the transaction is implicit and has run no query. */
    void commit(boolean isOpaque, Runnable checkCancellation) {
        if (!changes.isEmpty()) {
            for (View table :
                    commitActions.isEmpty() ? List.<View>of() : getRelations().getTemporaryRelations()) {
                CommitAction action = commitActions.getOrDefault(table.id(), CommitAction.PRESERVE_ROWS);
                if (action == CommitAction.DROP) {
                    addChange(new ViewChange.Discard(List.of(table)), "COMMIT");
                } else if (action == CommitAction.DELETE_ROWS) {
                    addRowChange(new ViewChange.ChangeRows(table, true, Set.of(), List.of(), files));
                }
            }
            ViewCommitter.Commit commit = committer.commitChanges(
                    getRequester(), conditions, chooseValidation(isOpaque), files, checkCancellation);
            audit.recordViewChanges(changes, commit.dependentNamesByChange());
            temporaryRelations = commit.temporaryRelations();

            commitActions
                    .keySet()
                    .retainAll(
                            temporaryRelations.values().stream().map(View::id).toList());
        }
        rollBack();
    }

    /** Forgets the current transaction. */
    void rollBack() {
        changes = List.of();
        conditions = CommitConditions.NONE;
        snapshot = null;
        firstQueryStart = null;

        releaseUnusedFiles();
    }

    @Override
    public void close() {
        files.retainFiles(Set.of());
    }

    private void checkRoleInReplica(String roleName) {
        RoleDirectory directory = getRelations().getRoleDirectory();
        if (!directory.hasRole(roleName)) {
            throw fail(ErrorCode.INVALID_PARAMETER_VALUE, "role \"%s\" does not exist", roleName);
        }
        var _ = directory.getRights(user.name(), roleName);
    }

    /** A concurrent commit may have added a key that this transaction has added too. No answer may have both rows. */
    private void checkOwnKeys(View table) {
        findRowChange(table).ifPresent(change -> {
            try {
                new RowCommit(change, files).checkKeys(table);
            } catch (CarpoolException e) {
                throw e.getCode() == ErrorCode.UNIQUE_VIOLATION
                        ? fail(
                                ErrorCode.SERIALIZATION_FAILURE,
                                "could not serialize access due to a concurrent insert of a key that this transaction has inserted")
                        : e;
            }
        });
    }

    /** Returns a change as the running DELETE has seen it in {@code table}. The keys of its rewritten files then count as checked. */
    private ViewChange.ChangeRows rebaseChange(ViewChange.ChangeRows change, View table) {
        if (table.isTemporary()) {
            return change;
        }
        checkOwnKeys(table);
        if (change.removedFiles().isEmpty()) {
            return change;
        }
        RelationSet relations = getRelations();
        View committed = relations.getState().findById(table).orElseThrow();
        return change.rebaseOnto(relations.getVisibleRevision(committed).getFiles())
                .orElseThrow();
    }

    private RelationSnapshot takeSnapshot() {
        service.synchronizeWithLeader();
        return namespaces.takeSnapshot();
    }

    private CommitConditions.Validation chooseValidation(boolean isOpaque) {
        if (settings.getValue("transaction_isolation").equals("serializable")
                && !conditions.reads().isEmpty()) {
            return CommitConditions.Validation.READS;
        }
        return isOpaque
                        && conditions.reads().isEmpty()
                        && streamAddedFiles(changes).findAny().isEmpty()
                ? CommitConditions.Validation.NAMES
                : CommitConditions.Validation.REPLACEMENTS;
    }

    /** newChanges has the effect of the current ones, followed by {@code change}. */
    private void setChanges(List<ViewChange> newChanges, ViewChange change) {
        if (newChanges.size() > MAX_CHANGE_COUNT) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can change views, tables and roles at most %d times",
                    MAX_CHANGE_COUNT);
        }
        Requester requester = getRequester().withSnapshot(snapshot != null ? snapshot : namespaces.takeSnapshot());
        RelationSet after = namespaces.getRelations(requester.withViewChanges(newChanges));
        if (!change.isTemporary()) {
            conditions = conditions.addChange(
                    change,
                    change instanceof ViewChange.ChangeRows ? after : namespaces.getRelations(requester),
                    after);
        }
        changes = newChanges;
    }

    private Optional<ViewChange.ChangeRows> findRowChange(View table) {
        return ViewChange.streamRowChanges(changes)
                .filter(rows -> rows.table().id().equals(table.id()))
                .findFirst();
    }

    private static Stream<TableFile> streamAddedFiles(List<ViewChange> changes) {
        return ViewChange.streamRowChanges(changes).flatMap(rows -> rows.addedFiles().stream());
    }

    private void releaseUnusedFiles() {
        if (!files.isEmpty()) {
            files.retainFiles(Stream.of(
                            savepointCountsByFile.keySet().stream(),
                            streamAddedFiles(changes),
                            temporaryRelations.values().stream().flatMap(view -> view.getFiles().stream()))
                    .flatMap(stream -> stream)
                    .collect(Collectors.toSet()));
        }
    }
}
