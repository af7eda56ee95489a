package dev.carpool.transport.security;

import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;

/** Creates secrets and the verifiers that nodes store instead of them. */
public final class Credentials {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Credentials() {}

    /** Returns 192 random bits in hexadecimal, which needs no escaping in a URL, a header or a command. */
    public static String generateSecret() {
        return HexFormat.of().formatHex(generateBytes(24));
    }

    public static String digestToken(String token) {
        return HexFormat.of().formatHex(ScramVerifier.sha256(token.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns the SCRAM verifier of a password, with a new salt. */
    public static String createVerifier(String password) {
        return ScramVerifier.create(password, generateBytes(16)).toText();
    }

    public static User createUser(String name, User.UserRole role, int siteId, String token, String password) {
        return new User(
                name, role, siteId, digestToken(token), createVerifier(password), null, Map.of(), Privileges.ALL);
    }

    /** Returns the user with new secrets, and with its current ones as the previous ones. */
    public static User rotateSecrets(User user, String token, String password) {
        byte[] salt = ScramVerifier.parse(user.scramVerifier()).salt();
        return user.withVerifiers(
                new User.Verifiers(
                        digestToken(token), ScramVerifier.create(password, salt).toText()),
                user.listVerifiers().getFirst());
    }

    private static byte[] generateBytes(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
