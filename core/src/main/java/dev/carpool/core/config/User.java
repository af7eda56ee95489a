package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A client's identity and credentials. Secrets are stored only as verifiers.
 *
 * @param siteId the only site that a SOURCE may write to; ignored for other roles
 * @param tokenSha256 the hexadecimal SHA-256 digest of the bearer token
 * @param scramVerifier the password verifier in PostgreSQL's SCRAM-SHA-256 format
 * @param previous the verifiers that a rotation has replaced, which stay valid until it is finished
 * @param settings the defaults of the user's PostgreSQL sessions, by lower-case name
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record User(
        String name,
        UserRole role,
        int siteId,
        String tokenSha256,
        String scramVerifier,
        @Nullable Verifiers previous,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> settings,
        Privileges privileges) {
    public static final int MAX_NAME_LENGTH = 256;

    /** What a user may do. */
    public enum UserRole {
        /** Runs queries, and sees only its own. */
        ANALYST,
        /** Commits transactions at one site. */
        SOURCE,
        /** Does everything. */
        OPERATOR
    }

    /** The verifiers of one token and one password. */
    public record Verifiers(String tokenSha256, String scramVerifier) {}

    public User {
        settings = Map.copyOf(settings);
        privileges = Objects.requireNonNullElse(privileges, Privileges.ALL);
    }

    /** Returns the current verifiers, then any previous ones. Their passwords have one salt, since SCRAM sends it first. */
    public List<Verifiers> listVerifiers() {
        Verifiers current = new Verifiers(tokenSha256, scramVerifier);
        return previous == null ? List.of(current) : List.of(current, previous);
    }

    public User withVerifiers(Verifiers current, @Nullable Verifiers newPrevious) {
        return new User(
                name, role, siteId, current.tokenSha256(), current.scramVerifier(), newPrevious, settings, privileges);
    }
}
