package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the updates of aggregates: transfers from sites, and replays of their change logs. */
final class UpdateRunner {

    private final StoreContext store;
    private final LogReplay logReplay;

    UpdateRunner(StoreContext store) {
        this.store = store;
        this.logReplay = new LogReplay(store);
    }

    /** Starts updates that share a context, and returns at once. */
    void start(StoredAggregate aggregate, List<Update> updates) {
        List<Update> replays = new ArrayList<>();
        for (Update update : updates) {
            Metrics.counter(
                            "carpool.store.updates",
                            "route",
                            update.route.getClass().getSimpleName())
                    .increment();
            if (update.route.isRemote()) {
                execute(aggregate, List.of(update), () -> transfer(aggregate, update));
            } else {
                replays.add(update);
            }
        }
        if (!replays.isEmpty()) {
            execute(aggregate, replays, () -> replay(aggregate, replays));
        }
    }

    private void execute(StoredAggregate aggregate, List<Update> updates, Runnable work) {
        store.executor.execute(() -> {
            try {
                work.run();
                updates.forEach(update -> update.done.complete(true));
            } catch (RuntimeException | Error e) {
                updates.forEach(aggregate::abort);
                updates.forEach(update -> update.done.completeExceptionally(e));
            }
        });
    }

    private void transfer(StoredAggregate aggregate, Update update) {
        if (update.route instanceof Route.Diff diff) {
            try {
                Transfer transfer = fetch(
                        aggregate, update, diff.changedDates(), diff.source().version());
                if (transfer.incarnation() == update.incarnation) {
                    publish(aggregate, update, diff.source().segments(), diff.changedDates(), transfer);
                    return;
                }
            } catch (CarpoolException e) {
                if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
            }
        }
        IntRanges dates = update.partition.dates;
        publish(aggregate, update, List.of(), dates, fetch(aggregate, update, dates, 0));
    }

    private Transfer fetch(StoredAggregate aggregate, Update update, IntRanges dates, long fromVersion) {
        ReadContext context = update.context;
        Transfer transfer = update.awaitRequest(store.gateway.fetch(
                update.partition.siteId, aggregate.definition, dates, fromVersion, context.version, context.queryIds));
        context.transferredBytes.addAndGet(ChunkCodec.getByteCount(transfer.chunks()));
        return transfer;
    }

    private void publish(
            StoredAggregate aggregate, Update update, List<Segment> source, IntRanges dates, Transfer transfer) {
        transfer.chunks().forEach(ChunkCodec::verifyChecksum);
        Segment segment = Segment.create(
                store.sequence.incrementAndGet(),
                update.partition.siteId,
                dates,
                source.isEmpty(),
                ChunkCodec.getRowCount(transfer.chunks()));
        if (segment.rowCount() > 0) {
            aggregate.table.addTransfer(segment, transfer.chunks());
        }
        if (segment.isBase()) {
            update.partition.transferBytes = ChunkCodec.getByteCount(transfer.chunks());
            if (store.settings.isRetaining()) {
                store.recentTransfers.addChunks(segment, transfer.chunks());
            }
        }
        aggregate.publish(update, transfer.incarnation(), append(source, segment));
    }

    private void replay(StoredAggregate aggregate, List<Update> updates) {
        List<List<ColumnBatch>> patches =
                store.workers.call(0, () -> logReplay.computePatches(aggregate, updates.getFirst().context, updates));
        for (int index = 0; index < updates.size(); index++) {
            Update update = updates.get(index);
            Route.Replay route = (Route.Replay) update.route;
            Segment patch = aggregate.table.addBatches(
                    Segment.create(
                            store.sequence.incrementAndGet(), update.partition.siteId, route.changedDates(), false, 0),
                    patches.get(index));
            aggregate.publish(update, update.incarnation, append(route.source().segments(), patch));
        }
    }

    /** An empty patch is left out, so that cached results stay valid. */
    private static List<Segment> append(List<Segment> source, Segment segment) {
        return segment.isBase() || segment.rowCount() > 0
                ? Stream.concat(source.stream(), Stream.of(segment)).toList()
                : source;
    }
}
