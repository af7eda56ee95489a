package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ChangeReport.TableReport;
import dev.carpool.transport.protocol.SiteRequest.CopyReferenceTables;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes site 0's tables one chunk at a time. One thread at a time calls it. */
final class ReferenceCopyEncoder {
    /** Reaching the limit can take minutes, so its error is repeated for this long unless the tables are replaced. */
    private static final Duration REFUSAL_EXPIRY = Duration.ofMinutes(10);

    private final Database database;
    private final Catalog catalog;
    private @Nullable Refusal lastRefusal;

    private record Refusal(List<Long> request, long atNanos, String message) {}

    ReferenceCopyEncoder(Database database, Catalog catalog) {
        this.database = database;
        this.catalog = catalog;
    }

    /** Passes on the parts of a report that have the reference tables of {@code stored}. */
    void writeTables(
            Catalog stored, StoreReader reader, long baseVersion, CopyReferenceTables copy, Consumer<byte[]> output) {
        List<Long> request = List.of(reader.getIncarnation(), reader.getCatalogVersion(), copy.maxBytes());
        if (lastRefusal != null
                && lastRefusal.request().equals(request)
                && System.nanoTime() - lastRefusal.atNanos() < REFUSAL_EXPIRY.toNanos()) {
            throw new CarpoolException(ErrorCode.PROGRAM_LIMIT_EXCEEDED, lastRefusal.message());
        }
        Map<String, Long> bytesByTable = new HashMap<>();
        for (TableSchema table : stored.tables()) {
            if (table.isReference()) {
                String signedSql = HistoryTable.getCopySql(
                        reader.getSnapshotSql(table.name(), baseVersion),
                        baseVersion,
                        reader.getChangesSql(table.name(), baseVersion, copy.toVersion()));
                HistoryTable.exportNetChanges(database, signedSql, table.columns(), Compression.COMPACT, chunk -> {
                    bytesByTable.merge(table.declaredName(), (long) chunk.length, Long::sum);
                    if (bytesByTable.values().stream().reduce(0L, Long::sum) > copy.maxBytes()) {
                        lastRefusal =
                                new Refusal(request, System.nanoTime(), describeExcess(bytesByTable, copy.maxBytes()));
                        throw new CarpoolException(ErrorCode.PROGRAM_LIMIT_EXCEEDED, lastRefusal.message());
                    }
                    output.accept(new TableReport(table.name(), IntRanges.ALL, List.of(chunk)).encodePart(catalog));
                });
            }
        }
    }

    private static String describeExcess(Map<String, Long> bytesByTable, long maxBytes) {
        return "The compressed reference tables exceed %d MiB, an eighth of a hub's heap, mostly because of table \"%s\". Give the hubs a larger heap"
                .formatted(
                        maxBytes >> 20,
                        Collections.max(bytesByTable.entrySet(), Map.Entry.comparingByValue())
                                .getKey());
    }
}
