package dev.carpool.storage.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable file of segments: a magic number, the format version and the number of segments, as 4 bytes each, then
 * each segment's length as 8 bytes, and then the segments. Each segment has its own id and checksums.
 */
final class SegmentFile {
    private static final int MAGIC = 0x43505347;
    private static final int FORMAT_VERSION = 1;

    /** A process has a limited number of mappings, so smaller files are held on the heap. */
    private static final long MIN_MAPPED_BYTES = 64 << 10;

    /** The headers of a file of one segment are smaller, unless it has very many blocks or columns. */
    private static final int PREFETCHED_BYTES = 16 << 10;

    /** A channel copies a heap buffer through a direct one of the same size. */
    private static final int WRITE_BYTES = 1 << 20;

    private SegmentFile() {}

    /** Writes and syncs a file. If it is large, the segments read from it from then on, and leave the heap. */
    static void writeSegments(Path path, List<Segment> segments) throws IOException {
        try (FileChannel channel = FileChannel.open(
                path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, StandardOpenOption.READ)) {
            writeContent(channel, segments);
            channel.force(true);
            if (channel.size() >= MIN_MAPPED_BYTES) {
                List<MemorySegment> slices = sliceContent(path, mapFile(channel));
                for (int index = 0; index < slices.size(); index++) {
                    segments.get(index).relocate(slices.get(index));
                }
            }
        }
    }

    /** Throws DATA_CORRUPTED if the file is truncated or a header is damaged. Other damage shows when it is read. */
    static List<Segment> readSegments(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            if (channel.size() < MIN_MAPPED_BYTES) {
                return openSegments(path, MemorySegment.ofArray(Files.readAllBytes(path)));
            }
            // A page fault on the header would read the device's whole read-ahead window, which can be most of the
            // file.
            channel.read(ByteBuffer.allocate(PREFETCHED_BYTES), 0);
            return openSegments(path, mapFile(channel));
        }
    }

    /** Writes what a file of some segments contains. */
    static void writeContent(FileChannel channel, List<Segment> segments) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(getHeaderLength(segments));
        header.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(segments.size());
        segments.forEach(segment -> header.putLong(segment.getBytes().byteSize()));
        writeBytes(channel, MemorySegment.ofArray(header.array()));
        for (Segment segment : segments) {
            writeBytes(channel, segment.getBytes());
        }
    }

    /** Opens what {@link #writeContent} wrote at the start of content. The path is for errors. */
    static List<Segment> openSegments(Path path, MemorySegment content) {
        return sliceContent(path, content).stream().map(Segment::open).toList();
    }

    /** Returns the size of a file of some segments. */
    static long countBytes(List<Segment> segments) {
        return getHeaderLength(segments) + SegmentStore.sumBytes(segments.stream());
    }

    private static int getHeaderLength(List<Segment> segments) {
        return 3 * Integer.BYTES + Long.BYTES * segments.size();
    }

    /** The garbage collector ends the mapping, so a reader can finish with a segment whose file has been deleted. */
    private static MemorySegment mapFile(FileChannel channel) throws IOException {
        return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }

    private static void writeBytes(FileChannel channel, MemorySegment bytes) throws IOException {
        for (long offset = 0; offset < bytes.byteSize(); ) {
            offset += channel.write(bytes.asSlice(offset, Math.min(WRITE_BYTES, bytes.byteSize() - offset))
                    .asByteBuffer());
        }
    }

    private static List<MemorySegment> sliceContent(Path path, MemorySegment content) {
        ByteBuffer header =
                content.asSlice(0, Math.min(content.byteSize(), 1 << 30)).asByteBuffer();
        try {
            int magic = header.getInt();
            int formatVersion = header.getInt();
            if (magic != MAGIC || formatVersion != FORMAT_VERSION) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "Unknown file format: path=%s, magic=%08x, format_version=%d"
                                .formatted(path, magic, formatVersion));
            }
            int segmentCount = header.getInt();
            long offset = header.position() + (long) Long.BYTES * segmentCount;
            List<MemorySegment> slices = new ArrayList<>();
            for (int index = 0; index < segmentCount; index++) {
                slices.add(content.asSlice(offset, header.getLong()));
                offset += slices.getLast().byteSize();
            }
            return slices;
        } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "A segment file is truncated: path=" + path, e);
        }
    }
}
