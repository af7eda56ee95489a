package dev.carpool.engine.selection;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.Checksums;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.engine.aggregate.AggregateFormat;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Revision;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.compute.AggregateDescription;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.Compression;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores one revision of each aggregate in a directory: a manifest, and for each aggregate a file of chunks. Revisions share
 * most blocks, so a save appends only the new ones. It syncs them before it replaces the manifest, so a crash leaves the
 * previous save intact. Loads may be concurrent with each other, but a save must be the only call.
 */
final class AggregateFiles {
    private static final int FORMAT_VERSION = 1;
    private static final String MANIFEST_NAME = "manifest.json";

    /** A file is rewritten once its unused bytes exceed this size and its used ones. */
    private static final long MIN_UNUSED_BYTES = 1 << 20;

    private final Path directory;
    private final WorkerPool workers;

    /** The keys are weak, so that a dropped aggregate or block leaves the heap at once. */
    private final Map<MaterializedAggregate, SavedState> savedStates = Collections.synchronizedMap(new WeakHashMap<>());

    private @Nullable Manifest savedManifest;
    private volatile long lastReadNanos = System.nanoTime();

    private record Manifest(int formatVersion, CatalogSnapshot.Id catalogId, List<Entry> entries) {}

    /** A stored revision. {@code fileBytes} is the length of the file when the revision was saved. */
    record Entry(
            AggregateDescription description,
            int partitionLength,
            long version,
            List<ShardRows.SiteVersion> sites,
            ReferenceVersions references,
            IntRanges dates,
            String fileName,
            long fileBytes,
            List<StoredPiece> pieces) {}

    private record StoredPiece(Extent extent, IntRanges dates, boolean isSigned) {}

    /** The position of a chunk. {@code checksum} tells it from another valid chunk at that position. */
    private record Extent(long offset, int length, int checksum) {}

    private record SavedState(Entry entry, WeakHashMap<ColumnBlock, Extent> extents) {}

    AggregateFiles(Path directory, WorkerPool workers) {
        this.directory = directory;
        this.workers = workers;
    }

    /** Returns no entries if there is no manifest, or if it was saved under another catalog. */
    List<Entry> readEntries(CatalogSnapshot.Id catalogId) throws IOException {
        try {
            Manifest manifest =
                    ChecksummedJson.decode(Files.readAllBytes(directory.resolve(MANIFEST_NAME)), Manifest.class);
            DurableFiles.checkFormatVersion(manifest.formatVersion(), FORMAT_VERSION);
            return manifest.catalogId().equals(catalogId) ? manifest.entries() : List.of();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    /** Returns whether a chunk was read, or this instance was created, within a duration. */
    boolean hasReadWithin(Duration duration) {
        return System.nanoTime() - lastReadNanos < duration.toNanos();
    }

    /** Reads an aggregate on the workers. Throws {@link CarpoolException} if its file is missing or damaged. */
    MaterializedAggregate loadAggregate(Entry entry, ScanSource.StoredRows table) {
        AggregateDescription description = entry.description();
        AggregateFormat format = new AggregateFormat(table, description.definition(), description.periodLength());
        List<Extent> extents =
                entry.pieces().stream().map(StoredPiece::extent).distinct().toList();
        List<ColumnBlock> blocks = workers.callEach(
                extents,
                workers.getWorkerCount(),
                extent -> format.createBlock(ChunkCodec.decode(readChunk(entry.fileName(), extent))));
        Map<Extent, ColumnBlock> blocksByExtent = new HashMap<>();
        SavedState state = new SavedState(entry, new WeakHashMap<>());
        IntStream.range(0, extents.size()).forEach(index -> {
            blocksByExtent.put(extents.get(index), blocks.get(index));
            state.extents().put(blocks.get(index), extents.get(index));
        });
        MaterializedAggregate aggregate = new MaterializedAggregate(
                format, description.getShape(table.date()), description.siteIds(), entry.partitionLength());
        aggregate.setLoadedRevision(
                new Revision(
                        entry.version(),
                        entry.sites(),
                        entry.references(),
                        entry.dates(),
                        entry.pieces().stream()
                                .map(piece -> new Revision.Piece(
                                        Objects.requireNonNull(blocksByExtent.get(piece.extent())),
                                        piece.dates(),
                                        piece.isSigned()))
                                .toList()),
                description);
        savedStates.put(aggregate, state);
        return aggregate;
    }

    /**
     * Stores the latest revisions of those aggregates that fit maxBytes, in their order, and deletes all others.
     *
     * @param isStopped tells whether the remaining aggregates keep their previous revisions
     */
    void saveAggregates(
            List<MaterializedAggregate> aggregates,
            CatalogSnapshot.Id catalogId,
            long maxBytes,
            BooleanSupplier isStopped)
            throws IOException {
        List<Entry> entries = new ArrayList<>();
        long freeBytes = maxBytes;
        IOException failure = null;
        for (MaterializedAggregate aggregate : aggregates) {
            // A failed save leaves no state, so the next one starts a new file.
            SavedState state = savedStates.remove(aggregate);
            Revision revision = aggregate.findLatestRevision();
            // A chunk is no larger than its block.
            long expectedBytes =
                    state == null ? aggregate.getByteCount() : state.entry().fileBytes();
            if (revision == null || expectedBytes > freeBytes) {
                continue;
            }
            if (!isStopped.getAsBoolean() && (state == null || !hasRevision(state.entry(), revision))) {
                try {
                    state = saveRevision(aggregate, revision, state);
                } catch (IOException e) {
                    failure = e;
                    continue;
                }
            }
            if (state != null && state.entry().fileBytes() <= freeBytes) {
                savedStates.put(aggregate, state);
                entries.add(state.entry());
                freeBytes -= state.entry().fileBytes();
            }
        }
        replaceManifest(new Manifest(FORMAT_VERSION, catalogId, entries));
        if (failure != null) {
            throw failure;
        }
    }

    private static boolean hasRevision(Entry entry, Revision revision) {
        return entry.version() == revision.version()
                && entry.sites().equals(revision.sites())
                && entry.dates().equals(revision.dates());
    }

    private SavedState saveRevision(MaterializedAggregate aggregate, Revision revision, @Nullable SavedState saved)
            throws IOException {
        SavedState base = (saved == null || isSparse(saved.entry())) ? null : saved;
        String fileName =
                base == null ? UUID.randomUUID() + ".chunks" : base.entry().fileName();
        WeakHashMap<ColumnBlock, Extent> extents = base == null ? new WeakHashMap<>() : base.extents();
        long startOffset = base == null ? 0 : base.entry().fileBytes();
        List<StoredPiece> pieces = new ArrayList<>();
        Path path = DurableFiles.createDirectories(directory).resolve(fileName);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            if (file.length() < startOffset) {
                throw new IOException("%s has length=%d, expected %d".formatted(path, file.length(), startOffset));
            }
            file.seek(startOffset);
            for (Revision.Piece piece : revision.pieces()) {
                Extent extent = extents.get(piece.rows());
                if (extent == null) {
                    byte[] chunk = workers.call(
                            piece.rows().getRowCount(),
                            () -> ChunkCodec.encode(piece.rows().toBatch(), Compression.FAST));
                    extent = new Extent(file.getFilePointer(), chunk.length, Checksums.computeCrc32c(chunk));
                    file.write(chunk);
                    extents.put(piece.rows(), extent);
                }
                pieces.add(new StoredPiece(extent, piece.dates(), piece.isSigned()));
            }
            if (file.getFilePointer() > startOffset) {
                file.getFD().sync();
            }
            return new SavedState(
                    new Entry(
                            aggregate.describe(),
                            aggregate.getPartitionLength(),
                            revision.version(),
                            revision.sites(),
                            revision.references(),
                            revision.dates(),
                            fileName,
                            file.getFilePointer(),
                            pieces),
                    extents);
        }
    }

    private static boolean isSparse(Entry entry) {
        long usedBytes = entry.pieces().stream()
                .map(StoredPiece::extent)
                .distinct()
                .mapToLong(Extent::length)
                .sum();
        return entry.fileBytes() - usedBytes > Math.max(MIN_UNUSED_BYTES, usedBytes);
    }

    private void replaceManifest(Manifest manifest) throws IOException {
        if (manifest.equals(savedManifest) || !Files.exists(directory)) {
            return;
        }
        Set<String> usedNames = new HashSet<>();
        if (!manifest.entries().isEmpty()) {
            // This also makes the names of the new files durable, and a missing file only loses its aggregate.
            DurableFiles.replaceFile(directory.resolve(MANIFEST_NAME), ChecksummedJson.encode(manifest));
            usedNames.add(MANIFEST_NAME);
            manifest.entries().forEach(entry -> usedNames.add(entry.fileName()));
        }
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.toList()) {
                if (!usedNames.contains(path.getFileName().toString())) {
                    Files.delete(path);
                }
            }
        }
        savedManifest = manifest;
    }

    private byte[] readChunk(String fileName, Extent extent) {
        Path path = directory.resolve(fileName);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] chunk = new byte[extent.length()];
            file.seek(extent.offset());
            file.readFully(chunk);
            lastReadNanos = System.nanoTime();
            if (Checksums.computeCrc32c(chunk) != extent.checksum()) {
                throw new IOException("The chunk at offset=%d does not match its checksum".formatted(extent.offset()));
            }
            return chunk;
        } catch (IOException e) {
            throw DurableFiles.translate(e, path);
        }
    }
}
