package dev.carpool.coordinator.roles;

import dev.carpool.core.Json;
import dev.carpool.core.config.Revocations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A permission that has been granted.
 *
 * @param ownerName the owner of the object at that time; null for a role or a source table
 * @param serial exceeds that of every earlier grant in the slot; without a slot, a random number
 * @param slot a number that no other present grant has; 0 for an LDAP membership, and for a grant that predates slots
 * @param firstSerial if REVOKE had taken this permission, the serial of the grant that first gave it; otherwise 0
 */
public record Grant(Permission permission, @Nullable String ownerName, long serial, int slot, long firstSerial) {
    /** The values of the register with {@link #getRegisterKey}. */
    static final String GRANTED = "granted";

    static final String REVOKED = "revoked";

    /** Returns whether the grant was revoked, and its permission has not been granted again since. */
    boolean isRevoked(Revocations revocations) {
        return (slot == 0 ? revocations.containsKey(getRevocationKey()) : serial <= revocations.getRevokedSerial(slot))
                && !revocations
                        .findRegisterValue(getRegisterKey())
                        .orElse(REVOKED)
                        .equals(GRANTED);
    }

    long getFirstSerial() {
        return firstSerial == 0 ? serial : firstSerial;
    }

    /** Returns a key that the grant shares with those that it repeats. */
    String getRegisterKey() {
        return Json.toText(Arrays.asList(
                getFirstSerial(),
                permission.grantee(),
                permission.objectId(),
                permission.column(),
                permission.privilege()));
    }

    String getRevocationKey() {
        return "role grant " + serial;
    }
}
