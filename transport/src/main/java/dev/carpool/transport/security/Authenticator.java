package dev.carpool.transport.security;

import dev.carpool.core.config.User;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds users by bearer token or by name. */
public final class Authenticator {
    private final Map<String, User> usersByDigest = new HashMap<>();
    private final Map<String, User> usersByName = new HashMap<>();

    public Authenticator(List<User> users) {
        for (User user : users) {
            usersByName.put(user.name(), user);
            user.listVerifiers().forEach(verifiers -> usersByDigest.put(verifiers.tokenSha256(), user));
        }
    }

    /** The time of the lookup can reveal only a digest, from which a random token cannot be derived. */
    public Optional<User> findTokenUser(String tokenSha256) {
        return Optional.ofNullable(usersByDigest.get(tokenSha256));
    }

    public Optional<User> findUser(String name) {
        return Optional.ofNullable(usersByName.get(name));
    }
}
