package dev.carpool.core.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server in a temporary directory: C collation, UTC, trust authentication on a free loopback port. */
public final class TestingPostgres implements AutoCloseable {
    public static final String USER = "postgres";

    private static final Path DEBIAN_INSTALL_DIRECTORY = Path.of("/usr/lib/postgresql");
    /** The version whose behavior Carpool follows. Without it, the tests use the newest installed version. */
    private static final Path PREFERRED_BINARY_DIRECTORY = DEBIAN_INSTALL_DIRECTORY.resolve("15/bin");

    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

    private final Path binaryDirectory;
    private final Path directory;
    private final int port;
    private final Thread shutdownHook = new Thread(this::destroy);

    private TestingPostgres(Path binaryDirectory) throws IOException {
        this.binaryDirectory = binaryDirectory;
        this.directory = Files.createTempDirectory("carpool-postgres");
        this.port = TestingPorts.reservePort();
        // PostgreSQL refuses to run as root, so the directory must be writable by the user "nobody".
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    }

    /** Starts an empty server. Each setting is a line of postgresql.conf, such as {@code wal_level=logical}. */
    public static TestingPostgres start(String... settings) {
        try {
            return startVersion(findBinaryDirectory(), settings);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Like {@link #start}, with the programs of {@code binaryDirectory}. */
    public static TestingPostgres startVersion(Path binaryDirectory, String... settings) {
        try {
            TestingPostgres server = new TestingPostgres(binaryDirectory);
            server.runProgram("initdb", "-U", USER, "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync");
            List<String> configuration = new ArrayList<>(List.of(
                    "port=" + server.port,
                    "listen_addresses='127.0.0.1'",
                    "unix_socket_directories=''",
                    "timezone='UTC'",
                    "fsync=off",
                    "jit=off"));
            configuration.addAll(List.of(settings));
            Files.write(server.directory.resolve("data/postgresql.conf"), configuration);
            Runtime.getRuntime().addShutdownHook(server.shutdownHook);
            server.restart();
            return server;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a stopped standby with a base backup of this server. It receives no later WAL. */
    public TestingPostgres createStandby() throws IOException {
        TestingPostgres standby = new TestingPostgres(binaryDirectory);
        standby.runProgram(
                "pg_basebackup", "-h", "127.0.0.1", "-p", Integer.toString(port), "-U", USER, "-c", "fast", "-N");
        Files.writeString(standby.directory.resolve("data/postgresql.auto.conf"), "port=" + standby.port);
        Files.createFile(standby.directory.resolve("data/standby.signal"));
        Runtime.getRuntime().addShutdownHook(standby.shutdownHook);
        return standby;
    }

    /** Copies the files of this server's replication slots to a stopped server. */
    public void copySlotsTo(TestingPostgres target) {
        runCommand(new ProcessBuilder(
                "cp",
                "-a",
                directory.resolve("data/pg_replslot").toString(),
                target.directory.resolve("data").toString()));
    }

    /** Stops the server with a checkpoint, which saves its replication slots. */
    public void stopCleanly() {
        runProgram("pg_ctl", "stop", "-m", "fast");
    }

    public void promoteStandby() {
        runProgram("pg_ctl", "promote");
    }

    public int getPort() {
        return port;
    }

    /** Returns the directory of {@code psql} and the other PostgreSQL programs. */
    public Path getBinaryDirectory() {
        return binaryDirectory;
    }

    /** Connects to the database {@code postgres}. The calling module needs pgjdbc on its test class path. */
    public Connection connect() throws SQLException {
        return connect("postgres");
    }

    public Connection connect(String database) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/%s".formatted(port, database), USER, "");
    }

    /** Stops the server without a checkpoint, as in a crash. */
    public void stopImmediately() {
        runProgram("pg_ctl", "stop", "-m", "immediate");
    }

    /** Starts the stopped server again, with its data and port. */
    public void restart() {
        restart("");
    }

    /** Like {@link #restart()}, with options for the server's command line. */
    public void restart(String serverOptions) {
        runProgram(
                "pg_ctl",
                "start",
                "-o",
                serverOptions,
                "-l",
                directory.resolve("server.log").toString());
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        destroy();
    }

    private void destroy() {
        if (Files.exists(directory.resolve("data/postmaster.pid"))) {
            stopImmediately();
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void runProgram(String program, String... arguments) {
        List<String> command = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
        command.add(binaryDirectory.resolve(program).toString());
        command.addAll(List.of("-D", directory.resolve("data").toString()));
        command.addAll(List.of(arguments));
        runCommand(new ProcessBuilder(command).directory(directory.toFile()));
    }

    private static String runCommand(ProcessBuilder builder) {
        try {
            Process process = builder.redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            int exitCode = process.onExit().join().exitValue();
            if (exitCode != 0) {
                throw new IllegalStateException(
                        "Command failed: command=%s, exitCode=%d%n%s".formatted(builder.command(), exitCode, output));
            }
            return output;
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "Cannot run %s. These tests need the PostgreSQL server programs: apt install postgresql"
                            .formatted(builder.command()),
                    exception);
        }
    }

    private static Path findBinaryDirectory() throws IOException {
        if (Files.exists(PREFERRED_BINARY_DIRECTORY.resolve("initdb"))) {
            return PREFERRED_BINARY_DIRECTORY;
        }
        if (Files.isDirectory(DEBIAN_INSTALL_DIRECTORY)) {
            try (Stream<Path> versions = Files.list(DEBIAN_INSTALL_DIRECTORY)) {
                Optional<Path> newest = versions.map(version -> version.resolve("bin"))
                        .filter(candidate -> Files.exists(candidate.resolve("initdb")))
                        .max(Comparator.naturalOrder());
                if (newest.isPresent()) {
                    return newest.get();
                }
            }
        }
        return Path.of(runCommand(new ProcessBuilder("pg_config", "--bindir")).strip());
    }
}
