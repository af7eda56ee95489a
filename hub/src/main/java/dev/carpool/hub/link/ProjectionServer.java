package dev.carpool.hub.link;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionChanges;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionRequest;
import dev.carpool.transport.protocol.ReferenceProjection;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Serves reference projections to sites. Each range of changes is encoded once, however many sites read it. */
final class ProjectionServer {
    private static final long CACHE_BYTES = 64 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Database database;
    private final Catalog catalog;
    private final AsyncCache<Range, List<byte[]>> chunksByRange;

    /** Both versions are change versions of the projection, so sites at different versions share a range. */
    private record Range(
            long incarnation, ReferenceProjection projection, boolean isCopy, long fromVersion, long toVersion) {}

    ProjectionServer(Database database, Catalog catalog, Executor databaseExecutor) {
        this.database = database;
        this.catalog = catalog;
        chunksByRange = Caffeine.newBuilder()
                .executor(databaseExecutor)
                .maximumWeight(CACHE_BYTES)
                .weigher((Range _, List<byte[]> chunks) -> ENTRY_OVERHEAD_BYTES
                        + chunks.stream().mapToInt(chunk -> chunk.length).sum())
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
        boolean isCopy = !request.isIncremental() || fromVersion > request.fromVersion();
        Range range = new Range(
                copy.getIncarnation(),
                projection,
                isCopy,
                fromVersion,
                copy.getLastChangeVersion(projection, toVersion));
        List<byte[]> chunks = chunksByRange
                .get(range, _ -> {
                    HistoryTable table = copy.getTable(projection.table());
                    String changesSql = table.getChangesSql(readVersion, toVersion);
                    return HistoryTable.exportNetChanges(
                            database,
                            isCopy
                                    ? HistoryTable.getCopySql(
                                            table.getSnapshotSql(readVersion), fromVersion, changesSql)
                                    : changesSql,
                            projection.getColumnSchemas(catalog),
                            Compression.COMPACT);
                })
                .join();
        return new ProjectionChanges(isCopy ? fromVersion : 0, toVersion, chunks);
    }
}
