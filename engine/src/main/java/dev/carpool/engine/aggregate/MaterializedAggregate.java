package dev.carpool.engine.aggregate;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.engine.compute.AggregateDescription;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.selection.MaterializedAggregates;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The aggregate rows of a definition over some sites of one table, at the latest version and at a few earlier ones. It can
 * be computed again from the rows, so dropping it never changes an answer. It is thread-safe.
 */
public final class MaterializedAggregate implements Sized {
    private static final Logger LOG = LoggerFactory.getLogger(MaterializedAggregate.class);
    private static final int MAX_REVISION_COUNT = 3;

    /** A restarted hub reads each scanned column from its disk and decodes it. */
    private static final int COLD_SCAN_COST_FACTOR = 32;

    final AggregateFormat format;
    final Shape shape;
    final IntRanges siteIds;
    final boolean hasSiteKey;

    /** The length of the periods that are built and compacted together. */
    final int partitionLength;

    /** The scan costs that reads have avoided. */
    final DecayingSum savedRows = new DecayingSum();

    private final Lock lock = new ReentrantLock();

    /** The latest revision, then the others from the most recently created. It is replaced under the lock. */
    private volatile List<Revision> revisions = List.of();

    /** What reads have cost since the last move, because each was too cheap to pay for one. */
    private final AtomicLong forgoneRows = new AtomicLong();

    /** Whether the latest revision was loaded after a restart, and maintenance is about to move it. */
    private volatile boolean awaitsFirstMove;

    private volatile long byteCount;
    private volatile double rowsPerSourceRow;

    /** The time of the last read. An aggregate is not maintained before its first. */
    private volatile long readNanos = System.nanoTime() - MaterializedAggregates.MAINTENANCE_TIMEOUT.toNanos();

    public MaterializedAggregate(AggregateFormat format, Shape shape, IntRanges siteIds, int partitionLength) {
        this.format = format;
        this.shape = shape;
        this.siteIds = siteIds;
        this.partitionLength = partitionLength;
        hasSiteKey = format.definition.keys().contains(AggregateRows.SITE);
    }

    public Shape getShape() {
        return shape;
    }

    public AggregateFormat getFormat() {
        return format;
    }

    public boolean hasSiteKey() {
        return hasSiteKey;
    }

    public int getPartitionLength() {
        return partitionLength;
    }

    public DecayingSum getSavedRows() {
        return savedRows;
    }

    public IntRanges getSiteIds() {
        return siteIds;
    }

    /** Returns the dates of the latest revision. */
    public IntRanges getDates() {
        List<Revision> current = revisions;
        return current.isEmpty() ? IntRanges.EMPTY : current.getFirst().dates();
    }

    public @Nullable Revision findLatestRevision() {
        List<Revision> current = revisions;
        return current.isEmpty() ? null : current.getFirst();
    }

    public String getTable() {
        return ((Source.Table) format.definition.source()).name();
    }

    public double getRowsPerSourceRow() {
        return rowsPerSourceRow;
    }

    /** Estimates the rows of the table that the latest revision stands for on some dates. */
    long estimateSourceRows(IntRanges dates) {
        List<Revision> current = revisions;
        return current.isEmpty()
                ? 0
                : (long) ((double) Revision.countRows(
                                Revision.selectDates(current.getFirst().pieces(), dates))
                        / rowsPerSourceRow);
    }

    public Duration getIdleTime() {
        return Duration.ofNanos(System.nanoTime() - readNanos);
    }

    public void recordRead(double savedRowCount) {
        readNanos = System.nanoTime();
        savedRows.add(savedRowCount);
    }

    /** Counts another replica's use. Its savings count half, so that a hub's own aggregates are kept first. */
    public void recordRemoteUse(AggregateDescription description) {
        long remoteNanos =
                System.nanoTime() - Duration.ofMillis(description.idleMillis()).toNanos();
        readNanos = remoteNanos - readNanos > 0 ? remoteNanos : readNanos;
        savedRows.raiseTo(description.savedRows() / 2);
    }

    public AggregateDescription describe() {
        return new AggregateDescription(
                format.definition,
                format.periodLength,
                siteIds,
                getDates(),
                rowsPerSourceRow,
                savedRows.get(),
                getIdleTime().toMillis());
    }

    /**
     * Returns a revision that is exact for the sites that the inputs fix. It returns null if the changes do not lead to
     * one, or if applying them or waiting for another thread would cost more than scanning some rows, together with
     * those of the earlier reads that it has refused.
     */
    public @Nullable Revision findRevision(Inputs inputs, LongSupplier getMaxCost) {
        if (!format.canLookUp(inputs.getReferences())) {
            return null;
        }
        Revision held = findHeldRevision(inputs);
        if (held != null) {
            return held;
        }
        long maxCost = getMaxCost.getAsLong() * (awaitsFirstMove ? COLD_SCAN_COST_FACTOR : 1);
        if (!tryLock(Maintenance.getMaxWaitNanos(maxCost))) {
            return null;
        }
        try {
            held = findHeldRevision(inputs);
            return held != null ? held : moveNearestRevision(inputs, maxCost + forgoneRows.getAndAdd(maxCost));
        } finally {
            lock.unlock();
        }
    }

    /** Returns the revision at the state of all sites, or null. An aggregate that cannot move forward loses its rows. */
    public @Nullable Revision moveTo(Inputs inputs) {
        lock.lock();
        try {
            return moveNearestRevision(inputs, Long.MAX_VALUE);
        } finally {
            lock.unlock();
        }
    }

    private @Nullable Revision findHeldRevision(Inputs inputs) {
        ReferenceVersions references = format.getReferenceVersions(inputs.getReferences());
        for (Revision revision : revisions) {
            if (revision.version() == inputs.version()
                    && revision.references().equals(references)
                    && revision.hasSites(inputs.snapshots())) {
                return revision;
            }
        }
        return null;
    }

    private @Nullable Revision moveNearestRevision(Inputs inputs, long maxCost) {
        List<Revision> current = revisions;
        if (current.isEmpty() || !format.canLookUp(inputs.getReferences())) {
            return null;
        }
        Revision latest = current.getFirst();
        Revision nearest = Collections.min(
                current, Comparator.comparingLong(revision -> Math.abs(revision.version() - inputs.version())));
        boolean isLatest = inputs.version() >= latest.version();
        try {
            Revision moved = new Maintenance(
                            inputs, format, inputs.refreshLogs().openSites(siteIds), partitionLength)
                    .findMovedRevision(nearest, maxCost);
            if (moved == null) {
                // The next version's maintenance moves the aggregate.
                readNanos = System.nanoTime();
                return null;
            }
            forgoneRows.set(0);
            awaitsFirstMove = awaitsFirstMove && !isLatest;
            setRevisions(Stream.concat(
                            isLatest ? Stream.of(moved) : Stream.of(latest, moved),
                            current.stream()
                                    .filter(other -> other.version() != moved.version()
                                            && (isLatest || other.version() != latest.version())))
                    .limit(MAX_REVISION_COUNT)
                    .toList());
            return moved;
        } catch (UnsupportedAggregationException | CarpoolException e) {
            // The error may come from a site or a column that the reader does not need.
            if (e instanceof CarpoolException error && error.getCode() == ErrorCode.QUERY_CANCELED) {
                throw e;
            }
            LOG.debug("An aggregate cannot move to version={}: {}", inputs.version(), e.getMessage());
            if (isLatest) {
                setRevisions(List.of());
            }
            return null;
        }
    }

    /**
     * Adds the rows of further dates, which may be of an earlier state than the latest revision.
     *
     * @param getInputs returns the inputs at a version
     * @throws UnsupportedAggregationException if the rows cannot be moved to that state
     */
    public void addRevision(Revision built, double sizeRatio, LongFunction<Inputs> getInputs) {
        lock.lock();
        try {
            mergeRevision(built, sizeRatio, getInputs);
        } finally {
            lock.unlock();
        }
    }

    /** Sets the rows of an aggregate that no other thread can change yet. */
    public void setFirstRevision(Revision revision, double sizeRatio) {
        rowsPerSourceRow = sizeRatio;
        setRevisions(List.of(revision));
    }

    /** Like {@link #setFirstRevision}, for an aggregate that was saved before a restart. */
    public void setLoadedRevision(Revision revision, AggregateDescription description) {
        setFirstRevision(revision, description.rowsPerSourceRow());
        recordRemoteUse(description);
        awaitsFirstMove = getIdleTime().compareTo(MaterializedAggregates.MAINTENANCE_TIMEOUT) < 0;
    }

    private void mergeRevision(Revision built, double sizeRatio, LongFunction<Inputs> getInputs) {
        if (revisions.isEmpty()) {
            setFirstRevision(built, sizeRatio);
            return;
        }
        // The parts count by their size, since a date with few rows has a far greater ratio.
        double heldRowCount = Revision.countRows(revisions.getFirst().pieces()) + 1.0;
        double addedRowCount = Revision.countRows(built.pieces()) + 1.0;
        rowsPerSourceRow =
                (heldRowCount + addedRowCount) / (heldRowCount / rowsPerSourceRow + addedRowCount / sizeRatio);
        Inputs inputs =
                getInputs.apply(Math.max(built.version(), revisions.getFirst().version()));
        if (!format.canLookUp(inputs.getReferences())) {
            throw new UnsupportedAggregationException(
                    "The reference tables are not held at version=" + inputs.version());
        }
        ShardRows target = inputs.openSites(siteIds);
        Revision added = moveRevision(built, inputs, target);
        Revision held = moveRevision(revisions.getFirst(), inputs, target);
        Revision merged = added.withPieces(
                held.dates().union(added.dates()),
                Stream.concat(
                                added.pieces().stream(),
                                Revision.selectDates(held.pieces(), held.dates().subtract(added.dates())).stream())
                        .toList());
        // Queries may still be reading the earlier versions.
        setRevisions(Stream.concat(
                        Stream.of(merged), revisions.stream().filter(other -> other.version() < merged.version()))
                .limit(MAX_REVISION_COUNT)
                .toList());
    }

    @Override
    public long getByteCount() {
        return format.byteCount + byteCount;
    }

    /** Earlier revisions share most pieces with the latest, and are replaced within a few versions, so they are not counted. */
    private void setRevisions(List<Revision> newRevisions) {
        revisions = newRevisions;
        byteCount = newRevisions.isEmpty()
                ? 0
                : newRevisions.getFirst().pieces().stream()
                        .mapToLong(piece -> piece.rows().getByteCount())
                        .sum();
    }

    private Revision moveRevision(Revision revision, Inputs inputs, ShardRows target) {
        return Objects.requireNonNull(
                new Maintenance(inputs, format, target, partitionLength).findMovedRevision(revision, Long.MAX_VALUE));
    }

    private boolean tryLock(long timeoutNanos) {
        try {
            return lock.tryLock(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
