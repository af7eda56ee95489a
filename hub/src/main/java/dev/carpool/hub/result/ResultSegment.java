package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ResultPage;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of one file of result pages: a magic number and a format version, then records. A record is the header's
 * length and checksum, the header (page index, page checksum, payload length, result id), then the payload.
 */
final class ResultSegment {
    private static final Logger LOG = LoggerFactory.getLogger(ResultSegment.class);
    private static final int MAGIC = 0x43505253;
    private static final int FORMAT_VERSION = 1;
    private static final int PREFIX_LENGTH = 2 * Integer.BYTES;
    private static final int FIXED_HEADER_LENGTH = 3 * Integer.BYTES;
    private static final int MAX_HEADER_LENGTH = 1024;

    private ResultSegment() {}

    /** Where a page's payload is. */
    record Location(Path file, long offset, int length, int checksum) {}

    /** Creates an empty segment whose directory entry is durable. */
    static FileChannel create(Path file) throws IOException {
        Files.write(
                file,
                ByteBuffer.allocate(PREFIX_LENGTH)
                        .putInt(MAGIC)
                        .putInt(FORMAT_VERSION)
                        .array(),
                StandardOpenOption.CREATE_NEW);
        try (FileChannel directory = FileChannel.open(file.resolveSibling("."))) {
            directory.force(true);
        }
        return FileChannel.open(file, StandardOpenOption.APPEND);
    }

    static Location append(FileChannel channel, Path file, ResultPage page) throws IOException {
        byte[] resultId = page.key().resultId().getBytes(StandardCharsets.UTF_8);
        byte[] header = ByteBuffer.allocate(FIXED_HEADER_LENGTH + resultId.length)
                .putInt(page.key().pageIndex())
                .putInt(page.checksum())
                .putInt(page.payload().length)
                .put(resultId)
                .array();
        ByteBuffer record = ByteBuffer.allocate(PREFIX_LENGTH + header.length + page.payload().length)
                .putInt(header.length)
                .putInt(Checksums.computeCrc32c(header))
                .put(header)
                .put(page.payload())
                .flip();
        while (record.hasRemaining()) {
            channel.write(record);
        }
        return new Location(file, channel.position() - page.payload().length, page.payload().length, page.checksum());
    }

    static ResultPage read(ResultPage.Key key, Location location) throws IOException {
        ByteBuffer payload = ByteBuffer.allocate(location.length);
        try (FileChannel channel = FileChannel.open(location.file)) {
            while (payload.hasRemaining()) {
                if (channel.read(payload, location.offset + payload.position()) < 0) {
                    throw new EOFException("File ends before offset=" + (location.offset + location.length));
                }
            }
        }
        return new ResultPage(key, location.checksum, payload.array());
    }

    /** Returns the pages up to the first torn or corrupt record. The other hub's copy serves any later ones. */
    static Map<ResultPage.Key, Location> scan(Path file) throws IOException {
        Map<ResultPage.Key, Location> locations = new HashMap<>();
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            if (input.readInt() != MAGIC) {
                throw new EOFException("Magic number mismatch");
            }
            int formatVersion = input.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new CarpoolException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "Result file has another format: file=%s, format_version=%d, expected=%d"
                                .formatted(file, formatVersion, FORMAT_VERSION));
            }
            for (long offset = PREFIX_LENGTH, size = Files.size(file); offset < size; ) {
                ByteBuffer header = readHeader(input);
                int pageIndex = header.getInt();
                int checksum = header.getInt();
                int length = header.getInt();
                String resultId = StandardCharsets.UTF_8.decode(header).toString();
                input.skipNBytes(length);
                offset += PREFIX_LENGTH + header.capacity() + length;
                locations.put(
                        new ResultPage.Key(resultId, pageIndex), new Location(file, offset - length, length, checksum));
            }
        } catch (EOFException e) {
            LOG.warn("Result file is torn or corrupt: file={}, readable_page_count={}", file, locations.size());
        }
        return locations;
    }

    private static ByteBuffer readHeader(DataInputStream input) throws IOException {
        int length = input.readInt();
        int checksum = input.readInt();
        if (length >= FIXED_HEADER_LENGTH && length <= MAX_HEADER_LENGTH) {
            byte[] header = input.readNBytes(length);
            if (Checksums.computeCrc32c(header) == checksum) {
                return ByteBuffer.wrap(header);
            }
        }
        throw new EOFException("Record header is invalid");
    }
}
