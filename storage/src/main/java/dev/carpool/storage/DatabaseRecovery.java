package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a site's database whatever a crash, a damaged disk or an inconsistent copy has left of it. It deletes nothing:
 * a file that DuckDB refuses gets another name.
 */
public final class DatabaseRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseRecovery.class);
    private static final Pattern DAMAGED_LOG = Pattern.compile("WAL checkpoint iteration|Corrupt WAL");
    private static final Pattern DAMAGED_ENTRY = Pattern.compile("Corrupt WAL file: entry at byte position (\\d+)");
    private static final Pattern DAMAGED_FILE =
            Pattern.compile("Corrupt database file|not a valid DuckDB database|Could not read enough bytes");

    private DatabaseRecovery() {}

    /** Opens and checkpoints a database. The result may be older than the files were, or empty. */
    public static Database openDatabase(Database.Options options) {
        Path file = Objects.requireNonNull(options.file());
        Path logFile = file.resolveSibling(file.getFileName() + ".wal");
        try {
            return openAndCheckpoint(options);
        } catch (CarpoolException e) {
            if (!Files.exists(file) || e.getCode() == ErrorCode.DISK_FULL) {
                throw e;
            }
            LOGGER.warn("Cannot open {}, so it is attached instead: {}", file, e.getMessage());
        }
        try {
            checkpointAsAttached(options, file);
        } catch (CarpoolException e) {
            boolean isFileDamaged = DAMAGED_FILE.matcher(e.getMessage()).find();
            if (!isFileDamaged && !DAMAGED_LOG.matcher(e.getMessage()).find()) {
                throw e;
            }
            if (Files.exists(logFile)) {
                Path damagedFile = renameDamagedFile(logFile, e);
                Matcher entry = DAMAGED_ENTRY.matcher(e.getMessage());
                if (entry.find()) {
                    copyPrefix(damagedFile, Long.parseLong(entry.group(1)), logFile);
                }
                return openDatabase(options);
            }
            renameDamagedFile(file, e);
        }
        return Database.open(options);
    }

    private static Database openAndCheckpoint(Database.Options options) {
        Database database = Database.open(options);
        try {
            database.execute("CHECKPOINT");
            return database;
        } catch (CarpoolException e) {
            database.close();
            throw e;
        }
    }

    /**
     * DuckDB cannot replay DDL that calls a function while it opens its first database, but can for an attached one. This
     * also raises the memory limit, which a checkpoint of very large values exceeds.
     */
    private static void checkpointAsAttached(Database.Options options, Path file) {
        try (Database database = Database.open(new Database.Options(null, 1, options.memoryLimitMib(), null))) {
            database.runWithSpareMemory(
                    () -> database.execute("ATTACH %s AS site (STORAGE_VERSION 'v1.5.0'); CHECKPOINT site"
                            .formatted(
                                    SqlText.quoteLiteral(file.toAbsolutePath().toString()))));
        }
    }

    private static Path renameDamagedFile(Path file, CarpoolException cause) {
        Path target = file.resolveSibling(
                file.getFileName() + ".damaged-" + ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        LOGGER.error("Renaming {} to {}: {}", file, target, cause.getMessage());
        try {
            DurableFiles.syncParentDirectory(Files.move(file, target));
            return target;
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
    }

    /** Keeps the transactions before a damaged entry, which a power loss can leave at the end of the log. */
    private static void copyPrefix(Path source, long length, Path target) {
        try (FileChannel channel = FileChannel.open(Files.copy(source, target), StandardOpenOption.WRITE)) {
            channel.truncate(Math.min(length, channel.size() - 1)).force(true);
        } catch (IOException e) {
            throw DurableFiles.translate(e, target);
        }
    }
}
