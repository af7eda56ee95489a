package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.Lists;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.gateway.http.UserDefinition;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.gateway.session.Session;
import dev.carpool.transport.security.Authenticator;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the users of a running cluster. Each method returns the nodes that have not confirmed the change yet. */
public final class ClusterUsers {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterDirectory directory;
    private final Path file;

    /** Commits users to the cluster, and returns their version. */
    @FunctionalInterface
    interface Publisher {
        long publishUsers(List<User> users) throws IOException, InterruptedException;
    }

    public ClusterUsers(ClusterDirectory directory) {
        this.directory = directory;
        file = directory.resolve("users.json");
    }

    /** Returns the file that holds every user's secrets. */
    public Path getFile() {
        return file;
    }

    /** Adds a user to a cluster on this machine, or replaces the account of that name. */
    public List<String> setUser(Account account) throws IOException, InterruptedException {
        ClusterSpec.require(
                !account.name().equals(UserFile.OPERATOR_NAME), UserFile.OPERATOR_NAME + " is a reserved name");
        return replaceAccount(account.name(), account);
    }

    /** Removes a user from a cluster on this machine. */
    public List<String> removeUser(String name) throws IOException, InterruptedException {
        ClusterSpec.require(!name.equals(UserFile.OPERATOR_NAME), "The operator " + name + " cannot be removed");
        return replaceAccount(name, null);
    }

    /** Gives a user new secrets beside its old ones, or with {@code isFinish} revokes the old ones. */
    public List<String> rotateSecrets(String name, boolean isFinish) throws IOException, InterruptedException {
        try (var _ = directory.lockMembership()) {
            UserList current = readClusterUsers();
            UserFile users = UserFile.read(file).withChangesOf(current);
            ClusterSpec.require(
                    !users.getEntry(name).unpublished(),
                    "The cluster lacks this definition of user " + name + "; run cluster apply first");
            if (isFinish) {
                // An interrupted rotation may have left cluster.json with the secrets that are revoked now.
                storeOperatorSecrets(users);
            }
            commitUser(current, isFinish ? users.finishRotation(name) : users.startRotation(name), name);
        }
        return awaitNodes();
    }

    /** Waits a few seconds for every node to confirm the current users, and returns those that have not. */
    public List<String> awaitNodes() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            List<String> pending = client.getUsers().pendingNodes();
            while (!pending.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL);
                pending = client.getUsers().pendingNodes();
            }
            return pending;
        }
    }

    /** Publishes users.json to a cluster that has only the users of node.json, or was restored to before the file. */
    void publishUsers() throws IOException, InterruptedException {
        if (!Files.exists(file)) {
            return;
        }
        UserList current = readClusterUsers();
        UserFile users = UserFile.read(file).withChangesOf(current);
        if (current.version() == 0 || current.version() < users.usersVersion()) {
            commitUsers(
                    current, createPublisher(current, current.suspendedNames(), false), users, users.listVerifiers());
        }
    }

    /** Throws what rewriting the directory for these accounts would, so that a command can check before it commits. */
    void checkAccounts(List<Account> accounts) throws IOException {
        var _ = UserFile.read(file).withAccounts(accounts);
        Path caKey = directory.resolve("authority/ca.key");
        ClusterSpec.require(
                Files.exists(caKey) && Files.exists(caKey.resolveSibling("ca.pem")),
                directory.resolve("authority")
                        + " lacks ca.pem or ca.key, which sign this cluster's certificates; put them back first");
    }

    /** Makes the cluster's users the accounts of a topology file. A user that the cluster has removed gets new secrets. */
    void applyAccounts(List<Account> accounts) throws IOException, InterruptedException {
        UserList current = readClusterUsers();
        UserFile users = UserFile.read(file).withChangesOf(current).withAccounts(accounts);
        commitUsers(current, createPublisher(current, Set.of(), false), users, users.listVerifiers());
    }

    /** Throws if the running cluster would refuse {@link #applyAccounts}, and changes nothing. */
    void validateAccounts(List<Account> accounts) throws IOException, InterruptedException {
        checkAccounts(accounts);
        UserList current = readClusterUsers();
        createPublisher(current, Set.of(), true)
                .publishUsers(UserFile.read(file)
                        .withChangesOf(current)
                        .withAccounts(accounts)
                        .listVerifiers());
    }

    /** Returns the names that users.json has given to other users since a restored list. */
    Set<String> findLaterNames(UserList restored) throws IOException {
        return UserFile.read(file).findLaterNames(restored);
    }

    /** Returns the accounts that users.json has, without the operator. */
    List<Account> readAccounts() throws IOException {
        return UserFile.read(file).users().stream()
                .map(UserFile.Entry::account)
                .filter(account -> !account.name().equals(UserFile.OPERATOR_NAME))
                .toList();
    }

    /**
     * Like {@link #applyAccounts}, for a restore, which reads and commits the cluster's users without a token. It starts a
     * rotation for each user whose working secrets a restored users.json lacks, and returns their names.
     */
    List<String> confirmAccounts(List<Account> accounts, UserList current, Publisher publisher)
            throws IOException, InterruptedException {
        UserFile users = UserFile.read(file).withChangesOf(current).withAccounts(accounts);
        List<String> rotatedNames = users.users().stream()
                .filter(UserFile.Entry::lacksValidToken)
                .map(entry -> entry.account().name())
                .toList();
        for (String name : rotatedNames) {
            users = users.replaceLostSecrets(name);
        }
        if (!rotatedNames.isEmpty()) {
            // A repetition that lacked the committed secrets would rotate again, and so revoke those that the clients
            // use.
            JsonFiles.write(file, UserFile.read(file).withEntries(Lists.map(rotatedNames, users::getEntry)));
        }
        commitUsers(current, publisher, users, users.listVerifiers());
        return rotatedNames;
    }

    private List<String> replaceAccount(String name, @Nullable Account replacement)
            throws IOException, InterruptedException {
        directory.checkLocal();
        try (var _ = directory.lockMembership()) {
            ClusterSpec spec = directory.readSpec();
            UserList current = readClusterUsers();
            if (replacement == null
                    && spec.users().stream().map(Account::name).noneMatch(name::equals)
                    && !current.suspendedNames().contains(name)
                    && current.users().stream().map(User::name).noneMatch(name::equals)) {
                var _ = UserFile.read(file).getEntry(name);
            }
            List<Account> accounts = Stream.concat(
                            spec.users().stream()
                                    .filter(account -> !account.name().equals(name)),
                            Stream.ofNullable(replacement))
                    .toList();
            if (replacement != null) {
                // An earlier release may have accepted a schema.sql that this one refuses.
                try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
                    replacement.checkTables(client.getCatalog());
                }
            }
            commitUser(current, UserFile.read(file).withChangesOf(current).withAccount(name, replacement), name);
            JsonFiles.write(directory.getSpecFile(), spec.withUsers(accounts));
        }
        return awaitNodes();
    }

    /** Commits the file's entry of one user, or its absence. The cluster's other users stay as they are. */
    private void commitUser(UserList current, UserFile users, String name) throws IOException, InterruptedException {
        Map<String, User> requested = new LinkedHashMap<>();
        current.users().forEach(user -> requested.put(user.name(), user));
        requested.compute(
                name,
                (_, _) ->
                        new Authenticator(users.listVerifiers()).findUser(name).orElse(null));
        boolean isClusterOlder = current.version() < users.usersVersion();
        Set<String> keptNames = new HashSet<>(current.suspendedNames());
        keptNames.remove(name);
        commitUsers(
                current,
                createPublisher(current, keptNames, false),
                users,
                isClusterOlder ? users.listVerifiers() : List.copyOf(requested.values()));
    }

    /** {@code keptNames} are the suspended users that the change does not remove. */
    private Publisher createPublisher(UserList current, Set<String> keptNames, boolean isDryRun) {
        return users -> {
            try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
                return client.changeUsers(UserRoutes.Change.of(
                                current.version(),
                                users.stream()
                                        .map(ClusterUsers::convertStoredDefaults)
                                        .toList(),
                                keptNames,
                                isDryRun))
                        .version();
            }
        };
    }

    /** Omits the invalid defaults that an earlier release stored in users.json, which a cluster that lacks them refuses. */
    private static User convertStoredDefaults(User user) {
        return new User(
                user.name(),
                user.role(),
                user.siteId(),
                user.tokenSha256(),
                user.scramVerifier(),
                user.previous(),
                Session.convertStoredDefaults(user.settings()),
                user.privileges());
    }

    /** The files change only after the cluster has, so a command that fails can be repeated. */
    private void commitUsers(UserList current, Publisher publisher, UserFile users, List<User> requested)
            throws IOException, InterruptedException {
        JsonFiles.write(file, users.markPublished(current, new UserList(publisher.publishUsers(requested), requested)));
        storeOperatorSecrets(users);
        directory.updateNodeFiles("users", requested);
    }

    private void storeOperatorSecrets(UserFile users) throws IOException {
        UserFile.Entry operator = users.getEntry(UserFile.OPERATOR_NAME);
        if (!operator.token().equals(directory.readClusterFile().token())
                && operator.verifiers().tokenSha256().equals(Credentials.digestToken(operator.token()))) {
            directory.updateClusterFile(cluster -> cluster.withSecrets(operator.token(), operator.password()));
        }
    }

    private UserList readClusterUsers() throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            UserRoutes.UserListStatus status = client.getUsers();
            return new UserList(
                    status.version(),
                    status.users().stream().map(UserDefinition::toUser).toList(),
                    Map.of(),
                    Map.of(),
                    status.suspendedNames(),
                    status.revocations());
        }
    }
}
