package dev.carpool.storage.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The append-only file of the changes that follow one manifest. Each record has the layout of a {@link SegmentFile}, with
 * the change first, and then the segments that it adds. It is not thread-safe.
 */
final class ChangeJournal {
    /** The segments of a journal stay on the heap, and a restart reads all of its records. */
    private static final long MAX_BYTES = 1 << 20;

    /** A power loss takes at most this much, besides the last record. */
    private static final long MAX_UNSYNCED_BYTES = 32 << 10;

    private final Path path;
    private final Set<Long> segmentIds = new HashSet<>();
    private long byteCount;
    private long syncedByteCount;

    /** The first append creates the file. */
    ChangeJournal(Path path) {
        this.path = path;
    }

    /** Returns the records before the first torn or damaged one. */
    static List<List<Segment>> readRecords(Path path) throws IOException {
        List<List<Segment>> records = new ArrayList<>();
        MemorySegment remaining = MemorySegment.ofArray(Files.readAllBytes(path));
        while (remaining.byteSize() > 0) {
            List<Segment> segments;
            try {
                segments = SegmentFile.openSegments(path, remaining);
                segments.forEach(Segment::verify);
            } catch (CarpoolException e) {
                break;
            }
            records.add(segments);
            remaining = remaining.asSlice(SegmentFile.countBytes(segments));
        }
        return records;
    }

    boolean contains(Segment segment) {
        return segmentIds.contains(segment.getId());
    }

    /** Returns false, and writes nothing, if the journal is full or does not end with the last appended record. */
    boolean tryAppend(List<Segment> record) throws IOException {
        if (byteCount + SegmentFile.countBytes(record) > MAX_BYTES || Files.exists(path) != (byteCount > 0)) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            if (channel.size() != byteCount) {
                return false;
            }
            SegmentFile.writeContent(channel, record);
            if (channel.size() - syncedByteCount > MAX_UNSYNCED_BYTES) {
                channel.force(false);
                if (syncedByteCount == 0) {
                    DurableFiles.syncParentDirectory(path);
                }
                syncedByteCount = channel.size();
            }
            byteCount = channel.size();
        }
        record.stream().skip(1).forEach(segment -> segmentIds.add(segment.getId()));
        return true;
    }
}
