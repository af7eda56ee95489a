package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.roles.OwnerChanges;
import dev.carpool.coordinator.table.PrimaryKeyCheck;
import dev.carpool.coordinator.table.StagedFiles;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.User;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits the changes of transactions to the query log, after their files have reached a majority of the coordinators. */
public final class ViewCommitter {
    /** A larger transaction copies its files before it takes the lock. */
    private static final long MAX_LOCKED_COPY_BYTES = 1 << 20;

    private final Namespaces namespaces;
    private final QueryLog log;
    private final CatalogService catalogService;
    private final TableFileService fileService;

    /** Of concurrent commands only one takes effect, so this node sends one at a time. */
    private final Lock lock = new ReentrantLock(true);

    /**
     * The effect of a commit on its session.
     *
     * @param dependentNames the relations that CASCADE has dropped, including those that are hidden from the requester
     *
     */
    public record Commit(List<String> dependentNames, Map<String, View> temporaryRelations) {}

    public ViewCommitter(
            Namespaces namespaces, QueryLog log, CatalogService catalogService, TableFileService fileService) {
        this.namespaces = namespaces;
        this.log = log;
        this.catalogService = catalogService;
        this.fileService = fileService;
    }

    public StagedFiles createStagedFiles(User user) {
        return new StagedFiles(fileService, user.name());
    }

    /** Throws unless the tables of an owner stay within its quota with addedBytes more. */
    public void checkQuota(RelationSet relations, String ownerName, long addedBytes) {
        long byteCount = addedBytes + countOwnedBytes(relations.getViews(), ownerName);
        if (byteCount > fileService.getQuotaBytes(ownerName)) {
            throw fail(
                    ErrorCode.CONFIGURATION_LIMIT_EXCEEDED,
                    "the tables of user %s would exceed tables.quota_mib=%d",
                    ownerName,
                    fileService.getQuotaBytes(ownerName) >> 20);
        }
    }

    /** Commits all of the requester's changes, or none. Only after TRANSACTION_RESOLUTION_UNKNOWN may they still commit. */
    public Commit commitChanges(
            Requester session, CommitConditions conditions, CommitConditions.Validation validation, StagedFiles files) {
        Requester requester = session.withSnapshot(null);
        if (requester.viewChanges().stream().allMatch(ViewChange::isTemporary)) {
            return createCommit(applyChanges(namespaces.getRelations(requester), files));
        }
        // Without a majority this fails before anything has been appended.
        catalogService.synchronizeWithLeader();
        List<TableFile> addedFiles = ViewChange.streamRowChanges(requester.viewChanges())
                .filter(change -> !change.isTemporary())
                .flatMap(change -> change.addedFiles().stream())
                .toList();
        if (TableFile.countBytes(addedFiles) > MAX_LOCKED_COPY_BYTES) {
            fileService.replicateFiles(addedFiles, log.getTable().getViews().version());
        }
        lock.lock();
        try {
            while (true) {
                if (log.getTable().getFirstQueryId(requester.user()) == Long.MAX_VALUE) {
                    throw fail(
                            ErrorCode.INSUFFICIENT_PRIVILEGE,
                            "User %s has just been removed or changed",
                            requester.user().name());
                }
                RelationSet relations = namespaces.getRelations(requester);
                conditions.validate(relations, validation);
                // The command has no effect if another change preceded it. It is then computed again from that change.
                if (commitDifference(applyChanges(relations, files))) {
                    return createCommit(relations);
                }
            }
        } finally {
            lock.unlock();
        }
    }

    /** Applies the changes to the latest state, checks them against concurrent ones, and merges small files. */
    private RelationSet applyChanges(RelationSet relations, StagedFiles files) {
        Requester requester = relations.getRequester();
        ViewChange.streamRowChanges(requester.viewChanges())
                .forEach(change -> relations.findCurrent(change.table()).ifPresent(table -> {
                    List<TableFile> concurrentFiles = new ArrayList<>(table.getFiles());
                    concurrentFiles.removeAll(Set.copyOf(change.table().getFiles()));
                    concurrentFiles.removeAll(Set.copyOf(change.addedFiles()));
                    if (!concurrentFiles.isEmpty()) {
                        PrimaryKeyCheck.checkKeys(files, table, change.addedFiles(), concurrentFiles);
                    }
                    // An owner who is over its quota can still delete rows.
                    if (TableFile.countBytes(change.addedFiles()) > TableFile.countBytes(change.removedFiles())) {
                        checkQuota(relations, table.ownerName(), 0);
                    }
                    // The new rows may have labels that an enum has gained, and the schema may later drop that enum.
                    relations
                            .getViews()
                            .put(
                                    table.name(),
                                    relations
                                            .updateTypes(table)
                                            .withTable(table.getTable()
                                                    .withUncommittedFiles(files.mergeLastFiles(table.getFiles()))));
                }));
        if (relations.getRoles().hasChanges()
                && !relations
                        .getRoles()
                        .getDirectory()
                        .isOperator(requester.user().name())) {
            Map<String, String> previousOwners =
                    OwnerChanges.indexOwners(relations.getState().viewsByName().values(), List.of());
            relations.getViews().values().stream()
                    .filter(view -> view.isTable()
                            && !previousOwners
                                    .getOrDefault(view.id(), view.ownerName())
                                    .equals(view.ownerName()))
                    .map(View::ownerName)
                    .distinct()
                    .forEach(ownerName -> checkQuota(relations, ownerName, 0));
        }
        return relations;
    }

    /** Returns whether the log now has the relations. */
    private boolean commitDifference(RelationSet relations) {
        ViewState state = relations.getState();
        List<String> droppedNames = state.viewsByName().keySet().stream()
                .filter(name -> !relations.getViews().containsKey(name))
                .toList();
        List<View> storedViews = relations.getViews().values().stream()
                .filter(view ->
                        !view.isTemporary() && !view.equals(state.viewsByName().get(view.name())))
                .map(view -> view.isTable() ? view.withTable(view.getTable().withoutHistory()) : view)
                .toList();
        boolean changesSchemas = !relations.getSchemas().equals(state.schemasByName());
        if (droppedNames.isEmpty()
                && storedViews.isEmpty()
                && !changesSchemas
                && !relations.getRoles().hasChanges()) {
            return true;
        }
        Set<TableFile> newFiles = storedViews.stream()
                .flatMap(view -> view.getFiles().stream())
                .collect(Collectors.toCollection(HashSet::new));
        Stream.concat(droppedNames.stream(), storedViews.stream().map(View::name))
                .flatMap(name -> Stream.ofNullable(state.viewsByName().get(name)))
                .forEach(old -> old.getFiles().forEach(newFiles::remove));
        fileService.replicateFiles(List.copyOf(newFiles), state.version());
        Command.ChangeViews command = new Command.ChangeViews(
                state.version(),
                droppedNames,
                storedViews,
                changesSchemas ? relations.getSchemas() : null,
                ChangeId.createNonce());
        try {
            if (relations.getRoles().hasChanges()) {
                return relations.getRoles().tryCommit(command);
            }
            log.commit(command);
        } catch (CarpoolException e) {
            throw e.getCode() == ErrorCode.CANNOT_CONNECT_NOW ? createUnknownOutcomeError(e.getMessage(), e) : e;
        }
        return log.getTable()
                .getViews()
                .findOutcome(command)
                .orElseThrow(() -> createUnknownOutcomeError("too many changes have followed it", null));
    }

    private static CarpoolException createUnknownOutcomeError(String reason, @Nullable Throwable cause) {
        return new CarpoolException(
                ErrorCode.TRANSACTION_RESOLUTION_UNKNOWN,
                "the change of views, tables or roles may or may not commit: " + reason,
                cause);
    }

    private static long countOwnedBytes(Map<String, View> views, String ownerName) {
        return views.values().stream()
                .filter(view -> view.ownerName().equals(ownerName))
                .mapToLong(view -> TableFile.countBytes(view.getFiles()))
                .sum();
    }

    private static Commit createCommit(RelationSet relations) {
        return new Commit(
                relations.getDroppedDependentNames(),
                relations.getTemporaryRelations().stream().collect(Collectors.toMap(View::name, view -> view)));
    }
}
