package dev.carpool.coordinator.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LdapRefresherTest {
    private static final List<Role> ROLES = Stream.of("ana", "ben", "cem")
            .map(name -> new Role(
                    name, true, true, null, null, null, "uid=" + name, Map.of(), 1, name.hashCode(), 0, 0, List.of()))
            .toList();

    private final Map<String, ResultCode> errorsByName = new HashMap<>();
    private boolean isDown;
    private long nowNanos;
    private final LdapRefresher refresher = new LdapRefresher(this::callWithConnection, () -> nowNanos);

    @Test
    void errorOfOneUserLeavesTheOthersRefreshed() {
        errorsByName.put("ana", ResultCode.TIMEOUT);
        errorsByName.put("ben", ResultCode.ADMIN_LIMIT_EXCEEDED);

        assertThat(refreshPresence()).isEqualTo(Map.of("ben", false, "cem", true));
    }

    @Test
    void accessEndsOnlyAfterAnUninterruptedOutageOfTheMaximumDuration() {
        long maxNanos = LdapRefresher.MAX_UNVERIFIED_DURATION.toNanos();
        isDown = true;
        assertThat(refreshPresence()).isEmpty();
        isDown = false;
        errorsByName.put("ana", ResultCode.BUSY);
        assertThat(refreshPresence()).isEqualTo(Map.of("ben", true, "cem", true));

        isDown = true;
        nowNanos = maxNanos - 1;
        assertThat(refreshPresence()).isEmpty();
        nowNanos = maxNanos;
        assertThat(refreshPresence()).isEqualTo(Map.of("ana", false));
    }

    private Map<String, Boolean> refreshPresence() {
        return refresher.findEntries(ROLES).entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> entry.getKey().name(),
                        entry -> entry.getValue().isPresent()));
    }

    private int callWithConnection(LdapRefresher.Action action) {
        if (isDown) {
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Injected failure");
        }
        return action.run(name -> {
            if (errorsByName.containsKey(name)) {
                throw new LDAPException(errorsByName.get(name));
            }
            return Optional.of(new LdapConnection.Entry("uid=" + name, Set.of()));
        });
    }
}
