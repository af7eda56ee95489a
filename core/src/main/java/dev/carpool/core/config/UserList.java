package dev.carpool.core.config;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The users of a cluster.
 *
 * @param version 0 for the users in node.json. It grows with every change and follows the clock, so it also grows if
 *     the query log is created anew.
 */
public record UserList(long version, List<User> users) {
    /** Well-formed, but its stored key is too short to be the digest of any password. */
    private static final String NO_PASSWORD_VERIFIER = "SCRAM-SHA-256$4096:AA==$AA==:AA==";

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
     * Returns these users, at this version, without the access that a site's newer view shows to be revoked. The view has
     * no passwords, so a changed user is removed. The first operator instead takes the view's token, and has no password.
     */
    public UserList applyRevocations(int siteId, UserList newerSiteView) {
        Map<String, User> newerByName =
                newerSiteView.users().stream().collect(Collectors.toMap(User::name, user -> user));
        return new UserList(
                version,
                users.stream()
                        .flatMap(user -> isVisibleAtSite(user, siteId)
                                ? Optional.ofNullable(newerByName.get(user.name()))
                                        .flatMap(newer -> restrictUser(user, newer))
                                        .stream()
                                : Stream.of(user))
                        .toList());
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

    private Optional<User> restrictUser(User user, User newer) {
        List<User.Verifiers> valid = user.listVerifiers().stream()
                .filter(own -> newer.listVerifiers().stream()
                        .anyMatch(other -> other.tokenSha256().equals(own.tokenSha256())))
                .toList();
        if (user.role() != newer.role() || !newer.privileges().includes(user.privileges())) {
            return Optional.empty();
        }
        return valid.isEmpty()
                ? findFirstOperator()
                        .filter(user::equals)
                        .map(operator -> operator.withVerifiers(
                                new User.Verifiers(newer.tokenSha256(), NO_PASSWORD_VERIFIER), null))
                : Optional.of(user.withVerifiers(valid.getFirst(), valid.size() > 1 ? valid.getLast() : null));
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
                user.privileges());
    }
}
