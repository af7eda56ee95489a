package dev.carpool.cli;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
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
            WanCommand.class,
            WorkloadCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler(Main::reportError)
                .execute(arguments));
    }

    private static int reportError(Exception error, CommandLine command, CommandLine.ParseResult arguments) {
        switch (error) {
            case CarpoolException expected
            when expected.getCode() != ErrorCode.INTERNAL_ERROR ->
                command.getErr().println("Error: " + expected.getMessage());
            case IOException _, UncheckedIOException _ -> command.getErr().println("Error: " + error);
            default -> error.printStackTrace(command.getErr());
        }
        return 1;
    }
}
