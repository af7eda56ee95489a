package dev.carpool.core.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a node's state is known to be restored from a backup, in which case its bootstrap marker proves nothing.
 *
 * <p>A stamp file beside the marker contains its own birth time. A restart, a reboot and a rename keep that time, and a
 * copy does not. The stamp is replaced atomically, so a power loss leaves a valid one. A node without a stamp is new or
 * was upgraded, and is not restored. A block-level restore keeps birth times, and some file systems have none: there,
 * only {@link #markRestored} reveals a restore.
 */
public final class RestoreDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreDetector.class);
    private static final FileTime UNKNOWN_BIRTH_TIME = FileTime.fromMillis(0);
    private static final String DECLARED_STAMP = "format=1 restored\n";

    private final Path stampFile;

    public RestoreDetector(Path bootstrapMarker) {
        stampFile = bootstrapMarker.toAbsolutePath().resolveSibling(bootstrapMarker.getFileName() + ".stamp");
    }

    /** Returns whether the stamp is a copy, is damaged, or declares a restore. That lasts until {@link #confirmState}. */
    public synchronized boolean isRestored() {
        try {
            String stamp = Files.readString(stampFile, ISO_8859_1);
            return !stamp.equals(formatStamp(UNKNOWN_BIRTH_TIME)) && !stamp.equals(computeStamp(stampFile));
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            throw DurableFiles.translate(e, stampFile);
        }
    }

    /** Returns a number other than 0 that differs for each copy or declaration of the stamp, and survives a restart. */
    public synchronized long readRestoreId() {
        try {
            Map<String, Object> attributes = Files.readAttributes(stampFile, "unix:ctime,ino");
            return Json.computeDigest(attributes.get("ctime") + " " + attributes.get("ino"))
                    .getLeastSignificantBits();
        } catch (IOException e) {
            throw DurableFiles.translate(e, stampFile);
        }
    }

    /**
     * Replaces the stamp unless the state is restored. Call it when the node starts and when it stops: a backup that is
     * copied over the existing files keeps their birth times, and is detected only if its stamp is an earlier one.
     */
    public synchronized void renewStamp() {
        try {
            if (!isRestored()) {
                confirmState();
            }
        } catch (CarpoolException e) {
            LOG.warn("Cannot renew the stamp, so the previous one stays valid: {}", e.getMessage());
        }
    }

    /** Durably records that the state is current. Call it once intact peers or an operator have confirmed that. */
    public synchronized void confirmState() {
        try {
            Path directory = DurableFiles.createDirectories(Objects.requireNonNull(stampFile.getParent()));
            Path temporaryFile = Files.createTempFile(directory, null, null);
            try {
                // Without birth times, the JDK returns the modification time as the creation time.
                Files.setLastModifiedTime(temporaryFile, UNKNOWN_BIRTH_TIME);
                Files.writeString(temporaryFile, computeStamp(temporaryFile), ISO_8859_1, StandardOpenOption.SYNC);
                Files.move(temporaryFile, stampFile, StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncParentDirectory(stampFile);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, stampFile);
        }
    }

    /** Durably declares that the state is restored. It takes effect when the node starts. */
    public synchronized void markRestored() {
        try {
            // Writing in place keeps the file's owner, and a torn stamp also counts as restored.
            Files.writeString(
                    stampFile,
                    DECLARED_STAMP,
                    ISO_8859_1,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            DurableFiles.syncParentDirectory(stampFile);
        } catch (IOException e) {
            throw DurableFiles.translate(e, stampFile);
        }
    }

    private static String computeStamp(Path file) throws IOException {
        return formatStamp(Files.readAttributes(file, BasicFileAttributes.class).creationTime());
    }

    private static String formatStamp(FileTime birthTime) {
        return "format=1 birth_time=" + birthTime.toInstant() + "\n";
    }
}
