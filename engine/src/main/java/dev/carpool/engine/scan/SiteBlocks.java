package dev.carpool.engine.scan;

import dev.carpool.core.Checksums;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.DatePatch;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blocks of one site that have the dates of a read. */
public final class SiteBlocks {

    final int siteId;
    final IntRanges dates;
    final List<CachedBlock> bases = new ArrayList<>();
    final List<CachedBlock> changes;

    private final ComputeCaches caches;
    private final SiteRows rows;
    private final Map<Object, Segment> segmentsByBlockId = new HashMap<>();

    /** It names the changes by their digest, so it stays the same while only other dates change. */
    private record PatchId(int siteId, List<Object> baseIds, String changesDigest) {}

    private record DigestsKey(long segmentId) {}

    /** The digest of the rows of each date. */
    private record Digests(List<String> values) implements Sized {
        @Override
        public long getByteCount() {
            return 96L * values.size();
        }
    }

    SiteBlocks(ComputeCaches caches, int siteId, SiteRows rows, boolean isDated) {
        this.caches = caches;
        this.siteId = siteId;
        this.rows = rows;
        dates = (isDated || rows.dates().isEmpty()) ? rows.dates() : IntRanges.ALL;
        for (Segment segment : rows.segments()) {
            if (!segment.getSpan().intersects(dates)) {
                continue;
            }
            for (CachedBlock block : CachedBlock.listBlocks(caches, siteId, segment, dates, false)) {
                bases.add(block);
                segmentsByBlockId.put(block.id, segment);
            }
        }
        changes = rows.changes() == null
                ? List.of()
                : CachedBlock.listBlocks(caches, siteId, rows.changes(), dates, true);
    }

    public IntRanges getDates() {
        return dates;
    }

    public int getSiteId() {
        return siteId;
    }

    public List<CachedBlock> getBases() {
        return bases;
    }

    public List<CachedBlock> getChanges() {
        return changes;
    }

    Stream<Segment> streamSegments() {
        return Stream.concat(segmentsByBlockId.values().stream(), Stream.ofNullable(rows.changes()));
    }

    public long countRows() {
        long rowCount = 0;
        for (CachedBlock block : bases) {
            rowCount += block.getDateRuns().countRows(dates);
        }
        return rowCount;
    }

    /** Returns the rows before the changes. */
    List<Split> getBaseSplits() {
        return getBaseSplits(IntRanges.EMPTY);
    }

    /**
     * Returns the rows after the changes. The rows that a block has on a date with changes become a block of their own.
     *
     * @param aggregateRowMerge adds up aggregate rows with equal keys; null if the blocks have the rows of a table
     */
    List<Split> getPatchedSplits(ColumnAggregator aggregator, @Nullable Supplier<AggregationPlan> aggregateRowMerge) {
        Segment changeSegment = rows.changes();
        if (changeSegment == null || changes.isEmpty()) {
            return getBaseSplits();
        }
        if (changeSegment.getBlockCount() > 1) {
            throw new UnsupportedAggregationException("Too many changes: rowCount=" + changeSegment.getRowCount());
        }
        Digests digests = ComputeCaches.getOrCompute(
                caches.temporary,
                new DigestsKey(changeSegment.getId()),
                Digests.class,
                () -> DecodingLimiter.PROCESS.call(
                        changeSegment.getDecodedBytes(), () -> computeDigests(changeSegment)));
        DateRuns runs = changeSegment.getDateRuns(0);
        List<Split> splits = new ArrayList<>();
        IntRanges patchedDates = IntRanges.EMPTY;
        for (int run = 0; run < runs.getRunCount(); run++) {
            if (runs.isSelected(run, dates)) {
                IntRanges date = runs.getSpan(run);
                List<CachedBlock> dateBases = findBases(runs.getDate(run));
                PatchId id = new PatchId(
                        siteId,
                        dateBases.stream().map(base -> base.id).toList(),
                        digests.values().get(run));
                if (aggregateRowMerge == null) {
                    patchRows(id, dateBases, changeSegment, run, aggregator)
                            .forEach(block -> splits.add(Split.of(block, date, IntRanges.EMPTY)));
                } else {
                    splits.add(new Split(id, () -> patchAggregateRows(id, dateBases, date, aggregateRowMerge), date));
                }
                patchedDates = patchedDates.union(date);
            }
        }
        splits.removeIf(split -> split.dates().isEmpty());
        splits.addAll(getBaseSplits(patchedDates));
        return splits;
    }

    private List<Split> getBaseSplits(IntRanges patchedDates) {
        return bases.stream()
                .map(block -> Split.of(block, dates, patchedDates))
                .filter(split -> !split.dates().isEmpty())
                .toList();
    }

    private List<CachedBlock> findBases(int date) {
        if (DateRanges.isAmbiguous(date)) {
            throw new UnsupportedAggregationException("Several date keys have date=" + date);
        }
        return bases.stream()
                .filter(base -> base.getDateRuns().findRun(date) >= 0)
                .toList();
    }

    /** Returns blocks with the rows of one date, among them the bases that have not changed on it. */
    private List<CachedBlock> patchRows(
            PatchId id,
            List<CachedBlock> dateBases,
            Segment changeSegment,
            int changeRun,
            ColumnAggregator aggregator) {
        CachedBlock dateChanges = CachedBlock.gatherRows(
                id.changesDigest(), changes, RowRanges.selectRun(changeSegment.getDateRuns(0), changeRun));
        DatePatch.Result patched = ComputeCaches.getOrCompute(caches.smallResults, id, DatePatch.Result.class, () -> {
            Segment base = dateBases.isEmpty()
                    ? changeSegment
                    : Objects.requireNonNull(segmentsByBlockId.get(dateBases.getFirst().id));
            // The cluster column and the identifiers tell rows apart soonest.
            List<Column> columns = base.getColumns().stream()
                    .filter(column -> changeSegment.getColumns().stream()
                                    .anyMatch(other -> other.name().equals(column.name()))
                            && !column.name().equals(base.getDateName()))
                    .sorted(Comparator.comparing(
                                    (Column column) -> !column.name().equals(base.getClusterName()))
                            .thenComparing(column -> !column.type().isInteger()))
                    .toList();
            boolean isClustered = !columns.isEmpty()
                    && columns.getFirst().name().equals(base.getClusterName())
                    && columns.getFirst().type().isInteger();
            BlockLayout layout = aggregator.createLayout(columns, null, column -> column);
            return DatePatch.apply(
                    dateBases,
                    dateChanges,
                    Segment.WEIGHT.name(),
                    columns.stream().map(layout::getIdentityForm).toList(),
                    isClustered ? base.getClusterName() : null);
        });
        List<CachedBlock> sources =
                Stream.concat(dateBases.stream(), Stream.of(dateChanges)).toList();
        return IntStream.range(0, patched.blocks().size())
                .mapToObj(index -> patched.blocks()
                        .get(index)
                        .map(rows -> CachedBlock.gatherRows(List.of(id, index), sources, rows))
                        .orElseGet(() -> dateBases.get(index)))
                .toList();
    }

    private ColumnBlock patchAggregateRows(
            PatchId id, List<CachedBlock> dateBases, IntRanges date, Supplier<AggregationPlan> aggregateRowMerge) {
        return ComputeCaches.getOrCompute(caches.temporary, id, ColumnBlock.class, () -> {
            Aggregation aggregation = aggregateRowMerge.get().start();
            dateBases.forEach(base -> aggregation.add(base, date));
            aggregation.add(changes.getFirst(), date);
            return aggregation.finishBlock(1);
        });
    }

    private static Digests computeDigests(Segment changeSegment) {
        List<String> names =
                changeSegment.getColumns().stream().map(Column::name).toList();
        byte[] header = changeSegment.getColumns().toString().getBytes(StandardCharsets.UTF_8);
        ColumnBatch changedRows = changeSegment.readBlock(0, names);
        DateRuns runs = changeSegment.getDateRuns(0);
        MessageDigest digest = Checksums.createSha256();
        return new Digests(IntStream.range(0, runs.getRunCount())
                .mapToObj(run -> {
                    digest.update(header);
                    int[] dateRows = IntStream.range(runs.getStart(run), runs.getStart(run + 1))
                            .toArray();
                    return Base64.getEncoder()
                            .encodeToString(digest.digest(
                                    ChunkCodec.encode(changedRows.selectRows(dateRows), Compression.FAST)));
                })
                .toList());
    }
}
