package dev.carpool.hub.link;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.protocol.ChangeReport;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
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
 * Stores a hub's {@link ReferenceCopy} in a file of {@link ReferenceRecords}: a complete copy, and the changes appended
 * since. It holds no confirmation, so a restored copy counts as stale until site 0 has confirmed a version again.
 */
final class ReferenceFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceFiles.class);

    private static final int FORMAT_VERSION = 4;

    /** The earlier versions have no merges. */
    private static final int LAST_JSON_FORMAT_VERSION = 3;

    /** It may have kept the wrong one of 0 and -0 in a table without a key. */
    private static final int FIRST_FORMAT_VERSION = 1;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MIN_APPENDED_BYTES = 64 << 10;

    private final Path copyFile;
    private final Path changesFile;
    private @Nullable ReferenceCopy storedCopy;

    private long copyBytes;
    private long storedVersion;

    /**
     * A complete copy, or changes.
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

    /** Returns nothing, or the complete copy and then any changes that continue it. */
    List<Part> readParts(Catalog catalog) {
        try (DataInputStream input = new DataInputStream(Files.newInputStream(copyFile))) {
            if (input.readInt() == FORMAT_VERSION) {
                return ReferenceRecords.readCopy(copyFile, Integer.BYTES).stream()
                        .toList();
            }
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            LOG.warn("Ignoring the stored reference tables in {}: {}", copyFile, e.toString());
            return List.of();
        }
        return readJsonParts(catalog);
    }

    /** Writes what the file lacks. It is written anew once the appended changes have doubled it. */
    synchronized void storeCopy(ReferenceCopy copy) throws IOException {
        long toVersion = copy.getToVersion();
        long baseVersion = copy.getBaseVersion();
        boolean isContinued = copy.equals(storedCopy) && storedVersion >= baseVersion;
        if (isContinued && toVersion == storedVersion) {
            return;
        }
        // After a failure, the file may end in an incomplete record.
        storedCopy = null;
        if (isContinued && Files.exists(copyFile) && Files.size(copyFile) <= 2 * copyBytes + MIN_APPENDED_BYTES) {
            writeRecords(copyFile, copy, storedVersion, 0, toVersion);
        } else {
            Path temporaryFile = DurableFiles.createDirectories(Objects.requireNonNull(copyFile.getParent()))
                    .resolve(copyFile.getFileName() + ".new");
            try {
                Files.write(
                        temporaryFile,
                        ByteBuffer.allocate(Integer.BYTES)
                                .putInt(FORMAT_VERSION)
                                .array());
                writeRecords(temporaryFile, copy, 0, baseVersion, toVersion);
                Files.move(temporaryFile, copyFile, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            DurableFiles.syncParentDirectory(copyFile);
            Files.deleteIfExists(changesFile);
            copyBytes = Files.size(copyFile);
        }
        storedCopy = copy;
        storedVersion = toVersion;
    }

    /** Appends and syncs a complete copy at baseVersion with its changes or, if that is 0, those after fromVersion. */
    private static void writeRecords(Path file, ReferenceCopy copy, long fromVersion, long baseVersion, long toVersion)
            throws IOException {
        try (FileOutputStream stream = new FileOutputStream(file.toFile(), true)) {
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(stream));
            copy.exportChunks(fromVersion, baseVersion, toVersion, (table, chunk) -> {
                try {
                    ReferenceRecords.writeChunk(output, table, chunk);
                } catch (IOException e) {
                    throw DurableFiles.translate(e, file);
                }
            });
            ReferenceRecords.writeCommit(
                    output,
                    new Part(
                            copy.getIncarnation(),
                            fromVersion,
                            toVersion,
                            baseVersion == 0 ? List.of() : copy.getBaseChangeVersions(baseVersion),
                            new ChangeReport(
                                    0,
                                    0,
                                    baseVersion,
                                    baseVersion == 0 ? null : copy.getLayout(),
                                    List.of(),
                                    copy.getMerges().selectFrom(fromVersion))));
            output.flush();
            stream.getFD().sync();
        }
    }

    /** Up to {@link #LAST_JSON_FORMAT_VERSION}, the copy and its changes have one file each. */
    private List<Part> readJsonParts(Catalog catalog) {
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

    /** Such a file is the format version, a CRC-32C and JSON. */
    private static Optional<Part> readPart(Path file, int minFormatVersion) {
        try (DataInputStream verified = new DataInputStream(Files.newInputStream(file));
                InputStream content = Files.newInputStream(file)) {
            int formatVersion = verified.readInt();
            int expectedChecksum = verified.readInt();
            CRC32C checksum = new CRC32C();
            verified.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
            if (formatVersion < minFormatVersion
                    || formatVersion > LAST_JSON_FORMAT_VERSION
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
