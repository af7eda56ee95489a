package dev.carpool.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.gateway.session.Session;
import dev.carpool.transport.security.Authenticator;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * users.json: every user's secrets, for the operator to hand out. Nodes receive only verifiers.
 *
 * @param usersVersion the version of the cluster's users when a command last changed them
 */
record UserFile(int formatVersion, long usersVersion, List<Entry> users) {
    static final String OPERATOR_NAME = "carpool";

    private static final int FORMAT_VERSION = 1;

    UserFile {
        JsonFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    }

    /**
     * One user.
     *
     * @param unpublished whether the secrets were generated for a cluster that has not received them yet
     * @param addedVersion the version of the users that first had this user; 0 if unknown
     */
    record Entry(
            Account account,
            String token,
            String password,
            User verifiers,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unpublished,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long addedVersion) {
        Entry withVerifiers(User newVerifiers) {
            return new Entry(account, token, password, newVerifiers, unpublished, addedVersion);
        }

        /** Returns whether the cluster's verifiers have replaced those of the token. */
        boolean lacksValidToken() {
            return verifiers.listVerifiers().stream()
                    .map(User.Verifiers::tokenSha256)
                    .noneMatch(Credentials.digestToken(token)::equals);
        }

        /** Returns whether a rotation has replaced the token by one that this file lacks. */
        boolean hasOnlyPreviousSecrets() {
            User.Verifiers previous = verifiers.previous();
            return previous != null && previous.tokenSha256().equals(Credentials.digestToken(token));
        }
    }

    /** Only a directory without a cluster may lack the file: new secrets would lock the operator out. */
    static UserFile read(Path file) throws IOException {
        ClusterSpec.require(
                Files.exists(file) || !Files.exists(file.resolveSibling("cluster.json")),
                file + " is missing. It holds the secrets of this cluster's users; put it back first");
        return Files.exists(file) ? JsonFiles.read(file, UserFile.class) : new UserFile(FORMAT_VERSION, 0, List.of());
    }

    /** Rewrites the file for the accounts, as {@link #withAccounts} describes. */
    static UserFile update(Path file, List<Account> accounts) throws IOException {
        UserFile result = read(file).withAccounts(accounts);
        JsonFiles.write(file, result);
        return result;
    }

    /** Returns the operator, then the accounts. An account keeps its secrets while it keeps its role and site. */
    UserFile withAccounts(List<Account> accounts) {
        List<Entry> entries = Stream.concat(
                        Stream.of(new Account(OPERATOR_NAME, "operator", 0, Map.of(), null, null)), accounts.stream())
                .map(this::createEntry)
                .toList();
        ClusterSpec.require(
                entries.stream().map(entry -> entry.account().name()).distinct().count() == entries.size(),
                "a user name occurs twice, or is the reserved name " + OPERATOR_NAME);
        return new UserFile(FORMAT_VERSION, usersVersion, entries);
    }

    /** Adds, replaces or, if {@code replacement} is null, removes the entry of one user. */
    UserFile withAccount(String name, @Nullable Account replacement) {
        return new UserFile(
                FORMAT_VERSION,
                usersVersion,
                Stream.concat(
                                users.stream()
                                        .filter(entry -> !entry.account().name().equals(name)),
                                Stream.ofNullable(replacement).map(this::createEntry))
                        .toList());
    }

    /**
     * Takes over the changes that {@code PUT /v1/users} has made since this file was written, so that no command brings
     * back revoked secrets. A removed user loses its entry, and another one gets the cluster's verifiers. For a
     * suspended user, or a cluster that was restored to before this file, only the revocations apply.
     */
    UserFile withChangesOf(UserList cluster) {
        Authenticator current = new Authenticator(cluster.users());
        // At an equal version the cluster's definitions count too, since rewriting the directory resets them to the
        // accounts.
        boolean isAheadOfCluster = cluster.version() == 0 || cluster.version() < usersVersion;
        return new UserFile(
                FORMAT_VERSION,
                usersVersion,
                users.stream()
                        .flatMap(entry -> (entry.unpublished()
                                                || isAheadOfCluster
                                                || cluster.suspendedNames()
                                                        .contains(
                                                                entry.account().name())
                                        ? cluster.revocations().removeSecrets(entry.verifiers())
                                        : current.findUser(entry.account().name()))
                                .map(entry::withVerifiers).stream())
                        .toList());
    }

    /** Returns the users that were added after a restored list, in which their names can only be those of other users. */
    Set<String> findLaterNames(UserList restored) {
        return users.stream()
                .filter(entry -> entry.addedVersion() > restored.version())
                .map(entry -> entry.account().name())
                .collect(Collectors.toSet());
    }

    /** Returns the file after the cluster has replaced {@code previous} by {@code cluster}. */
    UserFile markPublished(UserList previous, UserList cluster) {
        Set<String> previousNames = new HashSet<>(previous.suspendedNames());
        previous.users().forEach(user -> previousNames.add(user.name()));
        return new UserFile(
                FORMAT_VERSION,
                cluster.version(),
                users.stream()
                        .map(entry -> cluster.users().contains(entry.verifiers())
                                ? new Entry(
                                        entry.account(),
                                        entry.token(),
                                        entry.password(),
                                        entry.verifiers(),
                                        false,
                                        entry.unpublished()
                                                        && !previousNames.contains(
                                                                entry.account().name())
                                                ? cluster.version()
                                                : entry.addedVersion())
                                : entry)
                        .toList());
    }

    /** Gives a user a new token and password. The old ones stay valid until {@link #finishRotation}. */
    UserFile startRotation(String name) {
        return replaceEntry(name, entry -> {
            ClusterSpec.require(
                    entry.verifiers().previous() == null || entry.hasOnlyPreviousSecrets(),
                    "User " + name + " still has previous secrets; revoke them first with --finish");
            // An interrupted command leaves current secrets that nobody has, so the previous ones stay valid instead.
            return rotateSecrets(entry, entry.verifiers().listVerifiers().getLast());
        });
    }

    /** Gives a user a new token and password. The newest ones that the cluster has stay valid, since its clients may have them. */
    UserFile replaceLostSecrets(String name) {
        return replaceEntry(
                name,
                entry -> rotateSecrets(entry, entry.verifiers().listVerifiers().getFirst()));
    }

    /** Replaces the entries that have the names of the given ones. */
    UserFile withEntries(List<Entry> entries) {
        UserFile result = this;
        for (Entry entry : entries) {
            result = result.replaceEntry(entry.account().name(), _ -> entry);
        }
        return result;
    }

    UserFile finishRotation(String name) {
        return replaceEntry(name, entry -> {
            ClusterSpec.require(
                    !entry.hasOnlyPreviousSecrets(),
                    "users.json lacks the new secrets of " + name + "; run the command without --finish first");
            return entry.withVerifiers(entry.verifiers()
                    .withVerifiers(entry.verifiers().listVerifiers().getFirst(), null));
        });
    }

    Entry getEntry(String name) {
        return users.stream()
                .filter(entry -> entry.account().name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "The cluster has no user named " + name));
    }

    List<User> listVerifiers() {
        return users.stream().map(Entry::verifiers).toList();
    }

    private static Entry rotateSecrets(Entry entry, User.Verifiers kept) {
        String token = Credentials.generateSecret();
        String password = Credentials.generateSecret();
        User rotated = Credentials.rotateSecrets(entry.verifiers().withVerifiers(kept, null), token, password);
        return new Entry(entry.account(), token, password, rotated, entry.unpublished(), entry.addedVersion());
    }

    private UserFile replaceEntry(String name, UnaryOperator<Entry> change) {
        Entry old = getEntry(name);
        return new UserFile(
                FORMAT_VERSION,
                usersVersion,
                users.stream()
                        .map(entry -> entry.equals(old) ? change.apply(entry) : entry)
                        .toList());
    }

    private Entry createEntry(Account account) {
        ClusterSpec.require(
                account.name().length() <= User.MAX_NAME_LENGTH,
                "A user name has %d characters; the limit is %d"
                        .formatted(account.name().length(), User.MAX_NAME_LENGTH));
        ClusterSpec.require(
                account.siteId() == 0 || account.getUserRole() == User.UserRole.SOURCE,
                "user %s has a site_id, which only a source can have; sites limits an analyst"
                        .formatted(account.name()));
        ClusterSpec.require(
                !account.name().equals(Permission.PUBLIC)
                        || users.stream()
                                .anyMatch(entry -> entry.account().name().equals(Permission.PUBLIC)),
                "The user name public is reserved, since it stands for every role");
        Session.checkChangedSettings(
                account.settings(),
                users.stream()
                        .filter(entry -> entry.account().name().equals(account.name()))
                        .map(entry -> entry.account().settings())
                        .findFirst()
                        .orElse(Map.of()));
        Entry secrets = users.stream()
                .filter(entry -> entry.account().name().equals(account.name())
                        && entry.account().role().equals(account.role())
                        && entry.account().siteId() == account.siteId())
                .findFirst()
                .orElseGet(() -> generateSecrets(account));
        User user = secrets.verifiers();
        return new Entry(
                account,
                secrets.token(),
                secrets.password(),
                new User(
                        user.name(),
                        account.getUserRole(),
                        account.siteId(),
                        user.tokenSha256(),
                        user.scramVerifier(),
                        user.previous(),
                        account.settings(),
                        account.getPrivileges()),
                secrets.unpublished(),
                users.stream()
                        .filter(entry -> entry.account().name().equals(account.name()))
                        .mapToLong(Entry::addedVersion)
                        .findFirst()
                        .orElse(0));
    }

    /** The first users of a cluster reach it through node.json. */
    private Entry generateSecrets(Account account) {
        String token = Credentials.generateSecret();
        String password = Credentials.generateSecret();
        return new Entry(
                account,
                token,
                password,
                Credentials.createUser(account.name(), account.getUserRole(), account.siteId(), token, password),
                !users.isEmpty(),
                0);
    }
}
