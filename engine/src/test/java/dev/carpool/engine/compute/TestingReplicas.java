package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A hub's replicas of {@link TestingSites}: segments and change logs, which a test can compact, trim and replace. */
final class TestingReplicas implements ReplicaSource {
    static final IntRanges ALL_SITES = IntRanges.range(1, TestingSites.SITE_COUNT + 1);

    private static final List<String> TABLES = List.of("sales", "stock");
    private static final List<IntRanges> SEGMENT_DATES = List.of(
            IntRanges.range(Integer.MIN_VALUE, TestingSites.FIRST_DATE + 20),
            IntRanges.range(TestingSites.FIRST_DATE + 20, TestingSites.FIRST_DATE + 45),
            IntRanges.range(TestingSites.FIRST_DATE + 45, Integer.MAX_VALUE));

    /** Returns the reference tables that the hub holds for a version, or null. */
    volatile Function<Snapshot, LookupTables> references = snapshot -> snapshot;

    private final TestingSites sites;
    private final NavigableMap<Long, Snapshot> snapshots = new ConcurrentSkipListMap<>();
    private final Map<Integer, SiteSnapshot> heads = new ConcurrentHashMap<>();

    /** The versions before which each site is not readable. */
    private final Map<Integer, Long> firstVersions = new HashMap<>();

    TestingReplicas(TestingSites sites) {
        this.sites = sites;
        addSnapshot();
        ALL_SITES.stream().forEach(siteId -> copySite(siteId, 1));
    }

    long getVersion() {
        return snapshots.lastKey();
    }

    Snapshot getSnapshot(long version) {
        return snapshots.get(version);
    }

    /** Returns the versions at which some sites are all readable. */
    List<Long> listVersions(IntRanges siteIds) {
        return snapshots.keySet().stream()
                .filter(version -> siteIds.stream()
                        .allMatch(siteId -> version >= firstVersions.get(siteId)
                                && version <= heads.get(siteId).version()))
                .toList();
    }

    /** Commits a version, and appends the changes of some sites to their logs. */
    void advance(IntRanges onlineSites) {
        addSnapshot();
        onlineSites.stream().forEach(siteId -> {
            SiteSnapshot head = heads.get(siteId);
            Map<String, TableReplica> tables = new HashMap<>(head.tables());
            for (long version = head.version() + 1; version <= getVersion(); version++) {
                for (String name : TABLES) {
                    TableReplica replica = tables.get(name);
                    tables.put(
                            name,
                            replica.withLog(
                                    replica.getLog()
                                            .appendRows(
                                                    getTable(name),
                                                    version - 1,
                                                    getColumnNames(name),
                                                    readChanges(siteId, name, version)),
                                    version));
                }
            }
            heads.put(siteId, new SiteSnapshot(siteId, head.incarnation(), getVersion(), head.merges(), tables));
        });
    }

    /** Copies a site's latest rows as another incarnation, whose log knows nothing of the earlier one's changes. */
    void copySite(int siteId, long incarnation) {
        Map<String, TableReplica> tables = new HashMap<>();
        for (String name : TABLES) {
            tables.put(
                    name,
                    new TableReplica(
                            (name.equals("sales") ? SEGMENT_DATES : List.of(IntRanges.ALL))
                                    .stream()
                                            .map(dates -> readSegment(
                                                    siteId, name, dates, getVersion(), getColumnNames(name)))
                                            .toList(),
                            ChangeLog.EMPTY.appendRows(getTable(name), 0, getColumnNames(name), List.of()),
                            getVersion()));
        }
        heads.put(siteId, new SiteSnapshot(siteId, incarnation, getVersion(), MergeIntervals.EMPTY, tables));
        firstVersions.put(siteId, getVersion());
    }

    /** Rewrites a segment of sales at its site's head version, without some columns. */
    void replaceSegment(int siteId, int index, Set<String> omittedNames) {
        List<String> names = getColumnNames("sales").stream()
                .filter(name -> !omittedNames.contains(name))
                .toList();
        updateSales(
                siteId,
                replica -> replica.putSegments(List.of(readSegment(
                        siteId,
                        "sales",
                        SEGMENT_DATES.get(index),
                        heads.get(siteId).version(),
                        names))));
    }

    /** Rewrites all segments of a site's sales, and forgets its earlier changes. */
    void trimLog(int siteId) {
        IntStream.range(0, SEGMENT_DATES.size()).forEach(index -> replaceSegment(siteId, index, Set.of()));
        long version = heads.get(siteId).version();
        updateSales(siteId, replica -> replica.trimLog(getTable("sales"), version));
        firstVersions.put(siteId, version);
    }

    /** Replaces a site's log of sales by one in which its last two commits are one. */
    void mergeCommits(int siteId) {
        long version = heads.get(siteId).version();
        trimLog(siteId);
        List<ColumnBatch> changes = readChanges(siteId, "sales", version - 2, version);
        updateSales(
                siteId,
                replica -> replica.withLog(
                        ChangeLog.EMPTY.appendRows(getTable("sales"), version - 2, getColumnNames("sales"), changes),
                        version));
        SiteSnapshot head = heads.get(siteId);
        heads.put(
                siteId,
                new SiteSnapshot(
                        siteId,
                        head.incarnation(),
                        version,
                        head.merges().union(MergeIntervals.of(version - 2, version)),
                        head.tables()));
    }

    /** Replaces a site's state by an earlier one, as a copy from a lagging hub does. */
    void restoreSite(SiteSnapshot earlier) {
        heads.put(earlier.siteId(), earlier);
    }

    /** Returns null if a site lacks a column on one of the dates. */
    Request findRequest(Read read, long version) {
        ColumnDemand demand = ColumnDemand.of(read.fragment(), sites.catalog);
        List<RowInput> rows = new ArrayList<>();
        for (int siteId : read.siteIds().stream().toArray()) {
            SiteSnapshot site = findSite(siteId, version);
            if (!demand.findMissingDates(
                            read.dates(),
                            table -> site.getTable(table.table()).getReadableDates(table.columns(), version))
                    .isEmpty()) {
                return null;
            }
            rows.add(new RowInput(
                    siteId,
                    demand.tables().stream()
                            .collect(Collectors.toMap(
                                    ColumnDemand.TableDemand::table,
                                    table -> site.getTable(table.table())
                                            .readRows(
                                                    getTable(table.table()),
                                                    table.selectDates(read.dates()),
                                                    version,
                                                    0L))),
                    site));
        }
        boolean readsReferences = read.fragment().getReadColumns().keySet().stream()
                .anyMatch(table -> getTable(table).isReference());
        return new Request(
                read.fragment(), rows, read.fragment(), List.of(), readsReferences ? getSnapshot(version) : null, this);
    }

    @Override
    public List<IntRanges> getShards() {
        return List.of(ALL_SITES);
    }

    @Override
    public SiteSnapshot findSite(int siteId, long version) {
        SiteSnapshot head = heads.get(siteId);
        return new SiteSnapshot(
                siteId,
                head.incarnation(),
                Math.min(version, head.version()),
                head.version(),
                head.merges(),
                head.tables());
    }

    @Override
    public LookupTables findReferences(long version) {
        return references.apply(snapshots.get(version));
    }

    private void addSnapshot() {
        Snapshot snapshot = sites.advance();
        snapshots.put(snapshot.version(), snapshot);
    }

    private void updateSales(int siteId, UnaryOperator<TableReplica> update) {
        SiteSnapshot head = heads.get(siteId);
        Map<String, TableReplica> tables = new HashMap<>(head.tables());
        tables.put("sales", update.apply(tables.get("sales")));
        heads.put(siteId, new SiteSnapshot(siteId, head.incarnation(), head.version(), head.merges(), tables));
    }

    private ColumnSegment readSegment(int siteId, String table, IntRanges dates, long version, List<String> names) {
        List<Column> columns = names.stream()
                .map(name -> new Column(name, getTable(table).getColumn(name).type()))
                .toList();
        String sql = "SELECT %s FROM %s_%d WHERE site_id = %d AND %s"
                .formatted(
                        names.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", ")),
                        table,
                        version,
                        siteId,
                        getTable(table)
                                .findDateColumn()
                                .map(date -> DateRanges.toPredicateSql(date, dates))
                                .orElse("true"));
        return new ColumnSegment(
                dates, version, sites.readSegment(sql, columns, new SegmentWriter(columns, getTable(table)), 1));
    }

    private List<ColumnBatch> readChanges(int siteId, String table, long version) {
        return readChanges(siteId, table, version - 1, version);
    }

    private List<ColumnBatch> readChanges(int siteId, String table, long fromVersion, long version) {
        List<ColumnSchema> columns =
                getColumnNames(table).stream().map(getTable(table)::getColumn).toList();
        String sql = """
                SELECT CAST(%1$d AS BIGINT), CAST(sum(weight) AS BIGINT), %2$s
                FROM (SELECT 1 AS weight, * FROM %3$s_%1$d UNION ALL SELECT -1, * FROM %3$s_%4$d)
                WHERE site_id = %5$d GROUP BY %6$s HAVING sum(weight) <> 0""".formatted(
                        version,
                        columns.stream()
                                .map(column -> SqlText.quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")),
                        table,
                        fromVersion,
                        siteId,
                        columns.stream()
                                .map(column -> column.type().toGroupingSql(SqlText.quoteIdentifier(column.name())))
                                .collect(Collectors.joining(", ")));
        List<SqlType> types = Stream.concat(
                        Stream.of(SqlType.BIGINT, SqlType.BIGINT),
                        columns.stream().map(ColumnSchema::type))
                .toList();
        List<ColumnBatch> batches = new ArrayList<>();
        sites.database.run(connection -> ChunkIo.exportBatches(connection, sql, types, batches::add));
        return batches;
    }

    private List<String> getColumnNames(String table) {
        return getTable(table).columns().stream()
                .skip(1)
                .map(ColumnSchema::name)
                .sorted()
                .toList();
    }

    private TableSchema getTable(String name) {
        return sites.catalog.getTable(name);
    }
}
