package dev.carpool.hub.link;

import dev.carpool.core.Checksums;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import dev.carpool.transport.protocol.ChangeReport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a hub's {@link ReferenceCopy} in two files, each replaced atomically: a complete copy, and the changes since.
 * The files hold no confirmation, so a restored copy counts as stale until site 0 has confirmed a version again.
 */
final class ReferenceFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceFiles.class);
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_CHANGES_BYTES = 64 << 10;

    private final Path copyFile;
    private final Path changesFile;
    private @Nullable ReferenceCopy storedCopy;
    private long copyVersion;
    private long storedVersion;

    /**
     * The content of one file.
     *
     * @param fromVersion 0 for a complete copy
     * @param baseChangeVersions for a complete copy, those of {@link ReferenceCopy#getBaseChangeVersions}
     */
    record Part(
            long incarnation, long fromVersion, long toVersion, List<Long> baseChangeVersions, ChangeReport report) {}

    ReferenceFiles(Path directory) {
        copyFile = directory.resolve("copy");
        changesFile = directory.resolve("changes");
    }

    /** Returns nothing, or the complete copy and then its changes if they continue it. */
    List<Part> readParts() {
        return readPart(copyFile).stream()
                .flatMap(copy -> Stream.concat(
                        Stream.of(copy),
                        readPart(changesFile)
                                .filter(changes -> changes.incarnation == copy.incarnation
                                        && changes.fromVersion == copy.toVersion
                                        && Objects.equals(changes.report.layout(), copy.report.layout()))
                                .stream()))
                .toList();
    }

    /** Writes what the files lack. */
    synchronized void storeCopy(ReferenceCopy copy) throws IOException {
        long toVersion = copy.getToVersion();
        boolean isContinued = copy.equals(storedCopy);
        if (isContinued && toVersion == storedVersion) {
            return;
        }
        ChangeReport report = copy.exportReport(isContinued ? copyVersion : 0, toVersion, 0, 0);
        storedCopy = null;
        if (report.baseVersion() != 0) {
            writePart(
                    copyFile,
                    new Part(
                            copy.getIncarnation(),
                            0,
                            toVersion,
                            copy.getBaseChangeVersions(report.baseVersion()),
                            report));
            copyVersion = toVersion;
        } else if (writePart(changesFile, new Part(copy.getIncarnation(), copyVersion, toVersion, List.of(), report))
                > MAX_CHANGES_BYTES) {
            copyVersion = 0;
        }
        storedCopy = copy;
        storedVersion = toVersion;
    }

    /** A file is the format version, a CRC-32C and JSON. Returns its size. */
    private static int writePart(Path file, Part part) throws IOException {
        byte[] content = Json.MAPPER.writeValueAsBytes(part);
        byte[] bytes = ByteBuffer.allocate(2 * Integer.BYTES + content.length)
                .putInt(FORMAT_VERSION)
                .putInt(Checksums.computeCrc32c(content))
                .put(content)
                .array();
        DurableFiles.replaceFile(file, bytes);
        return bytes.length;
    }

    private static Optional<Part> readPart(Path file) {
        try {
            ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file));
            if (input.remaining() < 2 * Integer.BYTES
                    || input.getInt() != FORMAT_VERSION
                    || input.getInt() != Checksums.computeCrc32c(input)) {
                throw new IOException("It fails its checksum, or does not have format_version=" + FORMAT_VERSION);
            }
            return Optional.of(Json.MAPPER.readValue(input.array(), input.position(), input.remaining(), Part.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            LOG.warn("Ignoring the stored reference tables in {}: {}", file, e.getMessage());
            return Optional.empty();
        }
    }
}
