package dev.carpool.core.config;

import java.security.SecureRandom;

/**
 * Identifies one change of the nodes or the schema. A log that lacks a change which another node has stored was restored.
 *
 * @param version the {@link Membership#version} after the change
 * @param nonce random, since a restored log uses versions again; 0 if only the version is known
 */
public record ChangeId(long version, long nonce) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public static long createNonce() {
        return RANDOM.nextLong(1, Long.MAX_VALUE);
    }
}
