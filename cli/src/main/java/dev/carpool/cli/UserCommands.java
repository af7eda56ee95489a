package dev.carpool.cli;

import dev.carpool.cli.cluster.ClusterDirectory;
import dev.carpool.cli.cluster.ClusterSpec;
import dev.carpool.cli.cluster.ClusterUsers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Privileges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cluster} that change one user of a running cluster. */
abstract class UserCommands implements Callable<Integer> {
    @Option(names = "--directory", required = true, paramLabel = "DIR")
    Path directory = Path.of("");

    @Parameters(paramLabel = "NAME")
    String name = "";

    /** Returns the nodes that have not confirmed the change. */
    abstract List<String> applyChange(ClusterUsers users) throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<String> pendingNodes = applyChange(new ClusterUsers(new ClusterDirectory(directory)));
        if (!pendingNodes.isEmpty()) {
            System.out.println(
                    "These nodes apply the change once they are reachable: " + String.join(", ", pendingNodes));
        }
        return 0;
    }

    @Command(
            name = "set-user",
            description = "Adds a user to a running cluster on this machine, or replaces its definition.")
    static final class SetUser extends UserCommands {
        @Option(names = "--role", paramLabel = "ROLE", description = "analyst (default), source or operator.")
        String role = "analyst";

        @Option(names = "--site-id", paramLabel = "N", description = "The site that a source writes to.")
        @Nullable
        Integer siteId;

        @Option(
                names = "--set",
                paramLabel = "KEY=VALUE",
                description = "A default of the user's sessions, such as carpool.on_stale=warning.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Option(
                names = "--sites",
                split = ",",
                paramLabel = "SITE_ID",
                description = "The only sites whose rows the user may read.")
        @Nullable
        List<Integer> sites;

        @Option(
                names = "--table",
                paramLabel = "TABLE[=COLUMN,...]",
                description =
                        "A table that the user may read, or some of its columns. Without this option, all tables.")
        List<String> tableGrants = new ArrayList<>();

        @Option(
                names = "--no-tables",
                description = "The user reads only the tables of --table, and what GRANT gives it.")
        boolean hasNoTables;

        /** Returns the columns by table. Several grants on one table add up. */
        Map<String, Set<String>> mergeTableGrants() {
            Map<String, Set<String>> tables = new TreeMap<>();
            for (String grant : tableGrants) {
                String[] parts = grant.split("=", 2);
                String columns = parts.length == 2 ? parts[1] : Privileges.ALL_COLUMNS;
                tables.computeIfAbsent(parts[0], _ -> new TreeSet<>()).addAll(List.of(columns.split(",", -1)));
            }
            return tables;
        }

        @Override
        List<String> applyChange(ClusterUsers users) throws IOException, InterruptedException {
            if (role.equals("source") != (siteId != null)) {
                throw new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "A source needs --site-id, and no other role takes it. To limit an analyst, use --sites");
            }
            Map<String, Set<String>> tables = mergeTableGrants();
            List<String> pendingNodes = users.setUser(new ClusterSpec.Account(
                    name,
                    role,
                    siteId == null ? 0 : siteId,
                    settings,
                    sites,
                    tables.isEmpty() && !hasNoTables ? null : tables));
            System.out.printf("The token and password of %s are in %s%n", name, users.getFile());
            return pendingNodes;
        }
    }

    @Command(
            name = "remove-user",
            description = "Removes a user from a running cluster on this machine, and ends its connections.")
    static final class RemoveUser extends UserCommands {
        @Override
        List<String> applyChange(ClusterUsers users) throws IOException, InterruptedException {
            List<String> pendingNodes = users.removeUser(name);
            System.out.println("Removed " + name);
            return pendingNodes;
        }
    }

    @Command(
            name = "rotate-secrets",
            description = "Gives a user a new token and password. The old ones stay valid until --finish.")
    static final class RotateSecrets extends UserCommands {
        @Option(names = "--finish", description = "Revokes the old secrets, and ends the connections that use them.")
        boolean isFinish;

        @Override
        List<String> applyChange(ClusterUsers users) throws IOException, InterruptedException {
            List<String> pendingNodes = users.rotateSecrets(name, isFinish);
            System.out.println(
                    isFinish
                            ? "Revoked the old secrets of " + name
                            : "The new secrets of %s are in %s. Once its clients use them, repeat this command with --finish."
                                    .formatted(name, users.getFile()));
            return pendingNodes;
        }
    }
}
