package dev.carpool.coordinator.access;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.core.CarpoolException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the directory entries of the roles that have signed in through LDAP, each independently of the others. */
final class LdapRefresher {
    /** How long a user keeps its sessions and memberships while every attempt to read its entry fails. */
    static final Duration MAX_UNVERIFIED_DURATION = Duration.ofHours(1);

    private static final Logger LOG = LoggerFactory.getLogger(LdapRefresher.class);

    private final Directory directory;
    private final LongSupplier nanoClock;
    private final Map<Long, Long> firstFailureNanosByLoginSerial = new HashMap<>();

    /** Calls an action with a new connection. Throws CarpoolException if it cannot connect, or if the action throws. */
    @FunctionalInterface
    interface Directory {
        int callWithConnection(Action action);
    }

    /** Uses one connection, and returns the number of roles that it has finished with. */
    @FunctionalInterface
    interface Action {
        int run(EntryReader reader);
    }

    /** Returns the entry of a user. */
    @FunctionalInterface
    interface EntryReader {
        Optional<LdapConnection.Entry> findEntry(String userName) throws LDAPException;
    }

    LdapRefresher(Directory directory, LongSupplier nanoClock) {
        this.directory = directory;
        this.nanoClock = nanoClock;
    }

    /** Returns each role's entry, which is empty if its access must end. It omits the roles whose state is unknown. */
    Map<Role, Optional<LdapConnection.Entry>> findEntries(List<Role> roles) {
        Map<Role, Optional<LdapConnection.Entry>> entriesByRole = new HashMap<>();
        try {
            for (int index = 0; index < roles.size(); ) {
                List<Role> remaining = roles.subList(index, roles.size());
                index += directory.callWithConnection(reader -> readEntries(reader, remaining, entriesByRole));
            }
        } catch (CarpoolException e) {
            LOG.warn("Cannot refresh every LDAP user; retrying: {}", e.toString());
        }
        List<Role> unverifiedRoles =
                roles.stream().filter(role -> !entriesByRole.containsKey(role)).toList();
        Set<Long> unverifiedSerials =
                unverifiedRoles.stream().map(Role::loginSerial).collect(Collectors.toSet());
        firstFailureNanosByLoginSerial.keySet().retainAll(unverifiedSerials);
        long nowNanos = nanoClock.getAsLong();
        for (Role role : unverifiedRoles) {
            long firstNanos = firstFailureNanosByLoginSerial.computeIfAbsent(role.loginSerial(), _ -> nowNanos);
            if (nowNanos - firstNanos >= MAX_UNVERIFIED_DURATION.toNanos()) {
                entriesByRole.put(role, Optional.empty());
            }
        }
        return entriesByRole;
    }

    /** Stops after a failure that may have broken the connection, and returns the number of attempted roles. */
    private static int readEntries(
            EntryReader reader, List<Role> roles, Map<Role, Optional<LdapConnection.Entry>> entriesByRole) {
        int attemptCount = 0;
        for (Role role : roles) {
            attemptCount++;
            try {
                entriesByRole.put(
                        role,
                        reader.findEntry(role.name())
                                .filter(entry -> entry.distinguishedName().equals(role.ldapEntry())));
            } catch (LDAPException e) {
                LOG.warn("Cannot read the LDAP entry of user={}: {}", role.name(), e.toString());
                ResultCode code = e.getResultCode();
                if (!code.isConnectionUsable() || code.equals(ResultCode.TIME_LIMIT_EXCEEDED)) {
                    break;
                }
                // The directory works and refuses this search, so the user could not sign in either.
                entriesByRole.put(role, Optional.empty());
            }
        }
        return attemptCount;
    }
}
