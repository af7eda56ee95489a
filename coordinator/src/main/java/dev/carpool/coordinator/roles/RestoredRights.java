package dev.carpool.coordinator.roles;

import dev.carpool.core.config.Revocations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The roles and grants of a restored log that revocations have reduced, as the backup had them. Sites report in any order, so a
 * later report can show that the lost cluster had granted them again.
 */
public record RestoredRights(Map<String, Role> rolesByName, List<Grant> grants) {
    static final RestoredRights NONE = new RestoredRights(Map.of(), List.of());

    /** The change that gives a state the rights which both its backup and the revocations allow, and what it withholds. */
    record Intersection(RoleState.Change change, RestoredRights withheld) {}

    RestoredRights removeRights(Set<String> roleNames, Predicate<Permission> condition) {
        Map<String, Role> roles = new TreeMap<>(rolesByName);
        roles.keySet().removeAll(roleNames);
        return new RestoredRights(
                roles,
                grants.stream()
                        .filter(grant -> !condition.test(grant.permission()))
                        .toList());
    }

    /** A dropped role loses everything, as does one that an earlier release has narrowed. */
    Intersection computeIntersection(RoleState state, Revocations revocations) {
        List<Role> storedRoles = new ArrayList<>();
        Map<String, Role> withheldRoles = new TreeMap<>();
        Set<String> revokedNames = new HashSet<>();
        Set<String> namesWithoutGroup = new HashSet<>();
        Set<String> nonInheritingNames = findNonInheritingMembers(state, revocations);
        Map<String, Role> currentRoles = new TreeMap<>(state.rolesByName());
        nonInheritingNames.forEach(name -> currentRoles.computeIfAbsent(name, _ -> new Role.Builder(name).build()));
        for (Role current : currentRoles.values()) {
            Role backup = rolesByName.getOrDefault(current.name(), current);
            Role.Builder next = limitRole(backup, revocations);
            // A role with an id is no defined user, although one had its name.
            if (backup.id() == 0 && nonInheritingNames.contains(backup.name())) {
                next.inherits = false;
            }
            if (backup.serial() != 0 && revocations.containsKey(backup.getRevocationKey())) {
                revokedNames.add(backup.name());
                next.serial++;
                next.canLogin = false;
                next.ldapGroup = null;
            } else if (!next.build().equals(backup)) {
                withheldRoles.put(backup.name(), backup);
            }
            if (backup.ldapGroup() != null && next.ldapGroup == null) {
                namesWithoutGroup.add(backup.name());
            }
            if (!next.build().equals(current)) {
                storedRoles.add(next.build());
            }
        }
        Predicate<Permission> isLost = permission -> revokedNames.stream().anyMatch(permission::refersToRole)
                || (permission.privilege() == Privilege.LDAP_MEMBER
                        && namesWithoutGroup.contains(permission.objectId()));
        List<Grant> withheldGrants = Stream.concat(state.grants().stream(), grants.stream())
                .filter(grant -> grant.isRevoked(revocations) && !isLost.test(grant.permission()))
                .toList();
        Set<Permission> removedPermissions = state.grants().stream()
                .filter(grant -> grant.isRevoked(revocations) || isLost.test(grant.permission()))
                .map(Grant::permission)
                .collect(Collectors.toSet());
        List<Grant> addedGrants = grants.stream()
                .filter(grant -> !grant.isRevoked(revocations) && !isLost.test(grant.permission()))
                .toList();
        return new Intersection(
                new RoleState.Change(
                        0, storedRoles, Set.of(), addedGrants, removedPermissions, null, Set.of(), List.of(), Set.of()),
                new RestoredRights(withheldRoles, withheldGrants));
    }

    /** Returns the members of roles whose names last belonged to a defined user with NOINHERIT. */
    private Set<String> findNonInheritingMembers(RoleState state, Revocations revocations) {
        return Stream.concat(state.grants().stream(), grants.stream())
                .map(Grant::permission)
                .filter(Permission::isMembership)
                .map(Permission::grantee)
                .distinct()
                .filter(name -> revocations
                        .findRegisterValue(RoleRegister.getUserInheritKey(name))
                        .equals(Optional.of("false")))
                .collect(Collectors.toSet());
    }

    private static Role.Builder limitRole(Role role, Revocations revocations) {
        Role limited = role;
        for (RoleRegister register : RoleRegister.values()) {
            String value = revocations.findRegisterValue(register.getKey(role)).orElse(null);
            limited = value == null ? limited : register.intersectValue(limited, value);
        }
        Role.Builder next = limited.toBuilder();
        if (role.canLogin() && revocations.containsKey(role.getLoginRevocationKey())) {
            next.canLogin &= revocations
                    .findRegisterValue(RoleRegister.LOGIN.getKey(role))
                    .isPresent();
            do {
                next.loginSerial++;
            } while (next.canLogin && revocations.containsKey(next.build().getLoginRevocationKey()));
        }
        if (role.scramVerifier() != null && revocations.containsKey(role.getPasswordRevocationKey())) {
            // Without a password, LOGIN would admit the LDAP entry of this name.
            next.canLogin = false;
            next.scramVerifier = null;
            next.addRevokedVerifier(role.scramVerifier());
        }
        return next;
    }
}
