package dev.carpool.coordinator.roles;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.ScramVerifier;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One attribute in CREATE ROLE or ALTER ROLE. A null value removes it. */
public sealed interface RoleOption {
    record Login(boolean canLogin) implements RoleOption {}

    record Inherit(boolean inherits) implements RoleOption {}

    /** matchesVerifier tells whether a verifier with any salt is of this password. It is always false if the client sent only a verifier. */
    record Password(@Nullable String scramVerifier, Predicate<String> matchesVerifier) implements RoleOption {
        public static Password ofVerifier(@Nullable String scramVerifier) {
            return new Password(scramVerifier, _ -> false);
        }

        /** A transaction applies its statements repeatedly, so each comparison is cached. */
        public static Password ofPlaintext(String password) {
            Map<String, Boolean> matchesByVerifier = new ConcurrentHashMap<>();
            return new Password(
                    Credentials.createVerifier(password),
                    verifier -> matchesByVerifier.computeIfAbsent(
                            verifier, _ -> ScramVerifier.parse(verifier).matchesPassword(password)));
        }
    }

    record Sites(@Nullable IntRanges sites) implements RoleOption {}

    record LdapGroup(@Nullable String distinguishedName) implements RoleOption {}

    /** A default of the role's sessions. Without a name, it removes all of them. */
    record Default(@Nullable String name, @Nullable String value) implements RoleOption {}
}
