package dev.carpool.coordinator.roles;

import dev.carpool.core.config.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * A permission that has been granted.
 *
 * @param ownerName the owner of the object at that time; null for a role or a source table
 * @param serial exceeds that of every earlier grant in the slot; without a slot, a random number
 * @param slot a number that no other present grant has; 0 for an LDAP membership, and for a grant that predates slots
 */
public record Grant(Permission permission, @Nullable String ownerName, long serial, int slot) {
    boolean isRevoked(Revocations revocations) {
        return slot == 0 ? revocations.containsKey(getRevocationKey()) : serial <= revocations.getRevokedSerial(slot);
    }

    String getRevocationKey() {
        return "role grant " + serial;
    }
}
