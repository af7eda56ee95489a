package dev.carpool.storage.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link SegmentStore} in a directory: immutable segment files, and a manifest that names the segments in use.
 *
 * <p>A commit syncs the new segments, replaces the manifest by a rename, and only then deletes unused files. A crash
 * therefore leaves the old state or the new one. Segment ids are random, so a file that is older or newer than the
 * manifest is ignored, and a segment that the manifest names is either the right one or missing.
 *
 * <p>Small changes go to the {@link ChangeJournal} that is named after the manifest's id, and delete nothing.
 */
public final class SegmentDirectory implements SegmentStore {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
    private static final String MANIFEST_NAME = "manifest";
    private static final String FILE_SUFFIX = ".segments";
    private static final String JOURNAL_SUFFIX = ".journal";

    /** A segment of this size has its own file, so that deleting it rewrites nothing. */
    private static final long MIN_SEPARATE_BYTES = 256 << 10;

    /** A merge rewrites up to this much, and takes only files below half of it. */
    private static final long MAX_MERGED_BYTES = 128 << 20;

    private final Path directory;

    @GuardedBy("this")
    private final Map<Long, StoredFile> filesBySegmentId = new HashMap<>();

    /** Null until a commit has succeeded. */
    @GuardedBy("this")
    private @Nullable ChangeJournal journal;

    /** The size of the segments of the last commit. */
    @GuardedBy("this")
    private long committedBytes;

    private record StoredFile(Path path, long byteCount) {}

    public SegmentDirectory(Path directory) {
        this.directory = directory;
    }

    @Override
    public synchronized Optional<Content> loadContent() throws IOException {
        Segment manifest = null;
        Map<Long, Segment> segments = new HashMap<>();
        for (Path path : listFiles()) {
            try {
                List<Segment> stored =
                        path.toString().endsWith(JOURNAL_SUFFIX) ? List.of() : SegmentFile.readSegments(path);
                if (path.endsWith(MANIFEST_NAME) && stored.size() == 1) {
                    manifest = stored.getFirst();
                } else if (path.toString().endsWith(FILE_SUFFIX)) {
                    stored.forEach(segment -> segments.put(segment.getId(), segment));
                    registerFile(path, stored);
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Skipping an unreadable file of retained data: path={}, cause={}", path, e.getMessage());
            }
        }
        if (manifest == null) {
            return Optional.empty();
        }
        List<Segment> changes = new ArrayList<>();
        Path journalPath = getJournalPath(manifest);
        for (List<Segment> record :
                Files.exists(journalPath) ? ChangeJournal.readRecords(journalPath) : List.<List<Segment>>of()) {
            changes.add(record.getFirst());
            record.stream().skip(1).forEach(segment -> segments.put(segment.getId(), segment));
        }
        return Optional.of(new Content(manifest, changes, segments));
    }

    @Override
    public synchronized void writeSegments(Collection<Segment> segments) throws IOException {
        Files.createDirectories(directory);
        List<Segment> smallSegments = new ArrayList<>();
        for (Segment segment : segments) {
            if (filesBySegmentId.containsKey(segment.getId())) {
                continue;
            }
            if (segment.getBytes().byteSize() >= MIN_SEPARATE_BYTES) {
                writeFile(List.of(segment));
            } else {
                smallSegments.add(segment);
            }
        }
        if (!smallSegments.isEmpty()) {
            writeFile(smallSegments);
        }
    }

    @Override
    public synchronized long commitManifest(Segment manifest, Set<Segment> segments) throws IOException {
        journal = null;
        filesBySegmentId
                .keySet()
                .retainAll(segments.stream().map(Segment::getId).collect(Collectors.toSet()));
        Map<StoredFile, Long> usedBytes = new HashMap<>();
        for (Segment segment : segments) {
            StoredFile file = filesBySegmentId.get(segment.getId());
            if (file != null) {
                usedBytes.merge(file, segment.getBytes().byteSize(), Long::sum);
            }
        }
        // The segments of a file that is mostly unused are written again.
        filesBySegmentId.values().removeIf(file -> 2 * usedBytes.getOrDefault(file, 0L) < file.byteCount());
        writeSegments(segments);

        Path manifestPath = directory.resolve(MANIFEST_NAME);
        Path temporaryPath = directory.resolve(MANIFEST_NAME + ".new");
        Files.deleteIfExists(temporaryPath);
        SegmentFile.writeSegments(temporaryPath, List.of(manifest));
        DurableFiles.syncParentDirectory(temporaryPath);
        Files.move(temporaryPath, manifestPath, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncParentDirectory(manifestPath);

        Set<Path> usedPaths =
                filesBySegmentId.values().stream().map(StoredFile::path).collect(Collectors.toSet());
        journal = new ChangeJournal(getJournalPath(manifest));
        committedBytes = SegmentStore.sumBytes(segments.stream());
        return deleteFiles(path -> !path.equals(manifestPath) && !usedPaths.contains(path));
    }

    @Override
    public synchronized boolean tryAppendChange(Segment change, Set<Segment> segments) throws IOException {
        ChangeJournal current = journal;
        if (current == null) {
            return false;
        }
        List<Segment> record = new ArrayList<>(List.of(change));
        long usedBytes = 0;
        for (Segment segment : segments) {
            if (filesBySegmentId.containsKey(segment.getId())) {
                usedBytes += segment.getBytes().byteSize();
            } else if (!current.contains(segment)) {
                record.add(segment);
            }
        }
        // Only a commit frees the space of unused segments.
        return committedBytes - usedBytes < MIN_SEPARATE_BYTES
                && SegmentStore.sumBytes(record.stream()) < MIN_SEPARATE_BYTES
                && current.tryAppend(record);
    }

    @Override
    public synchronized long mergeSmallFiles(int maxFileCount, Supplier<Map<Long, Segment>> getSegments)
            throws IOException {
        if (filesBySegmentId.size() <= maxFileCount) {
            return 0;
        }
        Set<StoredFile> candidates = new HashSet<>(filesBySegmentId.values());
        candidates.removeIf(file -> file.byteCount() >= MAX_MERGED_BYTES / 2);
        if (candidates.size() <= maxFileCount) {
            return 0;
        }
        // The last manifest may still name a segment that is no longer in use, so its file stays until the next commit.
        Map<Long, Segment> segmentsById = getSegments.get();
        filesBySegmentId.forEach((id, file) -> {
            if (!segmentsById.containsKey(id)) {
                candidates.remove(file);
            }
        });
        List<StoredFile> smallFiles = candidates.stream()
                .sorted(Comparator.comparingLong(StoredFile::byteCount))
                .toList();
        if (smallFiles.size() <= maxFileCount) {
            return 0;
        }
        // The larger half stays, so that a segment is rewritten only when its file grows several times.
        Set<StoredFile> merged = new HashSet<>();
        long byteCount = 0;
        for (StoredFile file : smallFiles.subList(0, smallFiles.size() - maxFileCount / 2)) {
            if (byteCount + file.byteCount() <= MAX_MERGED_BYTES) {
                merged.add(file);
                byteCount += file.byteCount();
            }
        }
        List<Segment> moved = new ArrayList<>();
        filesBySegmentId.forEach((id, file) -> {
            if (merged.contains(file)) {
                moved.add(Objects.requireNonNull(segmentsById.get(id)));
            }
        });

        writeFile(moved);
        DurableFiles.syncParentDirectory(directory.resolve(MANIFEST_NAME));
        // A manifest names no file, so it stays valid.
        return deleteFiles(merged.stream().map(StoredFile::path).collect(Collectors.toSet())::contains);
    }

    @Override
    public synchronized long deleteOtherFiles(Set<Segment> segments) throws IOException {
        filesBySegmentId
                .keySet()
                .retainAll(segments.stream().map(Segment::getId).collect(Collectors.toSet()));
        Set<Path> usedPaths =
                filesBySegmentId.values().stream().map(StoredFile::path).collect(Collectors.toSet());
        return deleteFiles(path -> !path.endsWith(MANIFEST_NAME)
                && !path.toString().endsWith(JOURNAL_SUFFIX)
                && !usedPaths.contains(path));
    }

    private Path getJournalPath(Segment manifest) {
        return directory.resolve(Long.toHexString(manifest.getId()) + JOURNAL_SUFFIX);
    }

    private long deleteFiles(Predicate<Path> isUnused) throws IOException {
        long byteCount = 0;
        for (Path path : listFiles()) {
            if (isUnused.test(path)) {
                byteCount += Files.size(path);
                Files.delete(path);
            }
        }
        return byteCount;
    }

    @GuardedBy("this")
    private void writeFile(List<Segment> segments) throws IOException {
        Path path = directory.resolve(UUID.randomUUID() + FILE_SUFFIX);
        SegmentFile.writeSegments(path, segments);
        registerFile(path, segments);
    }

    @GuardedBy("this")
    private void registerFile(Path path, List<Segment> segments) {
        StoredFile file = new StoredFile(path, SegmentStore.sumBytes(segments.stream()));
        for (Segment segment : segments) {
            filesBySegmentId.put(segment.getId(), file);
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }
}
