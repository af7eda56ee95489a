package dev.carpool.storage.segment;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Durable storage for immutable segments, and for a manifest that names those in use. It is thread-safe.
 *
 * <ul>
 *   <li>A commit is atomic: after a crash, the manifest is the previous one or the new one. A power loss may take
 *       the latest changes that were appended to it.
 *   <li>A segment id always denotes the same content. A loaded segment is never replaced by another's rows.
 *   <li>A segment that the manifest names can be missing, after damage or {@link #deleteOtherFiles}. The caller must
 *       then compute it again. Damage within a segment fails its read with DATA_CORRUPTED.
 *   <li>A {@link Segment} stays readable after its file has been deleted.
 * </ul>
 */
public interface SegmentStore {
    /** The last committed manifest, the changes that were appended to it, and the readable segments by id. */
    record Content(Segment manifest, List<Segment> changes, Map<Long, Segment> segments) {}

    /** Returns the last commit, or nothing without a readable manifest. It skips damaged files. */
    Optional<Content> loadContent() throws IOException;

    /** Writes the segments that have no file yet. They stay only if the next commit names them. */
    void writeSegments(Collection<Segment> segments) throws IOException;

    /** Makes a manifest and its segments durable. Returns the size of the files that it then deleted. */
    long commitManifest(Segment manifest, Set<Segment> segments) throws IOException;

    /**
     * Appends a change to the manifest that this instance committed last, with those of the segments in use that are new.
     * It costs their size, and rarely a sync. Returns false, and writes nothing, if a new manifest is due instead.
     */
    boolean tryAppendChange(Segment change, Set<Segment> segments) throws IOException;

    /**
     * Merges some of the smallest files into one, if over maxFileCount are small. A process has a limited number of
     * mappings, and each file takes one. Returns the size of the files that it then deleted.
     *
     * @param getSegments returns the segments in use, by id
     */
    long mergeSmallFiles(int maxFileCount, Supplier<Map<Long, Segment>> getSegments) throws IOException;

    /** Frees space without writing: deletes the files that have none of some segments. Returns their size. */
    long deleteOtherFiles(Set<Segment> segments) throws IOException;

    static long sumBytes(Stream<Segment> segments) {
        return segments.mapToLong(segment -> segment.getBytes().byteSize()).sum();
    }
}
