package dev.carpool.site.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.JsonSegments;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentDirectory;
import dev.carpool.storage.segment.SegmentStore;
import java.io.File;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves and loads one {@link SegmentedTable}. The database records the id of each manifest before the manifest is
 * committed. A database that has the id therefore descends from the one that the segments were read from, and one that
 * was restored or rolled back lacks it.
 */
final class TableFiles {
    private static final Logger LOG = LoggerFactory.getLogger(TableFiles.class);
    private static final int FORMAT_VERSION = 2;
    private static final String IDS_TABLE = "store.segment_manifests";

    /** Segments can be recomputed, so they leave this much of the disk to commits, or a tenth of a small disk. */
    private static final long RESERVED_BYTES = 1L << 30;

    private final Database database;
    private final String table;
    private final Path directory;
    private final SegmentStore store;
    private long committedId;

    /** Format version 1 has no periods. */
    record Manifest(
            int formatVersion,
            TableIdentity identity,
            long headVersion,
            List<AggregateDefinition> baseAggregates,
            List<StoredPartition> partitions,
            @Nullable List<StoredPeriod> periods,
            Map<String, Long> logStartVersions,
            List<Long> logIds) {}

    record StoredPartition(
            IntRanges dates, long version, long changeCount, long rowsId, Map<Integer, Long> aggregateIds) {}

    record StoredPeriod(IntRanges dates, IntRanges rowDates, Set<Long> partitionIds, Map<Integer, Long> aggregateIds) {}

    TableFiles(Database database, Path parentDirectory, String table) {
        this.database = database;
        this.table = table;
        directory = getDirectory(parentDirectory, table);
        store = new SegmentDirectory(directory);
    }

    static void createIdsTable(Database database) {
        database.execute("CREATE TABLE IF NOT EXISTS %s (table_name VARCHAR, id BIGINT)".formatted(IDS_TABLE));
    }

    /** Deletes the files of all other tables than the given ones. */
    static void deleteOtherTables(Path parentDirectory, Collection<String> tables) throws IOException {
        Set<Path> kept =
                tables.stream().map(name -> getDirectory(parentDirectory, name)).collect(Collectors.toSet());
        try (Stream<Path> directories = Files.list(DurableFiles.createDirectories(parentDirectory))) {
            for (Path dropped : directories.filter(path -> !kept.contains(path)).toList()) {
                try (Stream<Path> paths = Files.walk(dropped)) {
                    for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                        Files.delete(path);
                    }
                }
            }
        }
    }

    /** Returns the saved table if it has an identity and stems from this database. It omits incomplete partitions. */
    Optional<SegmentedTable> loadTable(TableIdentity identity, TableSchema schema) {
        try {
            SegmentStore.Content content =
                    Files.isDirectory(directory) ? store.loadContent().orElse(null) : null;
            if (content == null) {
                return Optional.empty();
            }
            Manifest manifest = JsonSegments.decodeValue(content.manifest(), Manifest.class);
            Map<Long, Segment> segments = content.segments();
            if (manifest.formatVersion() > FORMAT_VERSION
                    || !manifest.identity().equals(identity)
                    || !isRecorded(content.manifest().getId())
                    || !segments.keySet().containsAll(manifest.logIds())) {
                LOG.info("Discarding the segments of table={}, which do not match the store", table);
                return Optional.empty();
            }
            committedId = content.manifest().getId();
            return Optional.of(new SegmentedTable(
                    identity,
                    schema,
                    manifest.headVersion(),
                    manifest.baseAggregates(),
                    manifest.partitions().stream()
                            .filter(stored -> segments.containsKey(stored.rowsId())
                                    && segments.keySet()
                                            .containsAll(stored.aggregateIds().values()))
                            .map(stored -> toPartition(stored, segments))
                            .toList(),
                    Objects.requireNonNullElse(manifest.periods(), List.<StoredPeriod>of()).stream()
                            .filter(stored -> segments.keySet()
                                    .containsAll(stored.aggregateIds().values()))
                            .map(stored -> new PeriodAggregates(
                                    stored.dates(),
                                    stored.rowDates(),
                                    stored.partitionIds(),
                                    toSegments(stored.aggregateIds(), segments)))
                            .toList(),
                    new ChangeLog(
                            manifest.logStartVersions(),
                            manifest.logIds().stream().map(segments::get).toList())));
        } catch (IOException | CarpoolException e) {
            LOG.warn("Discarding the unreadable segments of table={}: {}", table, e.toString());
            return Optional.empty();
        }
    }

    /** Moves new segments from the heap to the disk. They stay only if the next {@link #saveTable} has them. */
    void writeSegments(List<Segment> segments) throws IOException {
        File root = DurableFiles.createDirectories(directory).toFile();
        long byteCount = SegmentStore.sumBytes(segments.stream());
        if (root.getUsableSpace() - byteCount < Math.min(RESERVED_BYTES, root.getTotalSpace() / 10)) {
            throw new IOException("The disk is nearly full: usable_bytes=" + root.getUsableSpace());
        }
        store.writeSegments(segments);
    }

    void saveTable(SegmentedTable content) throws IOException {
        Segment manifest = JsonSegments.encodeValue(new Manifest(
                FORMAT_VERSION,
                content.identity,
                content.headVersion,
                content.getBaseAggregates(),
                content.getPartitions().stream().map(TableFiles::toStored).toList(),
                content.getPeriods().stream()
                        .map(period -> new StoredPeriod(
                                period.dates(), period.rowDates(), period.partitionIds(), toIds(period.aggregates())))
                        .toList(),
                content.getLog().startVersions(),
                content.getLog().chunks().stream().map(Segment::getId).toList()));
        database.runInTransaction(connection -> Database.execute(
                connection,
                "DELETE FROM %1$s WHERE table_name = %2$s AND id <> %3$d; INSERT INTO %1$s VALUES (%2$s, %4$d)"
                        .formatted(IDS_TABLE, SqlText.quoteLiteral(table), committedId, manifest.getId())));
        store.commitManifest(manifest, content.streamSegments().collect(Collectors.toSet()));
        committedId = manifest.getId();
    }

    private boolean isRecorded(long manifestId) {
        return !database.query("FROM %s WHERE id = %d".formatted(IDS_TABLE, manifestId), _ -> true)
                .isEmpty();
    }

    private static Path getDirectory(Path parentDirectory, String table) {
        return parentDirectory.resolve("table-" + URLEncoder.encode(table, StandardCharsets.UTF_8));
    }

    private static StoredPartition toStored(Partition partition) {
        return new StoredPartition(
                partition.getDates(),
                partition.rows().getVersion(),
                partition.changeCount(),
                partition.getId(),
                toIds(partition.aggregates()));
    }

    private static Partition toPartition(StoredPartition stored, Map<Long, Segment> segments) {
        return new Partition(
                new ColumnSegment(
                        stored.dates(), stored.version(), Objects.requireNonNull(segments.get(stored.rowsId()))),
                toSegments(stored.aggregateIds(), segments),
                stored.changeCount());
    }

    private static Map<Integer, Long> toIds(Map<Integer, Segment> aggregates) {
        return aggregates.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().getId()));
    }

    private static Map<Integer, Segment> toSegments(Map<Integer, Long> aggregateIds, Map<Long, Segment> segments) {
        return aggregateIds.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, entry -> Objects.requireNonNull(segments.get(entry.getValue()))));
    }
}
