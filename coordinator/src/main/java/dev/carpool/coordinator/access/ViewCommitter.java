package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.roles.OwnerChanges;
import dev.carpool.coordinator.table.StagedFiles;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.User;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Commits the changes of transactions to the query log, after their files have reached a majority of the coordinators. */
public final class ViewCommitter {
    /** A larger transaction copies its files before it takes the lock. */
    private static final long MAX_LOCKED_COPY_BYTES = 1 << 20;

    /** A coordinator that fails during its commit delays the others by this much. It doubles with each lost attempt. */
    private static final Duration FIRST_LEASE = Duration.ofSeconds(2);

    private static final Duration MAX_LEASE = Duration.ofSeconds(16);

    private final Namespaces namespaces;
    private final QueryLog log;
    private final CatalogService catalogService;
    private final TableFileService fileService;

    private final CommitLock lock;

    /**
     * The effect of a commit on its session.
     *
     * @param dependentNamesByChange the relations that the CASCADE of each change has dropped, including hidden ones
     */
    public record Commit(List<List<String>> dependentNamesByChange, Map<String, View> temporaryRelations) {}

    public ViewCommitter(
            Namespaces namespaces,
            QueryLog log,
            CatalogService catalogService,
            TableFileService fileService,
            CommitLock lock) {
        this.lock = lock;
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

    /**
     * Commits all of the requester's changes, or none. Only after TRANSACTION_RESOLUTION_UNKNOWN may they still commit.
     * checkCancellation may throw while the commit waits for others.
     */
    public Commit commitChanges(
            Requester session,
            CommitConditions conditions,
            CommitConditions.Validation validation,
            StagedFiles files,
            Runnable checkCancellation) {
        Requester requester = session.withSnapshot(null);
        List<RowCommit> rowCommits = ViewChange.streamRowChanges(requester.viewChanges())
                .map(change -> new RowCommit(change, files))
                .toList();
        if (requester.viewChanges().stream().allMatch(ViewChange::isTemporary)) {
            return createCommit(completeChanges(namespaces.getRelations(requester), rowCommits));
        }
        // Without a majority this fails before anything has been appended.
        catalogService.synchronizeWithLeader();
        Supplier<RelationSet> applyChanges = () -> {
            if (log.getTable().getFirstQueryId(requester.user()) == Long.MAX_VALUE) {
                throw fail(
                        ErrorCode.INSUFFICIENT_PRIVILEGE,
                        "User %s has just been removed or changed",
                        requester.user().name());
            }
            RelationSet relations = namespaces.getRelations(requester);
            conditions.validate(relations, validation);
            return completeChanges(relations, rowCommits);
        };
        if (!rowCommits.isEmpty()) {
            RelationSet prepared = applyChanges.get();
            List<TableFile> newFiles = findNewFiles(prepared);
            if (TableFile.countBytes(newFiles) > MAX_LOCKED_COPY_BYTES) {
                fileService.replicateFiles(newFiles, prepared.getState().version());
            }
        }
        // The command has no effect if another change preceded it. It is then computed again from that change.
        for (Duration lease = FIRST_LEASE; ; lease = lease.equals(MAX_LEASE) ? lease : lease.multipliedBy(2)) {
            Optional<RelationSet> committed = lock.callWithLock(
                    lease,
                    checkCancellation,
                    () -> Optional.of(applyChanges.get()).filter(this::commitDifference));
            if (committed.isPresent()) {
                return createCommit(committed.get());
            }
            checkCancellation.run();
        }
    }

    /** Checks the keys and quotas of the changes in the latest state, and merges small files. */
    private RelationSet completeChanges(RelationSet relations, List<RowCommit> rowCommits) {
        Requester requester = relations.getRequester();
        for (RowCommit rowCommit : rowCommits) {
            ViewChange.ChangeRows change = rowCommit.getChange();
            relations.findCurrent(change.table()).ifPresent(table -> {
                rowCommit.checkKeys(table);
                // An owner who is over its quota can still delete rows.
                if (TableFile.countBytes(change.addedFiles()) > TableFile.countBytes(change.removedFiles())) {
                    checkQuota(relations, table.ownerName(), 0);
                }
                SavedTable rows = table.getTable().withUncommittedFiles(rowCommit.mergeFiles(table.getFiles()));
                // The new rows may have labels that an enum has gained, and the schema may later drop that enum.
                relations
                        .getViews()
                        .put(table.name(), relations.updateTypes(table).withTable(rows));
            });
        }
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
        fileService.replicateFiles(findNewFiles(relations), state.version());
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

    private static List<TableFile> findNewFiles(RelationSet relations) {
        return ViewChange.streamRowChanges(relations.getRequester().viewChanges())
                .filter(change -> !change.isTemporary())
                .flatMap(change -> relations.findCurrent(change.table()).stream())
                .flatMap(table -> {
                    Set<TableFile> committedFiles = Set.copyOf(relations
                            .getState()
                            .findById(table)
                            .map(View::getFiles)
                            .orElse(List.of()));
                    return table.getFiles().stream().filter(file -> !committedFiles.contains(file));
                })
                .toList();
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
                relations.getDependentNamesByChange(),
                relations.getTemporaryRelations().stream().collect(Collectors.toMap(View::name, view -> view)));
    }
}
