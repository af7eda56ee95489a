package dev.carpool.site.segment;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.segment.PatchedRows;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One of a site's tables as partitions and the log of later changes. It is immutable. */
public final class SegmentedTable {
    final TableIdentity identity;

    /** The log has every change up to this version. */
    final long headVersion;

    private final TableSchema schema;
    private final List<AggregateDefinition> baseAggregates;
    private final List<Partition> partitions;
    private final List<PeriodAggregates> periods;
    private final TableReplica replica;
    private final IntRanges dates;

    /** The number of aggregate rows of each base aggregate for each row. */
    private final double[] sizeRatios;

    /** Leaves out the periods that are damaged, or that lack one of their partitions. */
    SegmentedTable(
            TableIdentity identity,
            TableSchema schema,
            long headVersion,
            List<AggregateDefinition> baseAggregates,
            List<Partition> partitions,
            List<PeriodAggregates> periods,
            ChangeLog log) {
        this.identity = identity;
        this.schema = schema;
        this.headVersion = headVersion;
        this.baseAggregates = baseAggregates;
        this.partitions = partitions.stream()
                .sorted(Comparator.comparingInt(
                        partition -> partition.getDates().getStart(0)))
                .toList();
        Set<Long> partitionIds = partitions.stream().map(Partition::getId).collect(Collectors.toSet());
        this.periods = periods.stream()
                .filter(period -> partitionIds.containsAll(period.partitionIds())
                        && period.aggregates().values().stream().noneMatch(Segment::isCorrupt))
                .toList();
        replica = new TableReplica(partitions.stream().map(Partition::rows).toList(), log, headVersion);
        dates = replica.getDatesByColumns().values().stream().reduce(IntRanges.EMPTY, IntRanges::union);
        sizeRatios = new double[baseAggregates.size()];
        double rowCount = Math.max(
                1, partitions.stream().mapToLong(Partition::getRowCount).sum());
        for (Partition partition : partitions) {
            for (int index = 0; index < sizeRatios.length; index++) {
                Segment aggregateRows = partition
                        .aggregates()
                        .getOrDefault(index, partition.rows().getRows());
                sizeRatios[index] += aggregateRows.getRowCount() / rowCount;
            }
        }
    }

    private SegmentedTable(SegmentedTable other, long headVersion) {
        identity = other.identity;
        schema = other.schema;
        this.headVersion = headVersion;
        baseAggregates = other.baseAggregates;
        partitions = other.partitions;
        periods = other.periods;
        replica = other.replica;
        dates = other.dates;
        sizeRatios = other.sizeRatios;
    }

    static SegmentedTable createEmpty(TableIdentity identity, TableSchema schema, long headVersion) {
        return new SegmentedTable(
                identity,
                schema,
                headVersion,
                List.of(),
                List.of(),
                List.of(),
                ChangeLog.EMPTY.appendRows(schema, headVersion, identity.getColumnNames(), List.of()));
    }

    public TableSchema getSchema() {
        return schema;
    }

    public long getHeadVersion() {
        return headVersion;
    }

    public TableReplica getReplica() {
        return replica;
    }

    /** Returns the dates that have a partition. */
    public IntRanges getDates() {
        return dates;
    }

    /** Returns the partitions in the order of their dates. */
    public List<Partition> getPartitions() {
        return partitions;
    }

    public List<PeriodAggregates> getPeriods() {
        return periods;
    }

    public List<AggregateDefinition> getBaseAggregates() {
        return baseAggregates;
    }

    public double getSizeRatio(int aggregateIndex) {
        return sizeRatios[aggregateIndex];
    }

    /** Returns the rows of some dates that have a partition. */
    public SiteRows readRows(IntRanges selectedDates, long version) {
        return new SiteRows(
                listSegments(selectedDates),
                replica.findChanges(schema, version).orElse(null),
                selectedDates);
    }

    /** Returns the rows of the partitions that have one of some dates. */
    public List<Segment> listSegments(IntRanges selectedDates) {
        return partitions.stream()
                .filter(partition -> partition.getDates().intersects(selectedDates))
                .map(partition -> partition.rows().getRows())
                .toList();
    }

    /** Counts the rows of the partitions on some dates, without the changes. */
    public long countRows(IntRanges selectedDates) {
        return new SiteRows(listSegments(selectedDates), null, selectedDates).countRows();
    }

    /** Returns the dates of the rows of some segments. */
    public static IntRanges getRowDates(List<Segment> segments) {
        return IntRanges.from(segments.stream()
                .flatMap(segment -> IntStream.range(0, segment.getBlockCount()).mapToObj(segment::getDateRuns))
                .flatMapToInt(runs -> IntStream.range(0, runs.getRunCount()).map(runs::getDate)));
    }

    ChangeLog getLog() {
        return replica.getLog();
    }

    /** Returns the version after which the log has every change. */
    long getLogStartVersion() {
        return getLog().getStartVersion(identity.getColumnNames());
    }

    Stream<Segment> streamSegments() {
        return Stream.of(
                        getLog().chunks().stream(),
                        partitions.stream().flatMap(Partition::streamSegments),
                        periods.stream().flatMap(period -> period.aggregates().values().stream()))
                .flatMap(segments -> segments);
    }

    /** Passes over versions that did not change the table. */
    SegmentedTable withHeadVersion(long version) {
        return version <= headVersion ? this : new SegmentedTable(this, version);
    }

    /** Appends all changes up to a version: their commit version, their weight, then the columns. */
    SegmentedTable appendChanges(long version, List<ColumnBatch> rows) {
        DateHistogram changes = countRowsByDate(rows, Long.MIN_VALUE);
        return copyWith(
                version,
                partitions.stream()
                        .map(partition -> partition.addChanges(changes.countRows(partition.getDates())))
                        .toList(),
                getLog().appendRows(schema, headVersion, identity.getColumnNames(), rows));
    }

    /** Extends the log back to a version, given all changes after that version. */
    SegmentedTable replaceChangesAfter(long version, List<ColumnBatch> rows) {
        return copyWith(
                headVersion,
                partitions,
                getLog().removeRowsAfter(schema, version).appendRows(schema, version, identity.getColumnNames(), rows));
    }

    /** Passes over changes that are too many for the log, and removes the partitions of their dates. */
    SegmentedTable skipChanges(long version, IntRanges changedDates) {
        return copyWith(
                        version,
                        partitions,
                        replica.skipChanges(changedDates, version).getLog())
                .removePartitions(partition -> partition.getDates().intersects(changedDates));
    }

    /** Removes the log's rows up to a version, except those that a partition needs. */
    SegmentedTable trimLog(long version) {
        ChangeLog trimmed = replica.trimLog(schema, version).getLog();
        return trimmed.chunks().equals(getLog().chunks()) ? this : copyWith(headVersion, partitions, trimmed);
    }

    /** Adds partitions, whose later changes must all be in the log, and removes those that they overlap. */
    SegmentedTable putPartitions(List<Partition> added) {
        return copyWith(
                headVersion,
                Stream.concat(
                                partitions.stream()
                                        .filter(old -> added.stream()
                                                .noneMatch(other ->
                                                        other.getDates().intersects(old.getDates()))),
                                added.stream())
                        .toList(),
                getLog());
    }

    SegmentedTable removePartitions(Predicate<Partition> isRemoved) {
        return copyWith(
                headVersion, partitions.stream().filter(isRemoved.negate()).toList(), getLog());
    }

    /** The table must have had none. Its partitions lack them until they are built again. */
    SegmentedTable withBaseAggregates(List<AggregateDefinition> definitions) {
        return new SegmentedTable(identity, schema, headVersion, definitions, partitions, List.of(), getLog());
    }

    /** The table must have no period with the same dates. */
    SegmentedTable addPeriod(PeriodAggregates period) {
        return new SegmentedTable(
                identity,
                schema,
                headVersion,
                baseAggregates,
                partitions,
                Stream.concat(periods.stream(), Stream.of(period)).toList(),
                getLog());
    }

    /** Removes all partitions and changes. */
    SegmentedTable clear() {
        return createEmpty(identity, schema, headVersion).withBaseAggregates(baseAggregates);
    }

    /** Returns the number of the log's rows after a version, by date. */
    DateHistogram countChangesAfter(long version) {
        List<String> names = Stream.concat(
                        Stream.of(HistoryTable.VERSION.name(), Segment.WEIGHT.name()),
                        identity.getColumnNames().stream())
                .toList();
        return countRowsByDate(
                getLog().chunks().stream()
                        .filter(_ -> version < headVersion)
                        .flatMap(chunk -> PatchedRows.readRows(chunk, names, IntRanges.ALL).stream())
                        .toList(),
                version);
    }

    private DateHistogram countRowsByDate(List<ColumnBatch> changes, long afterVersion) {
        String dateName = identity.dateName();
        int dateIndex = dateName == null ? -1 : 2 + identity.getColumnNames().indexOf(dateName);
        NavigableMap<Integer, Long> rowCounts = new TreeMap<>();
        for (ColumnBatch batch : changes) {
            for (int row = 0; row < batch.rowCount(); row++) {
                if (((ColumnVector.Longs) batch.columns().getFirst()).get(row) > afterVersion) {
                    rowCounts.merge(
                            dateIndex < 0
                                    ? 0
                                    : DateRuns.readDate(batch.columns().get(dateIndex), row),
                            1L,
                            Long::sum);
                }
            }
        }
        return new DateHistogram(rowCounts);
    }

    private SegmentedTable copyWith(long newHeadVersion, List<Partition> newPartitions, ChangeLog log) {
        return new SegmentedTable(identity, schema, newHeadVersion, baseAggregates, newPartitions, periods, log);
    }
}
