package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.roles.Authorization;
import dev.carpool.coordinator.roles.Grant;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.coordinator.roles.Privilege;
import dev.carpool.coordinator.roles.ResultScope;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.coordinator.roles.RoleChange;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.coordinator.roles.RoleEditor;
import dev.carpool.coordinator.roles.RoleStatements;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.Schema;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roles as one transaction sees them: those of the query log, with its changes and its current role. */
final class TransactionRoles {
    private final RoleService service;
    private final RoleDirectory committed;
    private final String userName;
    private final Supplier<Map<String, String>> ownersByObjectId;
    private String roleName;
    /** The roles against which the next change is checked; null for those with every change so far. */
    private @Nullable RoleDirectory checkedDirectory;

    private @Nullable RoleEditor editor;
    private @Nullable RoleDirectory edited;

    TransactionRoles(RoleService service, String userName, Supplier<Map<String, String>> ownersByObjectId) {
        this.service = service;
        committed = service.getDirectory();
        this.userName = userName;
        this.ownersByObjectId = ownersByObjectId;
        roleName = userName;
        checkedDirectory = committed;
    }

    /** Sets the role of the transaction's following changes. */
    void setRole(String newRoleName) {
        roleName = newRoleName;
        checkedDirectory = getDirectory();
    }

    /** Ends the transaction's changes, and sets the role of its next statement. */
    void finishChanges(String newRoleName) {
        roleName = newRoleName;
        checkedDirectory = null;
    }

    /**
     * Returns the current role's rights. Indexing the edited roles after each change would be quadratic, so they are indexed
     * only after SET ROLE, and after a change of the user's own memberships.
     */
    Rights getRights() {
        return Objects.requireNonNullElseGet(checkedDirectory, this::getDirectory)
                .getRights(userName, roleName);
    }

    RoleDirectory getDirectory() {
        if (editor != null && edited == null) {
            edited = committed.withState(committed.getState().apply(editor.createChange(), 0));
        }
        return Objects.requireNonNullElse(edited, committed);
    }

    void applyChange(RoleChange change) {
        Rights rights = getRights();
        if (editor == null) {
            editor = service.createEditor(committed);
        }
        edited = null;
        new RoleStatements(editor, userName, rights, ownersByObjectId, service.getRevocations()).applyChange(change);
        if (checkedDirectory != null
                && !rights.isOperator()
                && change instanceof RoleChange.Membership membership
                && !Collections.disjoint(membership.memberNames(), checkedDirectory.listMemberships(userName))) {
            checkedDirectory = getDirectory();
        }
    }

    /** Revokes the grants on dropped objects, so that a restore brings those back without them. */
    void revokeObjectGrants(Set<String> objectIds) {
        editGrants(
                permission -> permission.hasOwnedObject() && objectIds.contains(permission.objectId()),
                RoleEditor::removeAllGrants);
    }

    /** Keeps a restore from returning the earlier query of a replaced view, which may show more, to its grantees. */
    void reissueObjectGrants(Set<String> objectIds) {
        editGrants(
                permission -> permission.hasOwnedObject() && objectIds.contains(permission.objectId()),
                RoleEditor::reissueGrants);
    }

    /** Keeps a restore from returning a moved relation to the grantees that cannot use its new schema. */
    void reissueGrantsOfMovedRelation(String relationId, Schema schema) {
        editGrants(
                permission -> permission.hasOwnedObject()
                        && permission.objectId().equals(relationId)
                        && !canUseSchema(permission.grantee(), schema),
                RoleEditor::reissueGrants);
    }

    private boolean canUseSchema(String grantee, Schema schema) {
        Rights rights = committed.getRights(grantee);
        return rights.isOwner(schema.ownerName())
                || rights.hasGrant(Permission.ObjectKind.SCHEMA, schema.id(), Privilege.USAGE);
    }

    /** A transaction that has no such grant stays one of views alone. */
    private void editGrants(Predicate<Permission> condition, BiConsumer<RoleEditor, Predicate<Permission>> edit) {
        if (editor == null
                && Stream.concat(committed.getState().grants().stream(), committed.getState().revokedGrants().stream())
                        .map(Grant::permission)
                        .anyMatch(condition)) {
            editor = service.createEditor(committed);
        }
        if (editor != null) {
            edited = null;
            edit.accept(editor, condition);
        }
    }

    /** Throws unless the current role may set another, which it needs to give that one an object. */
    void checkMember(String otherName) {
        if (!(editor == null ? committed.hasRole(otherName) : editor.hasRole(otherName))) {
            throw fail(ErrorCode.UNDEFINED_OBJECT, "role \"%s\" does not exist", otherName);
        }
        if (!getRights().isMemberOf(otherName)) {
            throw fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "must be member of role \"%s\"", otherName);
        }
    }

    /** Returns what the log must check for a query, given what each role reads for it; null if no role can affect it. */
    @Nullable
    Authorization createAuthorization(Map<String, Set<String>> objectIdsByRole) {
        boolean hasSetRole = !roleName.equals(userName);
        if (committed.getState().version() == 0 && !hasSetRole && editor == null) {
            return null;
        }
        // The log does not have a role that this transaction has created.
        boolean hasScope = hasSetRole ? committed.hasRole(roleName) : !objectIdsByRole.isEmpty();
        return new Authorization(
                committed.getState().version(),
                committed.getUsersVersion(),
                hasScope
                        ? new ResultScope(
                                hasSetRole ? roleName : null, getRights().getSiteLimit(), objectIdsByRole)
                        : null);
    }

    boolean hasChanges() {
        return editor != null;
    }

    /** Commits the changes of roles together with those of the views. Returns false if another change has preceded them. */
    boolean tryCommit(Command.ChangeViews views) {
        return service.tryCommit(committed, Objects.requireNonNull(editor), views);
    }
}
