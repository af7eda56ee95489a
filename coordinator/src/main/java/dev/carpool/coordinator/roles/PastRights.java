package dev.carpool.coordinator.roles;

import dev.carpool.coordinator.roles.AccessFact.Granted;
import dev.carpool.coordinator.roles.AccessFact.Ownership;
import dev.carpool.coordinator.roles.AccessFact.RoleAttributes;
import dev.carpool.coordinator.roles.AccessFact.UserDefinition;
import dev.carpool.coordinator.roles.AccessHistory.Period;
import dev.carpool.coordinator.roles.Permission.ObjectKind;
import dev.carpool.core.config.User;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The own rights of a session's role at one past snapshot version. */
public record PastRights(Rights rights, Map<String, Ownership> ownershipsById) {
    /**
     * Returns whether a condition has held for a role at every version from minVersion on.
     *
     * @param ownerships the present ones of the saved tables that the condition asks about, and of all schemas
     */
    public static boolean hasHeldSince(
            AccessHistory history,
            RoleDirectory directory,
            Collection<Ownership> ownerships,
            String userName,
            String roleName,
            long minVersion,
            Predicate<PastRights> condition) {
        Set<AccessFact> presentFacts = new HashSet<>(ownerships);
        presentFacts.addAll(AccessFact.ofRoles(directory.getState()));
        presentFacts.addAll(AccessFact.ofUsers(directory.listDefinedUsers()));
        // An operator may set any role, whenever it has become one.
        String memberName = directory.isOperator(userName) ? roleName : userName;
        Set<String> objectIds = new HashSet<>();
        ownerships.forEach(ownership -> objectIds.add(ownership.objectId()));
        List<Period> periods =
                selectPeriods(history.listPeriods(presentFacts, minVersion), memberName, objectIds).stream()
                        .filter(period -> !isNamesake(period.fact(), memberName, directory)
                                && !isNamesake(period.fact(), roleName, directory))
                        .toList();
        return LongStream.concat(
                        LongStream.of(minVersion),
                        periods.stream()
                                .flatMapToLong(period -> LongStream.of(period.startVersion(), period.endVersion())))
                .filter(version -> version >= minVersion && version != Long.MAX_VALUE)
                .distinct()
                .allMatch(version -> holdsAt(periods, version, memberName, roleName, condition));
    }

    public boolean canReadSavedTable(String tableId) {
        Ownership table = ownershipsById.get(tableId);
        return table != null
                && (rights.isOwner(table.ownerName())
                        || (rights.hasGrant(ObjectKind.SAVED_TABLE, tableId, Privilege.SELECT)
                                && (table.schemaId() == null || canUseSchema(table.schemaId()))));
    }

    /** Returns whether a fact is about an earlier role of a name, which one transaction can replace without a gap. */
    private static boolean isNamesake(AccessFact fact, String name, RoleDirectory directory) {
        Role present = directory.getState().rolesByName().get(name);
        return fact instanceof RoleAttributes role
                && role.name().equals(name)
                && role.id() != (present == null ? 0 : present.id());
    }

    private boolean canUseSchema(String schemaId) {
        Ownership schema = ownershipsById.get(schemaId);
        return rights.hasGrant(ObjectKind.SCHEMA, schemaId, Privilege.USAGE)
                || (schema != null && rights.isOwner(schema.ownerName()));
    }

    /** Returns the periods that concern the objects and the roles that memberName has reached, so that others' changes cost nothing. */
    private static List<Period> selectPeriods(List<Period> periods, String memberName, Set<String> objectIds) {
        Set<String> names = new HashSet<>(List.of(memberName, Permission.PUBLIC));
        for (int previousCount = 0; previousCount < names.size(); ) {
            previousCount = names.size();
            for (Period period : periods) {
                if (period.fact() instanceof Granted(Permission permission)
                        && permission.isMembership()
                        && names.contains(permission.grantee())) {
                    names.add(permission.objectId());
                }
            }
        }
        return periods.stream()
                .filter(period ->
                        period.fact().findObjectId().map(objectIds::contains).orElse(true))
                .filter(period -> switch (period.fact()) {
                    case Granted granted -> names.contains(granted.permission().grantee());
                    case RoleAttributes role -> names.contains(role.name());
                    case UserDefinition user -> names.contains(user.name());
                    case Ownership _ -> true;
                })
                .toList();
    }

    private static boolean holdsAt(
            List<Period> periods, long version, String memberName, String roleName, Predicate<PastRights> condition) {
        Map<String, Role> rolesByName = new HashMap<>();
        Map<String, User> usersByName = new HashMap<>();
        List<Grant> grants = new ArrayList<>();
        Map<String, Ownership> ownershipsById = new HashMap<>();
        for (Period period : periods) {
            if (period.contains(version)) {
                switch (period.fact()) {
                    case Granted granted -> grants.add(new Grant(granted.permission(), null, 0, 0, 0));
                    case RoleAttributes role -> rolesByName.put(role.name(), role.toRole());
                    case UserDefinition user -> usersByName.put(user.name(), user.toUser());
                    case Ownership ownership -> ownershipsById.put(ownership.objectId(), ownership);
                }
            }
        }
        RoleDirectory directory = new RoleDirectory(
                new RoleState(0, rolesByName, grants, Map.of(), List.of(), Map.of(), List.of(), null),
                0,
                usersByName.values(),
                Set.of());
        return (directory.isOperator(memberName)
                        || directory.getMemberships(memberName).containsKey(roleName))
                && directory.hasRole(roleName)
                && condition.test(new PastRights(directory.getRights(memberName, roleName), ownershipsById));
    }
}
