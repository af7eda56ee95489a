package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.access.ViewCommitter;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.coordinator.table.StagedFiles;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import dev.carpool.gateway.session.SessionStatement.CommitAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

    private final Set<TableFile> savepointFiles = new HashSet<>();
    private Map<String, View> temporaryRelations = Map.of();
    private List<ViewChange> changes = List.of();
    private long snapshotVersion;
    private long writtenVersion;

    /** What a savepoint restores. */
    record State(List<ViewChange> changes) {}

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
                snapshotVersion,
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

    /** Returns a snapshot version that has every row which this session has committed, or on which its changes build. */
    long getWrittenVersion() {
        return writtenVersion;
    }

    /** Makes the current transaction read the tables at one version. */
    void setSnapshotVersion(long version) {
        snapshotVersion = version;
    }

    State getState() {
        streamChangedFiles().forEach(savepointFiles::add);
        return new State(changes);
    }

    void restoreState(State state) {
        changes = state.changes();
    }

    /** Throws unless the transaction may change a relation. */
    void checkWritable(boolean isTemporary, String command) {
        if (!isTemporary && settings.isReadOnly()) {
            throw fail(ErrorCode.READ_ONLY_SQL_TRANSACTION, "cannot execute %s in a read-only transaction", command);
        }
    }

    void addChange(ViewChange change, String command) {
        checkWritable(change.isTemporary(), command);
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
        setChanges(newChanges);
    }

    /** Returns whether the transaction has changed the rows of a table. */
    boolean hasChangedRows(View table) {
        return findRowChange(table).isPresent();
    }

    /** Merges a change into the transaction's earlier one of that table, so that many statements leave few changes and files. */
    void addRowChange(ViewChange.ChangeRows change) {
        Optional<ViewChange.ChangeRows> earlier = findRowChange(change.table());
        ViewChange.ChangeRows merged =
                earlier.map(rows -> rows.mergeWith(change)).orElse(change);
        List<ViewChange> newChanges = new ArrayList<>(changes);
        earlier.ifPresent(newChanges::remove);
        newChanges.add(new ViewChange.ChangeRows(
                merged.table(),
                merged.isTruncation(),
                merged.removedFiles(),
                files.mergeLastFiles(merged.addedFiles())));
        setChanges(newChanges);
        writtenVersion = Math.max(writtenVersion, change.table().getTable().version());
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

    /** If it throws, the caller must roll back. */
    void commit() {
        if (!changes.isEmpty()) {
            for (View table :
                    commitActions.isEmpty() ? List.<View>of() : getRelations().getTemporaryRelations()) {
                CommitAction action = commitActions.getOrDefault(table.id(), CommitAction.PRESERVE_ROWS);
                if (action == CommitAction.DROP) {
                    addChange(new ViewChange.Discard(List.of(table)), "COMMIT");
                } else if (action == CommitAction.DELETE_ROWS) {
                    addRowChange(new ViewChange.ChangeRows(table, true, Set.of(), List.of()));
                }
            }
            ViewCommitter.Commit commit = committer.commitChanges(getRequester(), files);
            audit.recordViewChanges(changes, commit.dependentNames());
            temporaryRelations = commit.temporaryRelations();
            writtenVersion = Math.max(writtenVersion, commit.version());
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
        snapshotVersion = 0;
        savepointFiles.clear();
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

    private void setChanges(List<ViewChange> newChanges) {
        if (newChanges.size() > MAX_CHANGE_COUNT) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can change views, tables and roles at most %d times",
                    MAX_CHANGE_COUNT);
        }
        var _ = namespaces.getRelations(getRequester().withViewChanges(newChanges));
        changes = newChanges;
    }

    private Optional<ViewChange.ChangeRows> findRowChange(View table) {
        return ViewChange.streamRowChanges(changes)
                .filter(rows -> rows.table().id().equals(table.id()))
                .findFirst();
    }

    private Stream<TableFile> streamChangedFiles() {
        return ViewChange.streamRowChanges(changes).flatMap(rows -> rows.addedFiles().stream());
    }

    private void releaseUnusedFiles() {
        if (!files.isEmpty()) {
            files.retainFiles(Stream.of(
                            savepointFiles.stream(),
                            streamChangedFiles(),
                            temporaryRelations.values().stream().flatMap(view -> view.getFiles().stream()))
                    .flatMap(stream -> stream)
                    .collect(Collectors.toSet()));
        }
    }
}
