package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.UserState;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.coordinator.roles.RoleEditor;
import dev.carpool.coordinator.roles.RoleState;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.User;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the roles of this replica of the query log, and commits their changes. */
public final class RoleService {
    private final List<User> configuredUsers;
    private final QueryLog log;
    private final CatalogService catalog;
    private final UserService users;
    private volatile RoleDirectory directory;

    public RoleService(NodeConfig config, QueryLog log, CatalogService catalog, UserService users) {
        configuredUsers = config.users();
        this.log = log;
        this.catalog = catalog;
        this.users = users;
        directory = new RoleDirectory(RoleState.INITIAL, 0, configuredUsers, Set.of());
    }

    /** Returns the roles and users that this replica has applied. It does not block. */
    @SuppressWarnings(
            "ReferenceEquality") // Every change creates a new state, and comparing all grants would cost each query.
    public RoleDirectory getDirectory() {
        RoleDirectory current = directory;
        UserState logged = log.getTable().getUsers();
        RoleState state = log.getTable().getRoles();
        if (current.getState() != state || current.getUsersVersion() != logged.version()) {
            current = new RoleDirectory(
                    state,
                    logged.version(),
                    logged.version() == 0
                            ? configuredUsers
                            : logged.toUserList().users(),
                    logged.suspendedNames());
            directory = current;
        }
        return current;
    }

    /** Returns the roles with every change that was acknowledged before the call. */
    public RoleDirectory getLatestDirectory() {
        catalog.synchronizeWithLeader();
        return getDirectory();
    }

    /** Returns everything that this node knows to be revoked, which can be more than its replica of the log has. */
    public Revocations getRevocations() {
        return users.getLiveUsers().get().revocations();
    }

    /** Throws INSUFFICIENT_PRIVILEGE if a user has lost a right on which the result of one of its queries depends. */
    public void checkResult(User user, QueryRecord query) {
        log.checkLease();
        if (user.role() == User.UserRole.OPERATOR
                || (log.getTable().getRoles().version() == 0 && query.getScope() == null)) {
            return;
        }
        // A REVOKE reaches every coordinator's revocations before it is acknowledged, but perhaps not yet its log.
        if (!log.getTable().getUsers().revocations().containsAll(getRevocations())) {
            catalog.synchronizeWithLeader();
        }
        if (!getDirectory().permitsResult(user.name(), query.queryId(), query.getScope(), this::isOwner)
                || !SchemaUsage.permitsResult(
                        query.getScope(), getDirectory(), log.getTable().getViews())) {
            throw fail(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied for query %d: a privilege was revoked after its submission",
                    query.queryId());
        }
    }

    /** Revokes the grants on dropped source tables and columns, so that they do not cover later ones of those names. */
    public void revokeGrantsOnDroppedNames() {
        while (true) {
            // The catalog is read last, so it has every table that was added before one of these grants.
            RoleDirectory base = getLatestDirectory();
            CatalogSnapshot current = catalog.getCatalog();
            RoleEditor editor = createEditor(base);
            editor.removeAllGrants(permission ->
                    permission.kind() == Permission.ObjectKind.SOURCE_TABLE && !hasName(current, permission));
            if (editor.createChange().isEmpty() || tryCommit(base, editor, null)) {
                return;
            }
        }
    }

    RoleEditor createEditor(RoleDirectory base) {
        return new RoleEditor(base, log.getTable().getUsers().revocations());
    }

    /**
     * Commits an editor's changes, together with those of the views if given.
     *
     * @return false if nothing has changed, because the roles, the users or the views were not those that the editor began with
     */
    boolean tryCommit(RoleDirectory base, RoleEditor editor, Command.@Nullable ChangeViews views) {
        RoleState.Change change = editor.createExactChange();
        Revocations revocations = editor.createRevocations();
        // Roles refer to users by name, so from the first role on, a changed node.json must not change the users.
        long usersVersion = base.getUsersVersion() == 0 ? users.commitConfiguredUsers() : base.getUsersVersion();
        log.commit(new Command.ChangeRoles(base.getState().version(), usersVersion, change, revocations, views));
        if (!log.getTable().getRoles().recentNonces().contains(change.nonce())) {
            return false;
        }
        if (!revocations.equals(Revocations.NONE)) {
            users.publishToCoordinators();
        }
        return true;
    }

    private static boolean hasName(CatalogSnapshot catalog, Permission permission) {
        return catalog.findDeclaredTable(permission.objectId()).stream()
                .flatMap(table -> table.columns().stream())
                .anyMatch(column ->
                        permission.column() == null || permission.column().equals(column.declaredName()));
    }

    private boolean isOwner(Rights rights, String objectId) {
        ViewState views = log.getTable().getViews();
        return views.viewsByName().values().stream()
                        .anyMatch(view -> view.id().equals(objectId)
                                && (view.isTable()
                                        ? rights.isOwner(view.ownerName())
                                        : rights.isViewOwner(view.ownerName())))
                || views.schemasByName().values().stream()
                        .anyMatch(schema -> schema.id().equals(objectId) && rights.isOwner(schema.ownerName()));
    }
}
