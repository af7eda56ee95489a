package dev.carpool.core.config;

/**
 * A client's identity and credentials. Secrets are stored only as verifiers.
 *
 * @param siteId the only site that a SOURCE may write to; ignored for other roles
 * @param tokenSha256 the hexadecimal SHA-256 digest of the bearer token
 * @param scramVerifier the password verifier in PostgreSQL's SCRAM-SHA-256 format
 */
public record User(String name, UserRole role, int siteId, String tokenSha256, String scramVerifier) {
    /** What a user may do. */
    public enum UserRole {
        /** Runs queries, and sees only its own. */
        ANALYST,
        /** Commits transactions at one site. */
        SOURCE,
        /** Does everything. */
        OPERATOR
    }
}
