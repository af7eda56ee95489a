package dev.carpool.coordinator.roles;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.roles.Permission.ObjectKind;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Revocations;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one role's statement to the roles, with PostgreSQL's checks and errors. */
public final class RoleStatements {
    /** Every node stores each revoked password and ownership permanently, so an analyst's share is bounded. */
    static final int MAX_REVOCATION_COUNT_PER_ANALYST = 5000;

    static final int MAX_GRANT_COUNT_PER_ANALYST = 10_000;

    private final RoleEditor editor;
    private final RoleDirectory directory;
    private final String userName;
    private final Rights rights;
    private final Supplier<Map<String, String>> ownersByObjectId;
    private final Revocations revocations;

    /** {@code ownersByObjectId} has the transaction's views, saved tables and schemas. */
    public RoleStatements(
            RoleEditor editor,
            String userName,
            Rights rights,
            Supplier<Map<String, String>> ownersByObjectId,
            Revocations revocations) {
        this.editor = editor;
        directory = editor.getDirectory();
        this.userName = userName;
        this.rights = rights;
        this.ownersByObjectId = ownersByObjectId;
        this.revocations = revocations;
    }

    /** Applies a change, or throws. */
    public void applyChange(RoleChange roleChange) {
        int previousKeyCount = editor.countPermanentEntries();
        switch (roleChange) {
            case RoleChange.Create create -> {
                require(rights.isOperator(), "permission denied to create role");
                storeRole(editor.createRole(create.name()), create.options());
            }
            case RoleChange.Alter alter -> alterRole(alter);
            case RoleChange.Drop drop -> {
                require(rights.isOperator(), "permission denied to drop role");
                drop.names().stream()
                        .filter(name -> !drop.allowsMissing() || editor.hasRole(name))
                        .forEach(this::dropRole);
            }
            case RoleChange.Membership change -> {
                change.memberNames().forEach(this::checkRoleExists);
                change.roleNames().forEach(name -> changeMembers(name, change));
            }
            case RoleChange.ObjectPrivileges change -> {
                change.grantees().stream()
                        .filter(name -> !name.equals(Permission.PUBLIC))
                        .forEach(this::checkRoleExists);
                change.targets().forEach(target -> changePrivileges(target, change));
            }
            case RoleChange.Transfer transfer -> {
                checkRevocationCount();
                editor.transferObject(transfer.objectId(), transfer.previousOwnerName());
            }
            case RoleChange.RevokeViews revoke ->
                editor.removeAllGrants(permission ->
                        permission.kind() == ObjectKind.VIEW && revoke.viewIds().contains(permission.objectId()));
            case RoleChange.RevokeAll revoke -> {
                for (String name : revoke.roleNames()) {
                    checkRoleExists(name);
                    require(rights.isViewOwner(name), "permission denied to drop objects");
                    // As in PostgreSQL, only a superuser revokes what other owners have granted.
                    editor.revokeGrants(
                            name, permission -> rights.isOperator() && permission.kind() != ObjectKind.ROLE);
                }
            }
        }
        int revokedCount = editor.countPermanentEntries() - previousKeyCount;
        if (revokedCount > 0 && !directory.isOperator(userName)) {
            Role.Builder user = editor.editRole(userName);
            user.revocationCount += revokedCount;
            editor.storeRole(user);
        }
    }

    private void alterRole(RoleChange.Alter alter) {
        checkRoleExists(alter.name());
        // A member must not take over the login of a role that it has set.
        require(
                rights.isOperator()
                        || (alter.name().equals(userName)
                                && !alter.options().isEmpty()
                                && editor.editRole(userName).ldapEntry == null
                                && alter.options().stream()
                                        .allMatch(option -> option instanceof RoleOption.Password password
                                                && password.scramVerifier() != null)),
                "permission denied to alter role");
        if (directory.findDefinedUser(alter.name()).isPresent()
                && !alter.options().stream().allMatch(RoleOption.Inherit.class::isInstance)) {
            throw fail(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "role \"%s\" is a defined user; change it with cluster apply, set-user or rotate-secrets",
                    alter.name());
        }
        checkRevocationCount();
        Role.Builder role = editor.editRole(alter.name());
        if (rights.isOperator()) {
            role.revocationCount = 0;
        }
        storeRole(role, alter.options());
    }

    private void storeRole(Role.Builder role, List<RoleOption> options) {
        for (RoleOption option : options) {
            switch (option) {
                case RoleOption.Login login -> role.canLogin = login.canLogin();
                case RoleOption.Inherit inherit -> role.inherits = inherit.inherits();
                case RoleOption.Password password -> setPassword(role, password);
                case RoleOption.Sites sites -> role.sites = sites.sites();
                case RoleOption.LdapGroup group -> role.ldapGroup = group.distinguishedName();
                case RoleOption.Default setting when setting.name() == null -> role.settings.clear();
                case RoleOption.Default setting -> role.settings.compute(setting.name(), (_, _) -> setting.value());
            }
        }
        String passwordKey = role.build().getPasswordRevocationKey();
        if (revocations.containsKey(passwordKey) || editor.isKeyRevoked(passwordKey)) {
            throw fail(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the password verifier of role \"%s\" has been revoked; compute a new one",
                    role.name);
        }
        editor.storeRole(role);
    }

    /** Setting the present password again revokes nothing. */
    private static void setPassword(Role.Builder role, RoleOption.Password password) {
        if (role.scramVerifier != null && password.matchesVerifier().test(role.scramVerifier)) {
            return;
        }
        if (role.revokedVerifiers.stream().anyMatch(password.matchesVerifier())) {
            throw fail(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "this password of role \"%s\" has been revoked; choose another one",
                    role.name);
        }
        role.scramVerifier = password.scramVerifier();
    }

    private void dropRole(String name) {
        checkRoleExists(name);
        if (name.equals(userName)) {
            throw fail(ErrorCode.OBJECT_IN_USE, "current user cannot be dropped");
        }
        if (directory.findDefinedUser(name).isPresent()) {
            throw fail(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "role \"%s\" is a defined user; remove it with cluster apply or remove-user",
                    name);
        }
        Map<String, String> owners = ownersByObjectId.get();
        if (owners.containsValue(name)
                || editor.getPermissions(name).stream()
                        .anyMatch(permission -> permission.kind() == ObjectKind.SOURCE_TABLE
                                || (permission.hasOwnedObject() && owners.containsKey(permission.objectId())))) {
            throw fail(
                    ErrorCode.DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"%s\" cannot be dropped because some objects depend on it; use REASSIGN OWNED and DROP OWNED",
                    name);
        }
        editor.dropRole(name);
    }

    private void changeMembers(String roleName, RoleChange.Membership change) {
        checkRoleExists(roleName);
        require(
                rights.isOperator() || rights.hasGrant(ObjectKind.ROLE, roleName, Privilege.ADMIN),
                "must have admin option on role \"%s\"".formatted(roleName));
        for (String member : change.memberNames()) {
            if (!change.isGrant()) {
                if (!change.hasAdminOption()
                        && editor.getPermissions(member)
                                .contains(Permission.ofRole(member, roleName, Privilege.LDAP_MEMBER))
                        && !editor.getPermissions(member)
                                .contains(Permission.ofRole(member, roleName, Privilege.MEMBER))) {
                    throw fail(
                            ErrorCode.INVALID_GRANT_OPERATION,
                            "role \"%s\" is a member of role \"%s\" through its LDAP group",
                            member,
                            roleName);
                }
                editor.revokeGrants(
                        member,
                        permission -> permission.equals(Permission.ofRole(member, roleName, Privilege.ADMIN))
                                || (!change.hasAdminOption()
                                        && permission.equals(Permission.ofRole(member, roleName, Privilege.MEMBER))));
                continue;
            }
            if (editor.isMember(roleName, member)) {
                throw fail(
                        ErrorCode.INVALID_GRANT_OPERATION, "role \"%s\" is a member of role \"%s\"", roleName, member);
            }
            addGrant(Permission.ofRole(member, roleName, Privilege.MEMBER), null);
            if (change.hasAdminOption()) {
                addGrant(Permission.ofRole(member, roleName, Privilege.ADMIN), null);
            }
        }
    }

    private void changePrivileges(RoleChange.Target target, RoleChange.ObjectPrivileges change) {
        String ownerName = target.kind() == ObjectKind.SOURCE_TABLE
                ? null
                : Optional.ofNullable(ownersByObjectId.get().get(target.objectId()))
                        .orElseThrow(() -> fail(
                                ErrorCode.SERIALIZATION_FAILURE, "\"%s\" was dropped concurrently", target.name()));
        require(
                ownerName == null
                        ? rights.isOperator()
                        : target.kind() == ObjectKind.VIEW ? rights.isViewOwner(ownerName) : rights.isOwner(ownerName),
                "permission denied for %s %s"
                        .formatted(target.kind() == ObjectKind.SCHEMA ? "schema" : "table", target.name()));
        for (String grantee : change.grantees()) {
            if (!change.isGrant()) {
                revokePrivileges(target, grantee);
            } else {
                target.privileges()
                        .forEach(privilege -> addGrant(
                                new Permission(grantee, target.kind(), target.objectId(), target.column(), privilege),
                                ownerName));
            }
        }
        if (change.isGrant()
                && !rights.isOperator()
                && editor.countGrantsOfOwner(Objects.requireNonNull(ownerName)) > MAX_GRANT_COUNT_PER_ANALYST) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "the objects of role \"%s\" can have at most %d grants; grant them to a role with members",
                    ownerName,
                    MAX_GRANT_COUNT_PER_ANALYST);
        }
    }

    private void revokePrivileges(RoleChange.Target target, String grantee) {
        boolean hadGrant = editor.revokeGrants(
                grantee,
                permission -> permission.kind() == target.kind()
                        && permission.objectId().equals(target.objectId())
                        && target.privileges().contains(permission.privilege())
                        && (target.column() == null || target.column().equals(permission.column())));
        if (!hadGrant
                && target.kind() == ObjectKind.SOURCE_TABLE
                && !target.privileges().isEmpty()
                && directory
                        .findDefinedUser(grantee)
                        .filter(user -> user.privileges()
                                .allowsColumns(
                                        target.objectId(),
                                        Stream.ofNullable(target.column()).toList()))
                        .isPresent()) {
            throw fail(
                    ErrorCode.INVALID_GRANT_OPERATION,
                    "user \"%s\" reads table %s by its definition; change its tables with cluster apply or set-user",
                    grantee,
                    target.name());
        }
    }

    /** A repeated grant adds a permanent entry, so beyond the user's limit it counts as a new grant. */
    private void addGrant(Permission permission, @Nullable String ownerName) {
        if (hasReachedRevocationLimit()) {
            editor.forgetRevokedGrants(permission::equals);
        }
        editor.addGrant(permission, ownerName);
    }

    private boolean hasReachedRevocationLimit() {
        return !directory.isOperator(userName)
                && editor.editRole(userName).revocationCount >= MAX_REVOCATION_COUNT_PER_ANALYST;
    }

    private void checkRevocationCount() {
        if (hasReachedRevocationLimit()) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "user \"%s\" has revoked %d passwords or ownerships, or repeated as many grants; an operator resets the count with ALTER ROLE",
                    userName,
                    MAX_REVOCATION_COUNT_PER_ANALYST);
        }
    }

    private void checkRoleExists(String name) {
        if (!editor.hasRole(name) || name.equals(Permission.PUBLIC)) {
            throw fail(ErrorCode.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
        }
    }

    private static void require(boolean isPermitted, String message) {
        if (!isPermitted) {
            throw new CarpoolException(ErrorCode.INSUFFICIENT_PRIVILEGE, message);
        }
    }
}
