package dev.carpool.hub.link;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.protocol.ChangeReport;
import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a hub's {@link ReferenceCopy} in two files, each replaced atomically: a complete copy, and the changes since.
 * The files hold no confirmation, so a restored copy counts as stale until site 0 has confirmed a version again.
 */
final class ReferenceFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceFiles.class);

    /** The earlier versions have no merges. */
    private static final int FORMAT_VERSION = 3;

    /** It may have kept the wrong one of 0 and -0 in a table without a key. */
    private static final int FIRST_FORMAT_VERSION = 1;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MAX_CHANGES_BYTES = 64 << 10;

    private final Path copyFile;
    private final Path changesFile;
    private @Nullable ReferenceCopy storedCopy;
    private @Nullable ReferenceCopy oversizedCopy;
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
    List<Part> readParts(Catalog catalog) {
        boolean hasKeylessFloats = catalog.tables().stream()
                .anyMatch(table ->
                        table.isReference() && table.primaryKey().isEmpty() && HistoryTable.hasFloats(table.columns()));
        int minFormatVersion = hasKeylessFloats ? FIRST_FORMAT_VERSION + 1 : FIRST_FORMAT_VERSION;
        return readPart(copyFile, minFormatVersion).stream()
                .flatMap(copy -> Stream.concat(
                        Stream.of(copy),
                        readPart(changesFile, minFormatVersion)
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
        if ((isContinued && toVersion == storedVersion) || copy.equals(oversizedCopy)) {
            return;
        }
        ChangeReport report;
        try {
            // A copy without history must not replace files that have the version of an offline site.
            report = copy.exportHistory(isContinued ? copyVersion : 0, toVersion);
        } catch (CarpoolException e) {
            oversizedCopy = e.getCode() == ErrorCode.PROGRAM_LIMIT_EXCEEDED ? copy : null;
            throw e;
        }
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

    /** A file is the format version, a CRC-32C and JSON. It is streamed, since a copy can be large. Returns its size. */
    private static long writePart(Path file, Part part) throws IOException {
        Path temporaryFile = DurableFiles.createDirectories(Objects.requireNonNull(file.getParent()))
                .resolve(file.getFileName() + ".new");
        CRC32C checksum = new CRC32C();
        Json.MAPPER.writeValue(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum), part);
        try (FileOutputStream stream = new FileOutputStream(temporaryFile.toFile())) {
            stream.write(ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(FORMAT_VERSION)
                    .putInt((int) checksum.getValue())
                    .array());
            Json.MAPPER
                    .writer()
                    .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                    .writeValue(stream, part);
            stream.getFD().sync();
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncParentDirectory(file);
        return Files.size(file);
    }

    private static Optional<Part> readPart(Path file, int minFormatVersion) {
        try (DataInputStream verified = new DataInputStream(Files.newInputStream(file));
                InputStream content = Files.newInputStream(file)) {
            int formatVersion = verified.readInt();
            int expectedChecksum = verified.readInt();
            CRC32C checksum = new CRC32C();
            verified.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
            if (formatVersion < minFormatVersion
                    || formatVersion > FORMAT_VERSION
                    || expectedChecksum != (int) checksum.getValue()) {
                throw new IOException("It fails its checksum, or does not have format_version=" + FORMAT_VERSION);
            }
            content.skipNBytes(HEADER_BYTES);
            return Optional.of(Json.MAPPER.readValue(content, Part.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            LOG.warn("Ignoring the stored reference tables in {}: {}", file, e.toString());
            return Optional.empty();
        }
    }
}
