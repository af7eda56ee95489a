package dev.carpool.storage.version;

import static dev.carpool.storage.version.CommitLog.CHECKED_OFFSET;
import static dev.carpool.storage.version.CommitLog.HEADER_BYTES;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the intact records of a {@link CommitLog}. It maps the segments, so that no commit has to fit in the heap. */
final class CommitLogReader implements AutoCloseable {
    private static final Pattern SEGMENT_NAME = Pattern.compile("\\d+\\.v\\d+\\.log");

    private final Arena arena = Arena.ofConfined();
    private final Map<Path, Long> lastVersions = new LinkedHashMap<>();
    private final List<LoggedCommit> commits = new ArrayList<>();
    private final List<String> damagedRecords = new ArrayList<>();

    /** {@code header} is the commit without its changes. It alone stays valid after the reader is closed. */
    record LoggedCommit(Commit header, ByteBuffer payload) {
        /** Passes the changes to {@code consumer}, one at a time. */
        void readChanges(ChangeConsumer consumer) throws SQLException {
            try (JsonParser parser = createParser(payload)) {
                readHeader(parser);
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    consumer.accept(parser.readValueAs(Change.class));
                }
            } catch (IOException e) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED, "Cannot read commit_version=" + header.version(), e);
            }
        }
    }

    interface ChangeConsumer {
        void accept(Change change) throws SQLException;
    }

    /** Creates the directory if it is missing. */
    CommitLogReader(Path directory) {
        try (Stream<Path> paths = Files.list(DurableFiles.createDirectories(directory))) {
            for (Path path : paths.sorted().toList()) {
                if (SEGMENT_NAME.matcher(path.getFileName().toString()).matches()) {
                    lastVersions.put(path, readSegment(path));
                }
            }
        } catch (IOException e) {
            arena.close();
            throw DurableFiles.translate(e, directory);
        }
    }

    /** Returns the last version of each segment. */
    Map<Path, Long> getLastVersions() {
        return lastVersions;
    }

    /** Returns the commits in order. A damaged record leaves a gap between them. */
    List<LoggedCommit> getCommits() {
        return commits;
    }

    /** Returns a sentence with the file and offset of each durable record that is damaged. */
    List<String> describeDamagedRecords() {
        return damagedRecords;
    }

    @Override
    public void close() {
        arena.close();
    }

    private long readSegment(Path path) throws IOException {
        if (!path.toString().endsWith(CommitLog.SUFFIX)) {
            throw new IOException(path + " is not a commit log segment of format 1");
        }
        ByteBuffer bytes;
        try (FileChannel channel = FileChannel.open(path)) {
            bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                    .asByteBuffer();
        }
        long lastVersion = 0;
        int endOffset = 0;
        for (int offset = findNextRecord(bytes, 0); offset >= 0; offset = findNextRecord(bytes, endOffset)) {
            if (offset != endOffset) {
                damagedRecords.add("%s is damaged at offset %d.".formatted(path.getFileName(), endOffset));
            }
            ByteBuffer payload = bytes.slice(offset + HEADER_BYTES, bytes.getInt(offset + CHECKED_OFFSET));
            try (JsonParser parser = createParser(payload)) {
                commits.add(new LoggedCommit(readHeader(parser), payload));
            }
            lastVersion = commits.getLast().header().version();
            endOffset = offset + HEADER_BYTES + payload.limit();
        }
        return lastVersion;
    }

    /** Returns -1 at the end. Damage is a torn tail, and so the end, unless a later record shows that it was durable. */
    private static int findNextRecord(ByteBuffer bytes, int offset) {
        if (isValidRecord(bytes, offset)) {
            return offset;
        }
        int[] laterOffsets = IntStream.range(offset, bytes.limit())
                .filter(later -> isValidRecord(bytes, later))
                .toArray();
        return Arrays.stream(laterOffsets)
                        .anyMatch(later -> bytes.getInt(later + CHECKED_OFFSET + Integer.BYTES) > offset)
                ? laterOffsets[0]
                : -1;
    }

    private static boolean isValidRecord(ByteBuffer bytes, int offset) {
        if (bytes.limit() - offset < HEADER_BYTES || bytes.getInt(offset) != CommitLog.MAGIC) {
            return false;
        }
        int length = bytes.getInt(offset + CHECKED_OFFSET);
        return length >= 0
                && length <= bytes.limit() - offset - HEADER_BYTES
                && bytes.getInt(offset + Integer.BYTES)
                        == Checksums.computeCrc32c(
                                bytes.slice(offset + CHECKED_OFFSET, HEADER_BYTES - CHECKED_OFFSET + length));
    }

    private static JsonParser createParser(ByteBuffer payload) throws IOException {
        return Json.MAPPER.createParser(new ByteBufferBackedInputStream(payload.duplicate()));
    }

    /** Leaves the parser at the start of the array of changes. */
    private static Commit readHeader(JsonParser parser) throws IOException {
        ObjectNode fields = Json.MAPPER.createObjectNode();
        parser.nextToken();
        while (parser.nextValue() != JsonToken.START_ARRAY) {
            fields.set(parser.currentName(), parser.readValueAsTree());
        }
        fields.putArray("changes");
        return Json.MAPPER.treeToValue(fields, Commit.class);
    }
}
