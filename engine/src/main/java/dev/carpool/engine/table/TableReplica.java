package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a hub holds of one site's table: segments with disjoint dates, and the change log. It is immutable.
 *
 * <p>The log has every change of a segment's dates after that segment's version, in all of the segment's columns. So a
 * segment is readable from its own version to the site's head version. It is readable at an earlier version as far as
 * the log is complete for its columns.
 */
public final class TableReplica {
    public static final TableReplica EMPTY = new TableReplica(List.of(), ChangeLog.EMPTY, 0);

    private final List<ColumnSegment> segments;
    private final List<Segment> segmentRows;
    private final ChangeLog log;
    private final long lastVersion;
    private final List<SegmentGroup> groups;
    private final SoftCache<Long, Optional<Segment>> changesByVersion = new SoftCache<>();
    /** The changes to old versions that the replica before the last append had computed or used. Outages keep those in use. */
    private final SoftCache<Long, Optional<Segment>> inheritedChanges = new SoftCache<>();

    private final SoftCache<List<Long>, Segment> differencesByVersions = new SoftCache<>();

    /** The segments that have the same columns. */
    private record SegmentGroup(
            Set<String> columnNames, List<ColumnSegment> segments, IntRanges dates, long startVersion) {}

    /** No segment and no row of the log is later than lastVersion, so all versions from there on read the same. */
    public TableReplica(List<ColumnSegment> segments, ChangeLog log, long lastVersion) {
        this.segments = segments.stream()
                .sorted(Comparator.comparingInt(segment -> segment.getDates().getStart(0)))
                .toList();
        this.segmentRows = this.segments.stream().map(ColumnSegment::getRows).toList();
        this.log = log;
        this.lastVersion = lastVersion;
        this.groups =
                segments.stream().collect(Collectors.groupingBy(ColumnSegment::getColumnNames)).entrySet().stream()
                        .map(entry -> new SegmentGroup(
                                entry.getKey(),
                                entry.getValue(),
                                uniteDates(entry.getValue().stream()),
                                log.getStartVersion(entry.getKey())))
                        .toList();
    }

    public List<ColumnSegment> getSegments() {
        return segments;
    }

    public ChangeLog getLog() {
        return log;
    }

    public long getLastVersion() {
        return lastVersion;
    }

    /** Returns the dates of the segments, by their columns. */
    public Map<Set<String>, IntRanges> getDatesByColumns() {
        return groups.stream().collect(Collectors.toMap(SegmentGroup::columnNames, SegmentGroup::dates));
    }

    public Stream<Segment> streamStoredSegments() {
        return Stream.concat(log.chunks().stream(), segments.stream().map(ColumnSegment::getRows));
    }

    /** Returns the dates on which some columns are readable at the head version. */
    public IntRanges getHeldDates(Set<String> columnNames) {
        return getReadableDates(columnNames, Long.MAX_VALUE);
    }

    /** Returns the dates on which some columns are readable at a version that is not after the head version. */
    public IntRanges getReadableDates(Set<String> columnNames, long version) {
        IntRanges dates = IntRanges.EMPTY;
        for (SegmentGroup group : groups) {
            if (group.columnNames().containsAll(columnNames)) {
                IntRanges groupDates = version >= group.startVersion()
                        ? group.dates()
                        : uniteDates(group.segments().stream().filter(segment -> segment.getVersion() <= version));
                dates = dates.isEmpty() ? groupDates : dates.union(groupDates);
            }
        }
        return dates;
    }

    /** Returns the rows of some dates, all of which are readable at the version. */
    public SiteRows readRows(TableSchema table, IntRanges dates, long version, Long nowNanos) {

        for (ColumnSegment segment : segments) {
            if (segment.getDates().intersects(dates)) {
                segment.markRead(nowNanos);
            }
        }
        return new SiteRows(segmentRows, findChanges(table, version).orElse(null), dates);
    }

    /** Returns the net signed rows that bring each readable segment from its own version to the given one. */
    public Optional<Segment> findChanges(TableSchema table, long version) {
        if (log.chunks().isEmpty()) {
            return Optional.empty();
        }
        long key = Math.min(version, lastVersion);
        return changesByVersion.getOrCompute(
                key,
                () -> Objects.requireNonNullElseGet(
                        inheritedChanges.findValue(key),
                        () -> DecodingLimiter.PROCESS.call(
                                log.getDecodedBytes(), () -> computeChanges(table, version))));
    }

    /** Returns the rows of a segment at a version at which it is readable. */
    public Segment applyChanges(TableSchema table, ColumnSegment segment, long version) {
        Segment base = segment.getRows();
        return findChanges(table, version)
                .filter(changes -> IntStream.range(0, changes.getBlockCount())
                        .anyMatch(block -> changes.getDateRuns(block).countRows(segment.getDates()) > 0))
                .map(changes ->
                        DecodingLimiter.PROCESS.call(changes.getDecodedBytes() + estimateDecodedBytes(base), () -> {
                            SegmentWriter writer = new SegmentWriter(base.getColumns(), table);
                            FragmentEvaluator.applyChanges(base, changes, segment.getDates(), writer::add);
                            return writer.finish();
                        }))
                .orElse(base);
    }

    /** Throws DATA_CORRUPTED if the log removes a row that its segment does not have. */
    public void verifyChanges(TableSchema table, long version) {
        findChanges(table, version)
                .ifPresent(changes -> segments.forEach(segment -> DecodingLimiter.PROCESS.call(
                        changes.getDecodedBytes() + estimateDecodedBytes(segment.getRows()), () -> {
                            FragmentEvaluator.applyChanges(segment.getRows(), changes, segment.getDates(), _ -> {});
                            return true;
                        })));
    }

    /** Returns the signed rows between two versions, in either direction, with the columns that the log has for both. */
    public Segment getDifference(TableSchema table, long fromVersion, long toVersion) {
        return differencesByVersions.getOrCompute(
                List.of(fromVersion, toVersion),
                () -> createDifference(
                        table, log.startVersions().keySet().stream().sorted().toList(), fromVersion, toVersion));
    }

    /**
     * Returns the net signed rows between two versions, in either direction, in the columns for which the log is complete
     * between them. Each positive row exists at toVersion, and each negative one at fromVersion.
     */
    public Segment computeNetRows(TableSchema table, long fromVersion, long toVersion) {
        List<String> names = log.startVersions().entrySet().stream()
                .filter(entry -> entry.getValue() <= Math.min(fromVersion, toVersion))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        return createDifference(table, names, fromVersion, toVersion);
    }

    /** Replaces the log by one that ends at endVersion. */
    public TableReplica withLog(ChangeLog newLog, long endVersion) {
        if (newLog.equals(log)) {
            return this;
        }
        TableReplica replica = new TableReplica(segments, newLog, endVersion);
        if (endVersion > lastVersion && newLog.startVersions().equals(log.startVersions())) {
            replica.inheritedChanges.putAll(changesByVersion);
        }
        return replica;
    }

    /** Adds segments, for whose versions and columns the log must be complete, and removes those that they overlap. */
    public TableReplica putSegments(List<ColumnSegment> added) {
        IntRanges dates = uniteDates(added.stream());
        return new TableReplica(
                Stream.concat(
                                segments.stream()
                                        .filter(segment -> !segment.getDates().intersects(dates)),
                                added.stream())
                        .toList(),
                log,
                added.stream().mapToLong(ColumnSegment::getVersion).reduce(lastVersion, Math::max));
    }

    public TableReplica removeSegments(Predicate<ColumnSegment> isRemoved) {
        List<ColumnSegment> kept = segments.stream().filter(isRemoved.negate()).toList();
        return kept.size() == segments.size() ? this : new TableReplica(kept, log, lastVersion);
    }

    /** Passes over changes of some dates, up to endVersion, whose rows do not enter the log. */
    public TableReplica skipChanges(IntRanges changedDates, long endVersion) {
        return removeSegments(segment -> segment.getDates().intersects(changedDates))
                .withLog(log.withStartVersion(endVersion), endVersion);
    }

    /** Removes the log's rows up to startVersion, except those that a segment needs. */
    public TableReplica trimLog(TableSchema table, long startVersion) {
        IntFunction<Optional<ColumnSegment>> findSegment = indexByDate(segments);
        return withLog(
                log.retainRows(
                        table,
                        startVersion,
                        (version, date) -> version > startVersion
                                        || findSegment
                                                .apply(date)
                                                .filter(segment -> segment.getVersion() < version)
                                                .isPresent()
                                ? 1
                                : 0),
                lastVersion);
    }

    /** Removes the columns that a schema change has dropped. */
    public TableReplica retainColumns(Set<String> currentNames) {
        if (currentNames.containsAll(log.startVersions().keySet())) {
            return this;
        }
        List<ColumnSegment> projected = new ArrayList<>();
        for (ColumnSegment segment : segments) {
            List<String> names = segment.getColumnNames().stream()
                    .filter(currentNames::contains)
                    .sorted()
                    .toList();
            if (names.size() == segment.getColumnNames().size()) {
                projected.add(segment);
            } else if (!names.isEmpty()) {
                projected.add(segment.createSuccessor(
                        segment.getDates(),
                        segment.getVersion(),
                        segment.getRows().selectColumns(names)));
            }
        }
        Map<String, Long> startVersions = new HashMap<>(log.startVersions());
        startVersions.keySet().retainAll(currentNames);
        return new TableReplica(projected, new ChangeLog(Map.copyOf(startVersions), log.chunks()), lastVersion);
    }

    private Segment createDifference(TableSchema table, List<String> names, long fromVersion, long toVersion) {
        return DecodingLimiter.PROCESS.call(
                log.getDecodedBytes(),
                () -> createChanges(
                        table,
                        names,
                        selectNetRows(table, names, (version, _) -> ChangeLog.getSign(version, fromVersion, toVersion))
                                .stream()
                                .toList()));
    }

    private Optional<Segment> computeChanges(TableSchema table, long version) {
        List<String> allNames = groups.stream()
                .flatMap(group -> group.columnNames().stream())
                .distinct()
                .sorted()
                .toList();
        List<ColumnBatch> batches = new ArrayList<>();
        for (SegmentGroup group : groups) {
            // Rows cancel on a segment's own columns, since its earlier changes may lack the others.
            List<String> names = List.copyOf(group.columnNames());
            IntFunction<Optional<ColumnSegment>> findSegment = indexByDate(group.segments().stream()
                    .filter(segment -> version >= Math.min(segment.getVersion(), group.startVersion()))
                    .toList());
            selectNetRows(
                            table,
                            names,
                            (changeVersion, date) -> findSegment
                                    .apply(date)
                                    .map(segment -> ChangeLog.getSign(changeVersion, segment.getVersion(), version))
                                    .orElse(0))
                    .ifPresent(rows -> batches.add(padColumns(rows, names, TableRows.getColumns(table, allNames))));
        }
        return batches.isEmpty() ? Optional.empty() : Optional.of(createChanges(table, allNames, batches));
    }

    /** Returns the weight and the columns of the selected rows that do not cancel. */
    private Optional<ColumnBatch> selectNetRows(TableSchema table, List<String> names, ChangeLog.RowSelector selector) {
        return Optional.of(ColumnBatches.concatenate(log.selectRows(table, names, selector)))
                .filter(rows -> rows.rowCount() > 0)
                .map(rows -> TableRows.cancelRows(
                        new ColumnBatch(
                                rows.rowCount(),
                                rows.columns().subList(1, rows.columns().size())),
                        TableRows.getColumns(table, names)))
                .filter(rows -> rows.rowCount() > 0);
    }

    private static ColumnBatch padColumns(ColumnBatch signedRows, List<String> names, List<Column> allColumns) {
        List<ColumnVector> vectors =
                new ArrayList<>(List.of(signedRows.columns().getFirst()));
        for (Column column : allColumns) {
            int index = names.indexOf(column.name());
            vectors.add(
                    index >= 0
                            ? signedRows.columns().get(1 + index)
                            : TableRows.createNulls(column.type(), signedRows.rowCount()));
        }
        return new ColumnBatch(signedRows.rowCount(), vectors);
    }

    private static Segment createChanges(TableSchema table, List<String> names, List<ColumnBatch> signedRows) {
        return Segment.of(
                TableRows.getColumns(table, names, Segment.WEIGHT),
                table.findDateColumn().map(ColumnSchema::name).orElse(null),
                signedRows);
    }

    private static IntFunction<Optional<ColumnSegment>> indexByDate(List<ColumnSegment> segments) {
        NavigableMap<Integer, ColumnSegment> segmentsByStart = new TreeMap<>();
        for (ColumnSegment segment : segments) {
            for (int range = 0; range < segment.getDates().getRangeCount(); range++) {
                segmentsByStart.put(segment.getDates().getStart(range), segment);
            }
        }
        return date -> Optional.ofNullable(segmentsByStart.floorEntry(date))
                .map(Map.Entry::getValue)
                .filter(segment -> segment.getDates().contains(date));
    }

    private static IntRanges uniteDates(Stream<ColumnSegment> segments) {
        return segments.map(ColumnSegment::getDates).reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Counts the stored size for text, since {@link Segment#getDecodedBytes} would decode it. */
    static long estimateDecodedBytes(Segment rows) {
        return Long.BYTES * rows.getRowCount() * rows.getColumns().size()
                + rows.getBytes().byteSize();
    }
}
