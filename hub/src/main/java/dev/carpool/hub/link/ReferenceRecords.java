package dev.carpool.hub.link;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.hub.link.ReferenceFiles.Part;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ChangeReport.TableReport;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The records of a stored {@link ReferenceCopy}. Each is the lengths of its name and its content, a CRC-32C of both, the
 * name and the content. A record with a table's name is a chunk of that table. One without a name is a commit: a
 * {@link Part} without tables, as JSON, which makes the chunks before it valid.
 */
final class ReferenceRecords {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private record ChunkLocation(String table, long offset, int length) {}

    private ReferenceRecords() {}

    static void writeChunk(DataOutputStream output, String table, byte[] chunk) throws IOException {
        byte[] name = table.getBytes(StandardCharsets.UTF_8);
        output.writeInt(name.length);
        output.writeInt(chunk.length);
        output.writeInt(computeChecksum(name, chunk));
        output.write(name);
        output.write(chunk);
    }

    static void writeCommit(DataOutputStream output, Part commit) throws IOException {
        writeChunk(output, "", Json.MAPPER.writeValueAsBytes(commit));
    }

    /**
     * Returns the copy up to the last commit that precedes any damage. Its chunks are read from the file when they are used.
     *
     * @param offset the position of the first record
     */
    static Optional<Part> readCopy(Path file, long offset) throws IOException {
        List<ChunkLocation> chunks = new ArrayList<>();
        Part committed = null;
        int committedChunkCount = 0;
        long fileBytes = Files.size(file);
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            input.skipNBytes(offset);
            for (long position = offset; fileBytes - position >= HEADER_BYTES; ) {
                int nameLength = input.readInt();
                int length = input.readInt();
                int checksum = input.readInt();
                position += (long) HEADER_BYTES + nameLength + length;
                if (nameLength < 0
                        || length < 0
                        || position > fileBytes
                        || (long) nameLength + length > ReferenceCopy.MAX_TRANSFER_BYTES) {
                    break;
                }
                byte[] name = input.readNBytes(nameLength);
                byte[] content = input.readNBytes(length);
                if (length == 0 || computeChecksum(name, content) != checksum) {
                    break;
                }
                if (nameLength > 0) {
                    chunks.add(new ChunkLocation(new String(name, StandardCharsets.UTF_8), position - length, length));
                } else {
                    Part commit = Json.MAPPER.readValue(content, Part.class);
                    committed = committed == null ? commit : extendCopy(committed, commit, List.of());
                    committedChunkCount = chunks.size();
                }
            }
        }
        List<TableReport> tables = createReports(file, chunks.subList(0, committedChunkCount));
        return Optional.ofNullable(committed).map(copy -> extendCopy(copy, copy, tables));
    }

    private static Part extendCopy(Part copy, Part commit, List<TableReport> tables) {
        ChangeReport report = copy.report();
        return new Part(
                copy.incarnation(),
                0,
                commit.toVersion(),
                copy.baseChangeVersions(),
                new ChangeReport(
                        0,
                        0,
                        report.baseVersion(),
                        report.layout(),
                        tables,
                        report.merges().union(commit.report().merges())));
    }

    private static List<TableReport> createReports(Path file, List<ChunkLocation> chunks) {
        Map<String, List<ChunkLocation>> chunksByTable =
                chunks.stream().collect(Collectors.groupingBy(ChunkLocation::table));
        return chunksByTable.entrySet().stream()
                .map(entry -> new TableReport(entry.getKey(), IntRanges.ALL, new AbstractList<>() {
                    @Override
                    public byte[] get(int index) {
                        return readChunk(file, entry.getValue().get(index));
                    }

                    @Override
                    public int size() {
                        return entry.getValue().size();
                    }
                }))
                .toList();
    }

    private static byte[] readChunk(Path file, ChunkLocation location) {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            byte[] chunk = new byte[location.length()];
            input.seek(location.offset());
            input.readFully(chunk);
            return chunk;
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
    }

    private static int computeChecksum(byte[] name, byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(name);
        checksum.update(content);
        return (int) checksum.getValue();
    }
}
