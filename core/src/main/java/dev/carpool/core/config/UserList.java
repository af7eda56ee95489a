package dev.carpool.core.config;

import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

    /** Returns the operator that inherits the views of removed users. */
    public Optional<User> findFirstOperator() {
        return users.stream()
                .filter(user -> user.role() == User.UserRole.OPERATOR)
                .findFirst();
    }

    /**
     * Returns these users without those that a site's newer view shows to be removed, or to have had their token revoked
     * or their sites reduced. A site is not trusted to grant anything, or to remove the first operator.
     */
    public List<User> removeRevokedUsers(int siteId, UserList newerSiteView) {
        Map<String, User> newerByName =
                newerSiteView.users().stream().collect(Collectors.toMap(User::name, user -> user));
        return users.stream()
                .filter(user -> !isVisibleAtSite(user, siteId)
                        || findFirstOperator().equals(Optional.of(user))
                        || isStillValid(user, newerByName.get(user.name())))
                .toList();
    }

    /** Returns what a site needs to authorize HTTP requests: no passwords, and no sources of other sites. */
    public UserList getSiteView(int siteId) {
        return new UserList(
                version,
                users.stream()
                        .filter(user -> isVisibleAtSite(user, siteId))
                        .map(UserList::keepTokens)
                        .toList());
    }

    private static boolean isVisibleAtSite(User user, int siteId) {
        return user.role() != User.UserRole.SOURCE || user.siteId() == siteId;
    }

    private static boolean isStillValid(User user, @Nullable User newer) {
        return newer != null
                && newer.listVerifiers().stream()
                        .anyMatch(verifiers -> verifiers.tokenSha256().equals(user.tokenSha256()))
                && Objects.requireNonNullElse(newer.privileges().sites(), IntRanges.ALL)
                        .containsAll(
                                Objects.requireNonNullElse(user.privileges().sites(), IntRanges.ALL));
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
