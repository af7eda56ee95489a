package dev.carpool.engine.selection;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.engine.aggregate.AggregateFormat;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.aggregate.Revision;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.compute.TaskSizes;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.scan.PartialAggregateRows;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.scan.SiteBlocks;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes further dates of an aggregate, one partition in each task, from its smallest ancestors or from the rows. */
public record AggregateBuilder(WorkerPool workers, TaskSizes sizes, SelectionLimits limits, long maxAggregationBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(AggregateBuilder.class);

    /** A smaller partition is kept, however few rows of the table it stands for. */
    private static final int MIN_OVERSIZED_ROWS = 10_000;

    /** Creates an aggregate without rows. */
    MaterializedAggregate createAggregate(ScanSource.StoredRows table, ShardRows shard, Demand.Candidate candidate) {
        Shape shape = candidate.shape();
        List<Expression> dateKeys = Stream.<Expression>ofNullable(table.date()).toList();
        List<Expression> keys = new ArrayList<>(shape.dimensions());
        keys.addAll(dateKeys);
        if (candidate.hasSiteKey()) {
            keys.add(AggregateRows.SITE);
        }
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table(table.table()),
                List.of(),
                keys,
                List.copyOf(shape.measures()),
                shape.countsDistinct() ? dateKeys : List.of());
        double rowsPerDate = candidate.rowsPerSourceRow()
                * (double) shard.getDates().stream()
                        .mapToLong(shard::countRows)
                        .max()
                        .orElse(0);
        int partitionLength = Periods.listMultiples(candidate.periodLength()).stream()
                .filter(length -> length * rowsPerDate <= (double) limits.partitionRows())
                .reduce(candidate.periodLength(), Math::max);
        return new MaterializedAggregate(
                new AggregateFormat(table, definition, candidate.periodLength()),
                shape,
                shard.getSiteIds(),
                partitionLength);
    }

    /**
     * Adds finitely many dates to an aggregate, the latest first, until a partition has too many rows. It blocks, and returns the dates that
     * it has tried or given up.
     *
     * @param getInputs returns the inputs at a version
     * @param ancestors other aggregates of the table
     * @param isStopped tells whether to leave out the unfinished partitions
     * @param isOversized is set if a partition has too many rows
     */
    IntRanges buildDates(
            MaterializedAggregate aggregate,
            IntRanges dates,
            long version,
            LongFunction<Inputs> getInputs,
            List<MaterializedAggregate> ancestors,
            int workerCount,
            BooleanSupplier isStopped,
            AtomicBoolean isOversized) {
        Inputs unfixed = getInputs.apply(version);
        ShardRows shard = unfixed.openSites(aggregate.getSiteIds());
        Inputs inputs = unfixed.fixSites(shard.getSites());
        AggregateFormat format = aggregate.getFormat();
        if (!aggregate.getShape().canLookUp(inputs.table().context())) {
            throw new UnsupportedAggregationException("The reference tables are not held at version=" + version);
        }
        IntRanges readable = shard.getReadableDates(format.getColumnNames());
        ReferenceVersions references = format.getReferenceVersions(inputs.getReferences());
        List<Revision.Piece> pieces = Collections.synchronizedList(new ArrayList<>());
        record Outcome(IntRanges triedDates, IntRanges builtDates) {}

        List<Outcome> outcomes = workers.callEach(
                Periods.listPeriods(dates, aggregate.getPartitionLength()).reversed(), workerCount, period -> {
                    if (isStopped.getAsBoolean()) {
                        return new Outcome(IntRanges.EMPTY, IntRanges.EMPTY);
                    }
                    IntRanges tried = period.intersect(dates);
                    if (isOversized.get()) {
                        return new Outcome(tried, IntRanges.EMPTY);
                    }
                    IntRanges partition = Periods.selectWhole(tried.intersect(readable), format.getPeriodLength());
                    try {
                        pieces.addAll(
                                buildPartition(aggregate, inputs, shard, ancestors, partition, isStopped, isOversized));
                        return new Outcome(tried, partition);
                    } catch (CancellationException e) {
                        return new Outcome(IntRanges.EMPTY, IntRanges.EMPTY);
                    } catch (UnsupportedAggregationException e) {
                        LOG.debug("A partition of an aggregate cannot be built: {}", e.getMessage());
                        return new Outcome(tried, IntRanges.EMPTY);
                    }
                });
        IntRanges built = outcomes.stream().map(Outcome::builtDates).reduce(IntRanges.EMPTY, IntRanges::union);
        if (!built.isEmpty()) {
            // The dates without rows include those to come, so that a range without an end needs no other source.
            IntRanges emptyDates =
                    (format.getPeriodLength() == Periods.DAY && inputs.table().date() != null)
                            ? readable.subtract(shard.getDates())
                            : IntRanges.EMPTY;
            Revision revision = new Revision(
                    version, shard.getVersions(), references, built.union(emptyDates), List.copyOf(pieces));
            double sizeRatio = (Revision.countRows(pieces) + 1.0)
                    / (double) (built.stream().mapToLong(shard::countRows).sum() + 1);
            var _ = workers.callEach(List.of(revision), 1, added -> {
                aggregate.addRevision(added, sizeRatio, getInputs);
                return true;
            });
        }
        return outcomes.stream().map(Outcome::triedDates).reduce(IntRanges.EMPTY, IntRanges::union);
    }

    private List<Revision.Piece> buildPartition(
            MaterializedAggregate aggregate,
            Inputs inputs,
            ShardRows shard,
            List<MaterializedAggregate> ancestors,
            IntRanges dates,
            BooleanSupplier isStopped,
            AtomicBoolean isOversized) {
        AggregateFormat format = aggregate.getFormat();
        // A partition of months is one month, so it has no week that spans two.
        ReadPlan plan = ReadPlan.create(
                inputs,
                ancestors,
                format.getPeriodDefinition(),
                aggregate.getShape(),
                (ancestorDates, length) -> length <= format.getPeriodLength()
                        ? Periods.selectWhole(ancestorDates, length)
                        : IntRanges.EMPTY,
                List.of(new ReadPlan.Region(aggregate.getSiteIds(), dates)));
        List<SiteBlocks> sites = plan.listRemainingBlocks(
                inputs.table(),
                siteId ->
                        shard.readRows(Objects.requireNonNull(inputs.snapshots().get(siteId)), IntRanges.ALL));
        List<Revision.Piece> pieces = new ArrayList<>();
        // A sample can underestimate the groups severalfold.
        long maxRowCount = MIN_OVERSIZED_ROWS
                + (long) (2
                        * CandidateSearch.MAX_ROWS_PER_SOURCE_ROW
                        * (double) dates.stream().mapToLong(shard::countRows).sum());
        long maxBytes = Math.min(sizes.maxFlushBytes(), maxAggregationBytes / 2);
        Runnable throwIfStopped = () -> {
            if (isStopped.getAsBoolean()) {
                throw new CancellationException("The build was stopped");
            }
        };
        PartialAggregateRows output = new PartialAggregateRows(
                maxBytes,
                aggregate.hasSiteKey() ? sizes.maxSharedBytes() : maxBytes,
                throwIfStopped,
                (rows, isSigned) -> {
                    pieces.add(new Revision.Piece(format.convertRows(rows), dates, isSigned));
                    if (Revision.countRows(pieces) > maxRowCount) {
                        isOversized.set(true);
                        throw new UnsupportedAggregationException("A partition exceeds maxRowCount=" + maxRowCount);
                    }
                });
        plan.createScans(inputs.table(), format.getPeriodDefinition(), sites, Long.MAX_VALUE)
                .forEach(scan -> scan.addRows(output));
        output.finish();
        long rowCount = Revision.countRows(pieces);
        long signedRowCount = Revision.countRows(
                pieces.stream().filter(Revision.Piece::isSigned).toList());
        if (pieces.size() == 1) {
            return List.of(new Revision.Piece(pieces.getFirst().rows(), dates, false));
        }
        // Maintenance merges the few signed rows of a large partition.
        return (pieces.isEmpty() || (rowCount > limits.partitionRows() / 8 && signedRowCount < rowCount / 16))
                ? pieces
                : List.of(new Revision.Piece(format.mergePieces(pieces), dates, false));
    }
}
