package dev.carpool.core.config;

import java.util.List;
import java.util.Map;

/**
 * The users of a cluster.
 *
 * @param version 0 for the users in node.json. It grows with every change and follows the clock, so it also grows if
 *     the query log is created anew.
 */
public record UserList(long version, List<User> users) {
    public UserList {
        users = List.copyOf(users);
    }

    /** Returns what a site needs to authorize HTTP requests: no passwords, and no sources of other sites. */
    public UserList getSiteView(int siteId) {
        return new UserList(
                version,
                users.stream()
                        .filter(user -> user.role() != User.UserRole.SOURCE || user.siteId() == siteId)
                        .map(UserList::keepTokens)
                        .toList());
    }

    private static User keepTokens(User user) {
        User.Verifiers previous = user.previous();
        return new User(
                user.name(),
                user.role(),
                user.siteId(),
                user.tokenSha256(),
                "",
                previous == null ? null : new User.Verifiers(previous.tokenSha256(), ""),
                Map.of(),
                new Privileges(user.privileges().sites(), null));
    }
}
