package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.hub.memory.HeapShare;
import dev.carpool.hub.store.ChangeHistory.LogPart;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Turns the sites' change logs into patches of additive aggregates. Each part of a log is decoded once for all. */
final class LogReplay {
    private static final Column WEIGHT = new Column("$weight", SqlType.BIGINT);
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    /** A layout keeps its dictionaries alive, so it is replaced now and then. */
    private static final Duration LAYOUT_LIFETIME = Duration.ofMinutes(10);

    private final StoreContext store;
    private final Cache<LayoutKey, BlockLayout> layouts = Caffeine.newBuilder()
            .maximumSize(1024)
            .expireAfterWrite(LAYOUT_LIFETIME)
            .executor(Runnable::run)
            .build();
    private final Cache<PartKey, DecodedPart> decodedParts;

    private record LayoutKey(String table, List<String> columns) {}

    /** The chunks of a part compare by identity. */
    private record PartKey(int siteId, String table, LogPart part) {}

    private record DecodedPart(BlockLayout layout, List<ColumnBlock> blocks, long firstVersion, long lastVersion) {}

    LogReplay(StoreContext store) {
        this.store = store;
        this.decodedParts = Caffeine.newBuilder()
                .maximumWeight(store.settings.getCacheBytes(HeapShare.CHANGE_LOG_CACHE))
                .<PartKey, DecodedPart>weigher((_, part) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        ENTRY_OVERHEAD_BYTES
                                + part.blocks().stream()
                                        .mapToLong(ColumnBlock::getByteCount)
                                        .sum()))
                .expireAfterAccess(store.settings.subscriptionTimeout())
                .executor(Runnable::run)
                .build();
    }

    /** Returns the signed cells that lead along each update's route to the context's version. */
    List<List<ColumnBatch>> computePatches(StoredAggregate aggregate, ReadContext context, List<Update> updates) {
        String table = Objects.requireNonNull(aggregate.inputs.table());
        Rollup rollup = Rollup.fromRows(aggregate.definition, WEIGHT);
        Map<BlockLayout, PreparedRollup> rollups = new HashMap<>();
        List<List<ColumnBatch>> patches = new ArrayList<>();
        for (Update update : updates) {
            Route.Replay route = (Route.Replay) update.route;
            Map<BlockLayout, List<BlockRange>> ranges = new HashMap<>();
            for (LogPart part : route.log()) {
                DecodedPart decoded = getSignedRows(
                        new PartKey(update.partition.siteId, table, part),
                        route.source().version(),
                        context.version);
                for (ColumnBlock block : decoded.blocks()) {
                    ranges.computeIfAbsent(decoded.layout(), _ -> new ArrayList<>())
                            .add(new BlockRange(block, route.changedDates()));
                }
            }
            List<ColumnBatch> cells = new ArrayList<>();
            ranges.forEach((layout, input) -> cells.addAll(
                    rollups.computeIfAbsent(layout, _ -> new PreparedRollup(store, rollup, layout, context.references))
                            .compute(input)));
            patches.add(cells);
        }
        return patches;
    }

    private DecodedPart getSignedRows(PartKey key, long fromVersion, long toVersion) {
        DecodedPart whole = decodedParts.get(key, _ -> decodePart(key, Long.MIN_VALUE, Long.MAX_VALUE));
        return whole.firstVersion() > fromVersion && whole.lastVersion() <= toVersion
                ? whole
                : decodePart(key, fromVersion, toVersion);
    }

    /** The rows outside the versions get the weight 0, and the others are negated if toVersion is the older one. */
    private DecodedPart decodePart(PartKey key, long fromVersion, long toVersion) {
        BlockLayout layout = layouts.get(new LayoutKey(key.table(), key.part().columns()), this::createLayout);
        long low = Math.min(fromVersion, toVersion);
        long high = Math.max(fromVersion, toVersion);
        long sign = Long.compare(toVersion, fromVersion);
        LongSummaryStatistics allVersions = new LongSummaryStatistics();
        List<ColumnBlock> blocks = new ArrayList<>();
        for (ColumnBatch batch : ChunkCodec.decodeAll(key.part().chunks())) {
            List<ColumnVector> columns = new ArrayList<>(batch.columns());
            ColumnVector.Longs versions = (ColumnVector.Longs) columns.removeFirst();
            ColumnVector.Longs weights = (ColumnVector.Longs) columns.getFirst();
            IntStream.range(0, batch.rowCount()).mapToLong(versions::get).forEach(allVersions);
            columns.set(
                    0,
                    ColumnVector.Longs.of(IntStream.range(0, batch.rowCount())
                            .mapToLong(row ->
                                    versions.get(row) > low && versions.get(row) <= high ? sign * weights.get(row) : 0)
                            .toArray()));
            blocks.add(layout.createBlock(key.siteId(), new ColumnBatch(batch.rowCount(), columns)));
        }
        return new DecodedPart(layout, blocks, allVersions.getMin(), allVersions.getMax());
    }

    private BlockLayout createLayout(LayoutKey key) {
        TableSchema schema = store.catalog.getTable(key.table());
        List<Column> columns = new ArrayList<>(List.of(WEIGHT));
        key.columns()
                .forEach(name ->
                        columns.add(new Column(name, schema.getColumn(name).type())));
        return store.layouts.createRowLayout(
                columns, schema.findDateColumn().map(ColumnSchema::name).orElse(null));
    }
}
