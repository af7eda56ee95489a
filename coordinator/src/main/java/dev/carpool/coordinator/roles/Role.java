package dev.carpool.coordinator.roles;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.transport.security.ScramVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of a role. A defined user has such an entry only for {@code inherits} and {@code revocationCount}.
 *
 * @param id a random number that tells the role from others of its name; 0 for a defined user, and for a role that predates ids
 * @param sites the limit on the privileges that the role holds or inherits; null for none
 * @param scramVerifier null if the role has no password, so that only LDAP can authenticate it
 * @param ldapGroup the distinguished name of the group whose members are members of this role
 * @param ldapEntry the distinguished name with which the role last signed in, until the directory no longer has it
 * @param serial a random number by which revocations name the role. Earlier releases changed it whenever the attributes lost a right.
 * @param loginSerial a random number that changes whenever the role's sessions must end
 * @param revocationCount the revocations that the role has caused since an operator last altered it
 * @param revokedVerifiers those of its latest revoked passwords, newest first
 */
public record Role(
        String name,
        boolean canLogin,
        boolean inherits,
        @Nullable IntRanges sites,
        @Nullable String scramVerifier,
        @Nullable String ldapGroup,
        @Nullable String ldapEntry,
        Map<String, String> settings,
        long serial,
        long loginSerial,
        int revocationCount,
        long id,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> revokedVerifiers) {
    private static final int MAX_REVOKED_VERIFIER_COUNT = 100;

    /** Bounds the time to compare a new password with the verifiers for which a client has chosen more iterations than the default. */
    private static final int MAX_COSTLY_ITERATION_COUNT = 409_600;

    /** A mutable copy of a role. */
    static final class Builder {
        final String name;
        boolean canLogin;
        boolean inherits = true;

        @Nullable
        IntRanges sites;

        @Nullable
        String scramVerifier;

        @Nullable
        String ldapGroup;

        @Nullable
        String ldapEntry;

        final Map<String, String> settings = new TreeMap<>();
        long serial;
        long loginSerial;
        int revocationCount;
        long id;
        List<String> revokedVerifiers = List.of();

        Builder(String name) {
            this.name = name;
        }

        void addRevokedVerifier(String revoked) {
            List<String> verifiers = new ArrayList<>();
            long costlyIterationCount = 0;
            for (String verifier : Stream.concat(Stream.of(revoked), revokedVerifiers.stream())
                    .limit(MAX_REVOKED_VERIFIER_COUNT)
                    .toList()) {
                int iterationCount = ScramVerifier.parse(verifier).iterations();
                boolean isCostly = iterationCount > ScramVerifier.ITERATIONS;
                costlyIterationCount += isCostly ? iterationCount : 0;
                if (!isCostly || costlyIterationCount <= MAX_COSTLY_ITERATION_COUNT) {
                    verifiers.add(verifier);
                }
            }
            revokedVerifiers = List.copyOf(verifiers);
        }

        Role build() {
            return new Role(
                    name,
                    canLogin,
                    inherits,
                    sites,
                    scramVerifier,
                    ldapGroup,
                    ldapEntry,
                    Map.copyOf(settings),
                    serial,
                    loginSerial,
                    revocationCount,
                    id,
                    revokedVerifiers);
        }
    }

    Builder toBuilder() {
        Builder builder = new Builder(name);
        builder.canLogin = canLogin;
        builder.inherits = inherits;
        builder.sites = sites;
        builder.scramVerifier = scramVerifier;
        builder.ldapGroup = ldapGroup;
        builder.ldapEntry = ldapEntry;
        builder.settings.putAll(settings);
        builder.serial = serial;
        builder.loginSerial = loginSerial;
        builder.revocationCount = revocationCount;
        builder.id = id;
        builder.revokedVerifiers = revokedVerifiers;
        return builder;
    }

    /** Returns the user of the role's sessions. Its definition has no token, and gives it nothing to read. */
    public User toUser() {
        return new User(
                name,
                User.UserRole.ANALYST,
                0,
                "",
                Objects.toString(scramVerifier, ""),
                null,
                settings,
                new Privileges(IntRanges.EMPTY, Map.of()));
    }

    IntRanges getSiteLimit() {
        return Objects.requireNonNullElse(sites, IntRanges.ALL);
    }

    /** Returns whether the role has lost a site, its inheritance or its LDAP group since it was {@code old}. */
    boolean isNarrowerThan(Role old) {
        return !getSiteLimit().containsAll(old.getSiteLimit())
                || (old.inherits && !inherits)
                || (old.ldapGroup != null && !old.ldapGroup.equals(ldapGroup));
    }

    String getRevocationKey() {
        return "role " + serial + " " + name;
    }

    public String getLoginRevocationKey() {
        return "role login " + loginSerial + " " + name;
    }

    public String getPasswordRevocationKey() {
        return "role password " + scramVerifier;
    }
}
