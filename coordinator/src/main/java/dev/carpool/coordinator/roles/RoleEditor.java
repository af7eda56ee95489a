package dev.carpool.coordinator.roles;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.roles.Permission.ObjectKind;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Revocations;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A mutable copy of the roles and grants, which records its difference from the original and what it has revoked. */
public final class RoleEditor {
    static final int MAX_ROLE_COUNT = 20_000;
    static final int MAX_GRANT_COUNT = 200_000;

    private final RoleDirectory directory;
    private final Revocations loggedRevocations;
    private final long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final BitSet usedSlots = new BitSet();
    private final Map<String, Role> rolesByName;
    private final Map<String, Map<Permission, Grant>> grantsByGrantee = new HashMap<>();
    private final Set<String> droppedNames = new HashSet<>();
    private final Map<Permission, Grant> addedGrants = new LinkedHashMap<>();
    private final Set<Permission> removedPermissions = new HashSet<>();
    private final Set<String> transferredIds = new HashSet<>();
    private final Set<String> revokedKeys = new HashSet<>();
    private final Map<Integer, Long> revokedSerialsBySlot = new HashMap<>();
    private final Map<String, String> registerValuesByKey = new HashMap<>();

    /** The present {@link RoleState#revokedGrants}. */
    private final Map<Permission, Grant> revokedGrants = new LinkedHashMap<>();

    private int addedRegisterCount;

    /** {@code loggedRevocations} must be no older than directory. */
    public RoleEditor(RoleDirectory directory, Revocations loggedRevocations) {
        this.directory = directory;
        this.loggedRevocations = loggedRevocations;
        directory.getState().grants().forEach(grant -> usedSlots.set(grant.slot()));
        rolesByName = new HashMap<>(directory.getState().rolesByName());
        directory.getState().revokedGrants().forEach(grant -> revokedGrants.put(grant.permission(), grant));
    }

    public RoleState.Change createChange() {
        Set<Grant> loggedGrants = Set.copyOf(directory.getState().revokedGrants());
        return new RoleState.Change(
                createSerial(),
                rolesByName.values().stream()
                        .filter(role ->
                                !role.equals(directory.getState().rolesByName().get(role.name())))
                        .toList(),
                Set.copyOf(droppedNames),
                List.copyOf(addedGrants.values()),
                Set.copyOf(removedPermissions),
                null,
                Set.copyOf(transferredIds),
                revokedGrants.values().stream()
                        .filter(grant -> !loggedGrants.contains(grant))
                        .toList(),
                loggedGrants.stream()
                        .filter(grant -> !grant.equals(revokedGrants.get(grant.permission())))
                        .map(Grant::permission)
                        .collect(Collectors.toSet()));
    }

    /** Like {@link #createChange}, but closes no result of a role that keeps a revoked right through another grant. */
    public RoleState.Change createExactChange() {
        RoleState.Change change = createChange();
        Set<String> grantees = removedPermissions.stream()
                .filter(Permission::affectsAllResults)
                .map(Permission::grantee)
                .collect(Collectors.toSet());
        if (grantees.isEmpty()) {
            return change.withNarrowedNames(Set.of());
        }
        RoleDirectory next = directory.withState(directory.getState().apply(change, 0));
        Collection<String> candidates = grantees.contains(Permission.PUBLIC)
                ? directory.listRoleNames()
                : directory.getState().findHeirs(grantees);
        return change.withNarrowedNames(candidates.stream()
                .filter(name ->
                        !directory.hasRole(name) || !next.getRights(name).includes(directory.getRights(name)))
                .collect(Collectors.toSet()));
    }

    /** Returns the grants, attributes and passwords that no restore may bring back. */
    public Revocations createRevocations() {
        return Revocations.ofKeys(revokedKeys, nowMicros)
                .union(Revocations.ofSlots(revokedSerialsBySlot))
                .union(loggedRevocations.createRegisterWrites(registerValuesByKey, nowMicros));
    }

    /** Returns the number of entries that the changes add to the revocations for ever. */
    int countPermanentEntries() {
        return revokedKeys.size() + addedRegisterCount;
    }

    boolean isKeyRevoked(String key) {
        return revokedKeys.contains(key);
    }

    /** Keeps a later grant of these permissions from counting as a repetition of a revoked one. */
    void forgetRevokedGrants(Predicate<Permission> condition) {
        revokedGrants.keySet().removeIf(condition);
    }

    /**
     * Records what the LDAP directory says about a login role, and creates the role if it is missing.
     *
     * @param entryName null if the directory has no such user, which ends the role's sessions
     * @param roleNames the roles of its groups
     */
    public void setLdapUser(String name, @Nullable String entryName, Set<String> roleNames) {
        Role.Builder role = findRole(name).map(Role::toBuilder).orElseGet(() -> {
            Role.Builder created = createRole(name);
            created.canLogin = true;
            return created;
        });
        if (role.ldapEntry != null && !role.ldapEntry.equals(entryName)) {
            role.loginSerial = createSerial();
        }
        role.ldapEntry = entryName;
        storeRole(role);
        removeGrants(
                name,
                permission ->
                        permission.privilege() == Privilege.LDAP_MEMBER && !roleNames.contains(permission.objectId()));
        roleNames.stream()
                .filter(roleName -> !isMember(roleName, name))
                .forEach(roleName -> addGrant(Permission.ofRole(name, roleName, Privilege.LDAP_MEMBER), null));
    }

    RoleDirectory getDirectory() {
        return directory;
    }

    Optional<Role> findRole(String name) {
        return Optional.ofNullable(rolesByName.get(name));
    }

    public boolean hasRole(String name) {
        return directory.isDefinedName(name) ? directory.hasRole(name) : rolesByName.containsKey(name);
    }

    /** Returns a role that is not stored yet, or throws if its name is not available. */
    Role.Builder createRole(String name) {
        if (name.equals(Permission.PUBLIC) || name.equals("none") || name.startsWith("pg_")) {
            throw fail(ErrorCode.RESERVED_NAME, "role name \"%s\" is reserved", name);
        }
        if (rolesByName.containsKey(name) || directory.isDefinedName(name)) {
            throw fail(ErrorCode.DUPLICATE_OBJECT, "role \"%s\" already exists", name);
        }
        if (rolesByName.size() >= MAX_ROLE_COUNT) {
            throw fail(ErrorCode.PROGRAM_LIMIT_EXCEEDED, "a cluster has at most %d roles", MAX_ROLE_COUNT);
        }
        Role.Builder role = new Role.Builder(name);
        role.id = createSerial();
        role.serial = createSerial();
        role.loginSerial = createSerial();
        return role;
    }

    /** Returns a copy of an existing role, or of the default attributes of a defined user. */
    Role.Builder editRole(String name) {
        return findRole(name).map(Role::toBuilder).orElseGet(() -> new Role.Builder(name));
    }

    /** Stores a role, and revokes the attributes that it has lost. */
    void storeRole(Role.Builder role) {
        Role old = editRole(role.name).build();
        boolean isDefinedUser = directory.findDefinedUser(role.name).isPresent();
        boolean hasLostGroup = old.ldapGroup() != null && !old.ldapGroup().equals(role.ldapGroup);
        if (isDefinedUser && role.build().isNarrowerThan(old)) {
            role.serial = createSerial();
        } else if (!isDefinedUser && rolesByName.containsKey(role.name)) {
            for (RoleRegister register : RoleRegister.values()) {
                String value = register.formatValue(role.build());
                boolean isReduced = !register.intersectValue(old, value).equals(old);
                if (!value.equals(register.formatValue(old)) && (isReduced || hasRegister(register.getKey(old)))) {
                    writeRegister(register.getKey(old), value);
                }
            }
        }
        if (isDefinedUser && old.inherits() != role.inherits) {
            recordUserInheritance(role.name, role.inherits);
        }
        if (old.canLogin() && !role.canLogin) {
            revokedKeys.add(old.getLoginRevocationKey());
            role.loginSerial = createSerial();
            role.ldapEntry = null;
        }
        if (old.scramVerifier() != null && !old.scramVerifier().equals(role.scramVerifier)) {
            revokedKeys.add(old.getPasswordRevocationKey());
            role.addRevokedVerifier(old.scramVerifier());
        }
        if (role.scramVerifier != null && role.ldapEntry != null) {
            // The directory is no longer asked about the sessions that it has authenticated.
            role.loginSerial = createSerial();
            role.ldapEntry = null;
        }
        if (old.ldapEntry() != null && role.ldapEntry == null) {
            removeGrants(role.name, permission -> permission.privilege() == Privilege.LDAP_MEMBER);
        }
        if (hasLostGroup) {
            removeAllGrants(permission -> permission.privilege() == Privilege.LDAP_MEMBER
                    && permission.objectId().equals(role.name));
        }
        rolesByName.put(role.name, role.build());
    }

    void dropRole(String name) {
        removeAllGrants(permission -> permission.refersToRole(name));
        revokedKeys.add(Objects.requireNonNull(rolesByName.remove(name)).getRevocationKey());
        droppedNames.add(name);
    }

    Set<Permission> getPermissions(String grantee) {
        return getGrants(grantee).keySet();
    }

    long countGrantsOfOwner(String ownerName) {
        return Stream.concat(directory.getState().grants().stream(), addedGrants.values().stream())
                .filter(grant -> ownerName.equals(grant.ownerName()))
                .count();
    }

    void addGrant(Permission permission, @Nullable String ownerName) {
        if (!getGrants(permission.grantee()).containsKey(permission)) {
            Grant grant = createGrant(permission, ownerName);
            getGrants(permission.grantee()).put(permission, grant);
            addedGrants.put(permission, grant);
            if (permission.isMembership() && directory.isDefinedName(permission.grantee())) {
                // The register may be that of a removed user of this name.
                recordUserInheritance(permission.grantee(), editRole(permission.grantee()).inherits);
            }
            if (grant.firstSerial() != 0) {
                writeRegister(grant.getRegisterKey(), Grant.GRANTED);
            }
            if (directory.getState().grants().size() + addedGrants.size() - removedPermissions.size()
                    > MAX_GRANT_COUNT) {
                throw fail(ErrorCode.PROGRAM_LIMIT_EXCEEDED, "a cluster has at most %d grants", MAX_GRANT_COUNT);
            }
        }
    }

    /** Like {@link #removeGrants}, for a REVOKE. A restore keeps the backup's grant if its permission is granted again. */
    boolean revokeGrants(String grantee, Predicate<Permission> condition) {
        getGrants(grantee).values().stream()
                .filter(grant -> condition.test(grant.permission()))
                .forEach(grant -> revokedGrants.put(grant.permission(), grant));
        return removeGrants(grantee, condition);
    }

    /** Returns whether the grantee had such a grant. The directory is read again after a restore, so its memberships need no revocation. */
    private boolean removeGrants(String grantee, Predicate<Permission> condition) {
        List<Grant> removed = getGrants(grantee).values().stream()
                .filter(grant -> condition.test(grant.permission()))
                .toList();
        for (Grant grant : removed) {
            getGrants(grantee).remove(grant.permission());
            if (hasRegister(grant.getRegisterKey())) {
                writeRegister(grant.getRegisterKey(), Grant.REVOKED);
            }
            if (addedGrants.remove(grant.permission()) == null) {
                removedPermissions.add(grant.permission());
                if (grant.slot() != 0) {
                    revokedSerialsBySlot.put(grant.slot(), grant.serial());
                } else if (grant.permission().privilege() != Privilege.LDAP_MEMBER) {
                    revokedKeys.add(grant.getRevocationKey());
                }
            }
        }
        return !removed.isEmpty();
    }

    /** Returns whether memberName is roleName, or a direct or indirect member of it. */
    boolean isMember(String memberName, String roleName) {
        Set<String> found = new HashSet<>(Set.of(memberName));
        Deque<String> pending = new ArrayDeque<>(found);
        while (!pending.isEmpty()) {
            getPermissions(pending.remove()).stream()
                    .filter(permission -> permission.kind() == ObjectKind.ROLE && found.add(permission.objectId()))
                    .forEach(permission -> pending.add(permission.objectId()));
        }
        return found.contains(roleName);
    }

    public void removeAllGrants(Predicate<Permission> condition) {
        forgetRevokedGrants(condition);
        Stream.concat(directory.getState().grants().stream().map(Grant::permission), addedGrants.keySet().stream())
                .filter(condition)
                .map(Permission::grantee)
                .collect(Collectors.toSet())
                .forEach(grantee -> removeGrants(grantee, condition));
    }

    /** Revokes grants and adds them again, so that a restore to before a change that limits them does not bring them back. */
    public void reissueGrants(Predicate<Permission> condition) {
        forgetRevokedGrants(condition);
        for (Grant grant : Stream.concat(directory.getState().grants().stream(), addedGrants.values().stream())
                .filter(grant -> condition.test(grant.permission()))
                .toList()) {
            Permission permission = grant.permission();
            if (grant.equals(getGrants(permission.grantee()).get(permission))
                    && removeGrants(permission.grantee(), permission::equals)) {
                addGrant(permission, grant.ownerName());
            }
        }
    }

    /** Records that an object gets another owner. A restore would give it to an operator, so an operator's ownership needs no revocation. */
    void transferObject(String objectId, String previousOwnerName) {
        transferredIds.add(objectId);
        if (!directory.isOperator(previousOwnerName)) {
            revokedKeys.add(directory.getState().getOwnershipKey(objectId));
        }
    }

    private void recordUserInheritance(String userName, boolean inherits) {
        String key = RoleRegister.getUserInheritKey(userName);
        String value = String.valueOf(inherits);
        if (!value.equals(registerValuesByKey.getOrDefault(
                key, loggedRevocations.findRegisterValue(key).orElse("true")))) {
            writeRegister(key, value);
        }
    }

    private boolean hasRegister(String key) {
        return registerValuesByKey.containsKey(key)
                || loggedRevocations.findRegisterValue(key).isPresent();
    }

    private void writeRegister(String key, String value) {
        addedRegisterCount += hasRegister(key) ? 0 : 1;
        registerValuesByKey.put(key, value);
    }

    private Map<Permission, Grant> getGrants(String grantee) {
        return grantsByGrantee.computeIfAbsent(
                grantee,
                _ -> new HashMap<>(directory.getGrants(grantee).stream()
                        .collect(Collectors.toMap(Grant::permission, grant -> grant))));
    }

    /** The clock also puts the serial above those that only a log from before a restore had. */
    private Grant createGrant(Permission permission, @Nullable String ownerName) {
        if (permission.privilege() == Privilege.LDAP_MEMBER) {
            return new Grant(permission, ownerName, createSerial(), 0, 0);
        }
        int slot = usedSlots.nextClearBit(1);
        usedSlots.set(slot);
        Grant revoked = revokedGrants.remove(permission);
        return new Grant(
                permission,
                ownerName,
                Math.max(nowMicros, loggedRevocations.getRevokedSerial(slot) + 1),
                slot,
                revoked == null ? 0 : revoked.getFirstSerial());
    }

    private static long createSerial() {
        return UUID.randomUUID().getLeastSignificantBits();
    }
}
