package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the users of a running cluster. Each method returns the nodes that have not confirmed the change yet. */
public final class ClusterUsers {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterDirectory directory;
    private final Path file;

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
        return replaceAccount(account.name(), account);
    }

    /** Removes a user from a cluster on this machine. */
    public List<String> removeUser(String name) throws IOException, InterruptedException {
        ClusterSpec.require(!name.equals(UserFile.OPERATOR_NAME), "The operator " + name + " cannot be removed");
        return replaceAccount(UserFile.read(file).getEntry(name).account().name(), null);
    }

    /** Gives a user new secrets beside its old ones, or with {@code isFinish} revokes the old ones. */
    public List<String> rotateSecrets(String name, boolean isFinish) throws IOException, InterruptedException {
        try (var _ = directory.lockMembership()) {
            UserFile users = UserFile.read(file);
            commitUsers(isFinish ? users.finishRotation(name) : users.startRotation(name));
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

    /** Makes the cluster's users those of users.json. */
    void publishUsers() throws IOException, InterruptedException {
        sendUsers(UserFile.read(file));
    }

    private List<String> replaceAccount(String name, @Nullable Account replacement)
            throws IOException, InterruptedException {
        directory.checkLocal();
        try (var _ = directory.lockMembership()) {
            ClusterSpec spec = directory.readSpec();
            List<Account> accounts = Stream.concat(
                            spec.users().stream()
                                    .filter(account -> !account.name().equals(name)),
                            Stream.ofNullable(replacement))
                    .toList();
            ClusterDirectory.parseCatalog(spec.withUsers(accounts));
            commitUsers(UserFile.read(file).withAccounts(accounts));
            JsonFiles.write(directory.getSpecFile(), spec.withUsers(accounts));
        }
        return awaitNodes();
    }

    /** The files change only after the cluster has, so a command that fails can be repeated. */
    private void commitUsers(UserFile users) throws IOException, InterruptedException {
        sendUsers(users);
        JsonFiles.write(file, users);
        UserFile.Entry operator = users.getEntry(UserFile.OPERATOR_NAME);
        directory.updateClusterFile(cluster -> cluster.withSecrets(operator.token(), operator.password()));
        directory.updateNodeFiles("users", users.listVerifiers());
    }

    private void sendUsers(UserFile users) throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            client.replaceUsers(users.listVerifiers());
        }
    }
}
