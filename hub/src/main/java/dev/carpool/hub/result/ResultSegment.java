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
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of one file of result pages: a magic number and a format version, then records. A record is the header's
 * length and checksum, the header (page index, page checksum, payload length, payload checksum, result id), then
 * the payload. Only a coordinator can verify the page checksum. Version 1 has no payload checksum.
 */
final class ResultSegment {
    private static final Logger LOG = LoggerFactory.getLogger(ResultSegment.class);
    private static final int MAGIC = 0x43505253;
    private static final int FORMAT_VERSION = 2;
    private static final int PREFIX_LENGTH = 2 * Integer.BYTES;
    private static final int FIXED_HEADER_LENGTH = 4 * Integer.BYTES;
    private static final int MAX_HEADER_LENGTH = 1024;

    private ResultSegment() {}

    /** Where a page's payload is. */
    record Location(Path file, long offset, int length, int checksum, OptionalInt payloadChecksum) {}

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
        int payloadChecksum = Checksums.computeCrc32c(page.payload());
        byte[] header = ByteBuffer.allocate(FIXED_HEADER_LENGTH + resultId.length)
                .putInt(page.key().pageIndex())
                .putInt(page.checksum())
                .putInt(page.payload().length)
                .putInt(payloadChecksum)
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
        return new Location(
                file,
                channel.position() - page.payload().length,
                page.payload().length,
                page.checksum(),
                OptionalInt.of(payloadChecksum));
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
        if (location.payloadChecksum.isPresent()
                && location.payloadChecksum.getAsInt() != Checksums.computeCrc32c(payload.array())) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Result page checksum mismatch: result_id=%s, page_index=%d"
                            .formatted(key.resultId(), key.pageIndex()));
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
            if (formatVersion != 1 && formatVersion != FORMAT_VERSION) {
                throw new EOFException("Unknown format_version=" + formatVersion);
            }
            for (long offset = PREFIX_LENGTH, size = Files.size(file); offset < size; ) {
                ByteBuffer header = readHeader(input);
                int pageIndex = header.getInt();
                int checksum = header.getInt();
                int length = header.getInt();
                OptionalInt payloadChecksum =
                        formatVersion == 1 ? OptionalInt.empty() : OptionalInt.of(header.getInt());
                String resultId = StandardCharsets.UTF_8.decode(header).toString();
                input.skipNBytes(length);
                offset += PREFIX_LENGTH + header.capacity() + length;
                locations.put(
                        new ResultPage.Key(resultId, pageIndex),
                        new Location(file, offset - length, length, checksum, payloadChecksum));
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
