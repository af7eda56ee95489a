package dev.carpool.cli;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code carpool} command. */
@Command(
        name = "carpool",
        version = "Carpool 0.1.0",
        description = "Distributed SQL that shares transfers among overlapping queries.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            BenchCommand.class,
            BenchLeaderCommand.class,
            BenchShardCommand.class,
            CheckHistoryCommand.class,
            ClusterCommand.class,
            DemoCommand.class,
            GenerateCommand.class,
            NodeCommand.class,
            PeerCommand.class,
            QueryCommand.class,
            ReplayCommand.class,
            SimulateCommand.class,
            StatusCommand.class,
            TrainCommand.class,
            WanCommand.class,
            WorkloadCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length == 3 && arguments[0].equals("node") && arguments[1].equals("--config")) {
            // The usual command line of a node needs no parser, whose reflection over all commands loads hundreds of
            // classes.
            try {
                NodeCommand.runNode(Path.of(arguments[2]));
            } catch (Exception | Error e) {
                System.exit(reportError(e));
            }
        }
        if (Arrays.stream(arguments).anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
            System.err.println(
                    "Error: an argument is not valid text in the locale's encoding, %s. Set LC_ALL to match the terminal, or pass SQL as UTF-8 on standard input."
                            .formatted(System.getProperty("native.encoding")));
            System.exit(1);
        }
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((error, _, _) -> reportError(error))
                .execute(arguments));
    }

    private static int reportError(Throwable error) {
        switch (error) {
            case CarpoolException expected
            when expected.getCode() != ErrorCode.INTERNAL_ERROR ->
                System.err.println("Error: " + expected.getMessage());
            case IOException _, UncheckedIOException _ -> System.err.println("Error: " + error);
            default -> error.printStackTrace(System.err);
        }
        return 1;
    }
}
