package dev.carpool.coordinator.log;

import dev.carpool.coordinator.roles.AccessFact;
import dev.carpool.coordinator.roles.AccessFact.Ownership;
import dev.carpool.coordinator.roles.AccessHistory;
import dev.carpool.coordinator.roles.RoleState;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The parts of the query log from which the rights of roles follow. */
record AccessState(UserState users, RoleState roles, ViewState views) {
    /** Returns history with the change from this state to next. It calls getVersion only if a fact has changed. */
    AccessHistory addChange(AccessHistory history, AccessState next, LongSupplier getVersion) {
        Set<AccessFact> before = new HashSet<>();
        Set<AccessFact> after = new HashSet<>();
        Set<String> droppedIds = new HashSet<>();
        if (users.version() != next.users.version()) {
            before.addAll(AccessFact.ofUsers(users.toUserList().users()));
            after.addAll(AccessFact.ofUsers(next.users.toUserList().users()));
        }
        if (roles.version() != next.roles.version()) {
            before.addAll(AccessFact.ofRoles(roles));
            after.addAll(AccessFact.ofRoles(next.roles));
        }
        if (views.definitionVersion() != next.views.definitionVersion()) {
            // A new object needs no period, since it has no earlier rows.
            Map<String, Ownership> nextOwnerships = next.indexOwnerships();
            indexOwnerships().forEach((id, ownership) -> {
                Ownership nextOwnership = nextOwnerships.get(id);
                if (nextOwnership == null) {
                    droppedIds.add(id);
                } else {
                    before.add(ownership);
                    after.add(nextOwnership);
                }
            });
        }
        return (before.equals(after) ? history : history.replaceFacts(before, after, getVersion.getAsLong()))
                .removeObjects(droppedIds);
    }

    private Map<String, Ownership> indexOwnerships() {
        return AccessFact.indexOwnerships(views.viewsByName().values(), views.schemasByName());
    }
}
