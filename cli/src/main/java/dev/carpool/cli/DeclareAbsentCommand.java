package dev.carpool.cli;

import dev.carpool.cli.cluster.ClusterAbsences;
import dev.carpool.cli.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommand of {@code cluster} that lists and declares what the PostgreSQL sites lack. */
@Command(
        name = "declare-absent",
        description = "Lists the tables and columns that PostgreSQL sites lack without a declaration."
                + " Exits with 3 if one remains undeclared, or a site cannot report.")
final class DeclareAbsentCommand implements Callable<Integer> {
    private static final int INCOMPLETE_EXIT_CODE = 3;

    @Option(names = "--directory", required = true, paramLabel = "DIR")
    private Path directory = Path.of("");

    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "A deployment's topology file, which --confirm rewrites.")
    private @Nullable Path topologyFile;

    @Option(
            names = "--confirm",
            description = "Adds them to absent_tables. Queries then read empty tables and the columns' defaults.")
    private boolean isConfirmed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterAbsences absences = new ClusterAbsences(new ClusterDirectory(directory), System.out::println);
        return absences.declareAbsences(topologyFile, isConfirmed) ? 0 : INCOMPLETE_EXIT_CODE;
    }
}
