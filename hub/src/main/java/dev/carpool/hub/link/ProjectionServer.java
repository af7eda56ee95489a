package dev.carpool.hub.link;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.GivenColumns;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.LinkProtocol.GivenProjection;
import dev.carpool.transport.protocol.LinkProtocol.HeldProjection;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionChanges;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionRequest;
import dev.carpool.transport.protocol.ReferenceProjection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves reference projections to sites. Each range of changes is encoded once, however many sites read it. */
final class ProjectionServer {
    private static final long CACHE_BYTES = 64 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final int MAX_CHECKSUM_COUNT = 4096;

    private final Database database;
    private final Catalog catalog;
    private final AsyncCache<VersionRange, Encoded> chunksByRange;
    private final AsyncCache<ProjectionVersion, Long> checksums;

    private record ProjectionVersion(long incarnation, ReferenceProjection projection, long changeVersion) {}

    /** Both versions are change versions of the projection, so sites at different versions share a range. */
    private record VersionRange(
            long incarnation,
            ReferenceProjection projection,
            boolean isCopy,
            long fromVersion,
            long toVersion,
            List<GivenProjection> givenProjections) {}

    private record Encoded(List<byte[]> baseChunks, List<byte[]> chunks) {
        int getByteCount() {
            return Stream.concat(baseChunks.stream(), chunks.stream())
                    .mapToInt(chunk -> chunk.length)
                    .sum();
        }
    }

    ProjectionServer(Database database, Catalog catalog, Executor databaseExecutor) {
        this.database = database;
        this.catalog = catalog;
        chunksByRange = Caffeine.newBuilder()
                .executor(databaseExecutor)
                .maximumWeight(CACHE_BYTES)
                .weigher((VersionRange _, Encoded encoded) -> ENTRY_OVERHEAD_BYTES + encoded.getByteCount())
                .buildAsync();
        checksums = Caffeine.newBuilder()
                .executor(databaseExecutor)
                .maximumSize(MAX_CHECKSUM_COUNT)
                .buildAsync();
    }

    ProjectionChanges readProjection(@Nullable ReferenceCopy copy, ProjectionRequest request) {
        if (copy == null || copy.getIncarnation() != request.incarnation()) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "The hub does not hold reference tables of incarnation=" + request.incarnation());
        }
        ReferenceProjection projection = request.projection();
        long toVersion = copy.getToVersion();
        long readVersion = Math.min(Math.max(request.fromVersion(), copy.getBaseVersion()), toVersion);
        long fromVersion = copy.getLastChangeVersion(projection, readVersion);
        boolean isCopy = !request.isIncremental()
                || fromVersion > request.fromVersion()
                || (request.checksum() != 0 && request.checksum() != getChecksum(copy, projection, readVersion));
        VersionRange range = new VersionRange(
                copy.getIncarnation(),
                projection,
                isCopy,
                fromVersion,
                copy.getLastChangeVersion(projection, toVersion),
                isCopy ? findGivenProjections(copy, request, readVersion) : List.of());
        Encoded encoded = chunksByRange
                .get(range, _ -> encodeRange(copy.getTable(projection.table()), range, readVersion, toVersion))
                .join();
        LinkMeter.addPayload("reference_columns", encoded.getByteCount());
        return new ProjectionChanges(
                isCopy ? fromVersion : 0, toVersion, range.givenProjections(), encoded.baseChunks(), encoded.chunks());
    }

    private long getChecksum(ReferenceCopy copy, ReferenceProjection projection, long version) {
        return checksums
                .get(
                        new ProjectionVersion(
                                copy.getIncarnation(), projection, copy.getLastChangeVersion(projection, version)),
                        _ -> copy.getTable(projection.table()).computeChecksum(database, projection.columns(), version))
                .join();
    }

    /** Returns the projections that the site holds as they are at readVersion, each at its last change. */
    private static List<GivenProjection> findGivenProjections(
            ReferenceCopy copy, ProjectionRequest request, long readVersion) {
        List<GivenProjection> givens = new ArrayList<>();
        for (HeldProjection held : request.heldProjections()) {
            if (!held.projection().columns().stream()
                    .allMatch(column ->
                            copy.getCatalog().isCurrent(held.projection().table(), column))) {
                continue;
            }
            long version = copy.getLastChangeVersion(held.projection(), readVersion);
            if (held.baseVersion() <= version && version <= held.toVersion()) {
                givens.add(new GivenProjection(held.projection(), version));
            }
        }
        return givens;
    }

    private Encoded encodeRange(HistoryTable table, VersionRange range, long readVersion, long toVersion) {
        List<ColumnSchema> columns = range.projection().getColumnSchemas(catalog);
        List<byte[]> chunks = HistoryTable.exportNetChanges(
                database, table.getChangesSql(readVersion, toVersion), columns, Compression.COMPACT);
        if (!range.isCopy()) {
            return new Encoded(List.of(), chunks);
        }
        String copySql = HistoryTable.getCopySql(
                table.getSnapshotSql(readVersion), range.fromVersion(), table.getChangesSql(readVersion, readVersion));
        GivenColumns givenColumns = new GivenColumns(database, catalog);
        range.givenProjections().forEach(given -> givenColumns.addColumn(given.projection(), table, readVersion));
        return new Encoded(
                givenColumns.encodeChunks(HistoryTable.exportNetChanges(database, copySql, columns, Compression.FAST)),
                chunks);
    }
}
