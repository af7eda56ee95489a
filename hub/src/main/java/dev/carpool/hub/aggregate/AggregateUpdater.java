package dev.carpool.hub.aggregate;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.aggregate.AggregateRevision.Description;
import dev.carpool.hub.aggregate.AggregateRevision.ReferenceVersion;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.hub.link.TransferDeclinedException;
import dev.carpool.hub.store.BlockingTasks;
import dev.carpool.hub.store.Materializer;
import dev.carpool.hub.store.ReadContext;
import dev.carpool.hub.store.SiteState;
import dev.carpool.hub.store.SiteStore;
import dev.carpool.hub.store.TransferDecoding;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the updates of one cover at one version: transfers from sites, and replays of their change logs. */
final class AggregateUpdater {
    /** Signed aggregate rows stay apart from their base, whose decoded columns are cached, until they reach this share of it. */
    private static final int BASE_AGGREGATE_ROWS_PER_CHANGE = 4;

    private static final int MIN_MERGED_CHANGES = 256;

    /** A diff is applied only if its merge has at most this fraction of the memory pool in decoded rows. */
    private static final int MERGE_POOL_DIVISOR = 8;

    final DefinitionInputs inputs;
    final ReferenceVersion referenceVersion;

    private final Catalog catalog;
    private final SiteGateway gateway;
    private final WorkerPool workers;
    private final FragmentEvaluator evaluator;
    private final AggregateDefinition definition;
    private final ReadContext context;
    private final @Nullable ReferenceSnapshot references;

    /** {@code references} is null only if the definition reads no reference table. */
    AggregateUpdater(
            Catalog catalog,
            SiteGateway gateway,
            WorkerPool workers,
            FragmentEvaluator evaluator,
            AggregateDefinition definition,
            DefinitionInputs inputs,
            ReadContext context,
            @Nullable ReferenceSnapshot references) {
        this.catalog = catalog;
        this.gateway = gateway;
        this.workers = workers;
        this.evaluator = evaluator;
        this.definition = definition;
        this.inputs = inputs;
        this.context = context;
        this.references = references;
        this.referenceVersion = references == null
                ? ReferenceVersion.NONE
                : new ReferenceVersion(references.getIncarnation(), inputs.getLastChangeVersion(references));
    }

    /** Starts an update, and returns at once. A transfer is reported as the miss that createMiss describes. */
    void startUpdate(
            SiteStore site,
            SiteState state,
            SiteAggregates aggregates,
            AggregateUpdate update,
            Supplier<Materializer.Miss> createMiss) {
        Metrics.counter("carpool.store.updates", "route", update.strategy.getMetricLabel())
                .increment();
        var _ = BlockingTasks.startTask(() -> (update.strategy instanceof RefreshStrategy.Replay replay
                                ? replayLog(site.siteId, update, replay)
                                : Optional.<AggregateRevision>empty())
                        .or(() -> transferAggregateRows(site, state, update, createMiss.get())))
                .whenComplete((revision, error) -> {
                    aggregates.finishUpdate(definition, update, error == null ? revision.orElse(null) : null);
                    if (error == null) {
                        update.result.complete(revision);
                    } else {
                        if (EvaluationErrors.dependsOnInput(CarpoolException.from(error))) {
                            // Otherwise the planner would choose these aggregate rows again, and each update would
                            // fail.
                            aggregates.removeRevisions(update.strategy::startsFrom);
                        }
                        update.result.completeExceptionally(error);
                    }
                });
    }

    /** Returns the aggregate rows of some revisions with disjoint dates. */
    SiteRows combineRevisions(List<AggregateRevision> revisions, IntRanges dates) {
        List<Segment> changes = revisions.stream()
                .flatMap(revision -> Stream.ofNullable(revision.changes))
                .toList();
        return new SiteRows(
                revisions.stream().map(revision -> revision.base).toList(),
                changes.isEmpty()
                        ? null
                        : changes.size() == 1 ? changes.getFirst() : workers.call(0, () -> mergeAggregateRows(changes)),
                dates);
    }

    /** Returns nothing if the changes are too large to merge. */
    private Optional<AggregateRevision> replayLog(int siteId, AggregateUpdate update, RefreshStrategy.Replay strategy) {
        TableSchema table = catalog.getTable(Objects.requireNonNull(inputs.table()));
        AggregateRevision source = strategy.source();
        return limitRows(
                source,
                0,
                () -> workers.call(0, () -> {
                    Segment rows = strategy.table().getDifference(table, source.getVersion(), update.version);
                    return Optional.of(createSegment(evaluator.aggregateChanges(
                                    definition, siteId, rows, strategy.changedDates(), references)))
                            .filter(patch -> !exceedsMergeMemory(source, patch.getRowCount()))
                            .map(patch -> applyPatch(update, source, patch));
                }));
    }

    /** A merge holds all of its rows, while a whole transfer is decoded block by block. */
    private boolean exceedsMergeMemory(AggregateRevision source, long patchRowCount) {
        long changeCount = patchRowCount + (source.changes == null ? 0 : source.changes.getRowCount());
        long rowCount = changeCount + (keepsChangesApart(source, changeCount) ? 0 : source.base.getRowCount());
        return patchRowCount > 0
                && rowCount * countColumns() * Long.BYTES
                        > evaluator.getMemory().getCapacityBytes() / MERGE_POOL_DIVISOR;
    }

    private boolean keepsChangesApart(AggregateRevision source, long changeCount) {
        return definition.isAdditive()
                && changeCount <= MIN_MERGED_CHANGES + source.base.getRowCount() / BASE_AGGREGATE_ROWS_PER_CHANGE;
    }

    private int countColumns() {
        return 1 + definition.keys().size() + definition.measures().size();
    }

    /** Changes may be merged with all rows of their source, which is null for a whole transfer. */
    private <T> T limitRows(@Nullable AggregateRevision source, long rowCount, Supplier<T> work) {
        int columnCount = countColumns();
        return source == null
                ? TransferDecoding.decodeRows(evaluator.getMemory(), rowCount, columnCount, work)
                : TransferDecoding.mergeRows(
                        evaluator.getMemory(),
                        rowCount
                                + source.base.getRowCount()
                                + (source.changes == null ? 0 : source.changes.getRowCount()),
                        columnCount,
                        work);
    }

    private Optional<AggregateRevision> transferAggregateRows(
            SiteStore site, SiteState state, AggregateUpdate update, Materializer.Miss miss) {
        try {
            if (update.strategy instanceof RefreshStrategy.Diff diff) {
                try {
                    Optional<AggregateRevision> revision = fetchAggregateRows(site, state, update, diff, miss);
                    startLog(site);
                    return revision;
                } catch (CarpoolException e) {
                    if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                        throw e;
                    }
                }
            }
            return miss.materializeBeforeScan(update.readers.abandoned)
                    ? Optional.empty()
                    : fetchAggregateRows(site, state, update, null, miss);
        } catch (TransferDeclinedException e) {
            miss.materializeColumns(update.readers.abandoned);
            return Optional.empty();
        } catch (CancellationException e) {
            return Optional.empty();
        }
    }

    /** An aggregate that was read at two versions will probably be read again, and one log serves all of them. */
    private void startLog(SiteStore site) {
        long headVersion = site.getState().headVersion();
        if (inputs.table() != null && inputs.logColumns() != null && headVersion != 0) {
            site.extendLog(inputs.table(), inputs.logColumns(), headVersion, context.getQueryIds(site.siteId));
        }
    }

    private Optional<AggregateRevision> fetchAggregateRows(
            SiteStore site,
            SiteState state,
            AggregateUpdate update,
            RefreshStrategy.@Nullable Diff diff,
            Materializer.Miss miss) {
        Transfer transfer = update.readers.awaitRequest(gateway.fetch(
                site.siteId,
                definition,
                diff == null ? update.dates : diff.changedDates(),
                diff == null ? 0 : diff.source().getVersion(),
                update.version,
                context.getQueryIds(site.siteId),
                miss::shouldDownload));
        long byteCount = transfer.getByteCount();
        context.recordAggregateRows(site.siteId, byteCount, diff == null ? transfer.estimatePlainBytes() : -1);
        miss.recordTransfer(byteCount, diff != null);
        site.observeIncarnation(transfer.incarnation());
        if (transfer.incarnation() != state.incarnation()) {
            return Optional.empty();
        }
        // Many reads can wait for one transfer, so its decoding goes ahead of scans of the same size.
        long rowCount = ChunkCodec.getRowCount(transfer.chunks());
        if (diff != null && exceedsMergeMemory(diff.source(), rowCount)) {
            return fetchAggregateRows(site, state, update, null, miss);
        }
        try (MemoryPool.Reservation _ = TransferDecoding.accountPayload(evaluator.getMemory(), byteCount)) {
            return Optional.of(limitRows(
                    diff == null ? null : diff.source(),
                    rowCount,
                    () -> workers.call(rowCount / 16, () -> {
                        SegmentWriter writer = createWriter();
                        transfer.chunks().forEach(chunk -> writer.add(transfer.decodeChunk(chunk)));
                        return diff == null
                                ? new AggregateRevision(describeUpdate(update), writer.finish(), null)
                                : applyPatch(update, diff.source(), writer.finish());
                    })));
        }
    }

    private AggregateRevision applyPatch(AggregateUpdate update, AggregateRevision source, Segment patch) {
        Description description = describeUpdate(update);
        if (patch.getRowCount() == 0) {
            return new AggregateRevision(description, source.base, source.changes);
        }

        Segment changes = source.changes == null ? patch : mergeAggregateRows(List.of(source.changes, patch));
        return keepsChangesApart(source, changes.getRowCount())
                ? new AggregateRevision(description, source.base, changes)
                : new AggregateRevision(description, mergeAggregateRows(List.of(source.base, changes)), null);
    }

    private Description describeUpdate(AggregateUpdate update) {
        return new Description(definition, update.dates, update.servedDates, update.version, referenceVersion, null, 0);
    }

    private Segment mergeAggregateRows(List<Segment> segments) {
        return createSegment(evaluator.mergeAggregateRows(definition, segments));
    }

    private Segment createSegment(List<ColumnBatch> aggregateRows) {
        SegmentWriter writer = createWriter();
        aggregateRows.forEach(writer::add);
        return writer.finish();
    }

    private SegmentWriter createWriter() {
        Column dateKey = inputs.dateKey();
        return new SegmentWriter(AggregateRows.getColumns(definition), dateKey == null ? null : dateKey.name());
    }
}
