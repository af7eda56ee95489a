package dev.carpool.transport.security;

import dev.carpool.core.config.User;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds users by bearer token or by name. */
public final class Authenticator {
    private static final int INDEX_PREFIX_LENGTH = 2;

    private final Map<String, List<User>> usersByDigestPrefix;
    private final Map<String, User> usersByName;

    public Authenticator(List<User> users) {
        usersByDigestPrefix = users.stream().collect(Collectors.groupingBy(user -> getPrefix(user.tokenSha256())));
        usersByName = users.stream().collect(Collectors.toUnmodifiableMap(User::name, user -> user));
    }

    /** Compares digests in constant time. The index only reveals one byte of a digest, and nothing of a token. */
    public Optional<User> authenticateToken(String token) {
        String digest = Credentials.digestToken(token);
        byte[] digestBytes = digest.getBytes(StandardCharsets.US_ASCII);
        return usersByDigestPrefix.getOrDefault(getPrefix(digest), List.of()).stream()
                .filter(user ->
                        MessageDigest.isEqual(digestBytes, user.tokenSha256().getBytes(StandardCharsets.US_ASCII)))
                .findFirst();
    }

    public Optional<User> findUser(String name) {
        return Optional.ofNullable(usersByName.get(name));
    }

    private static String getPrefix(String digest) {
        return digest.substring(0, Math.min(INDEX_PREFIX_LENGTH, digest.length()));
    }
}
