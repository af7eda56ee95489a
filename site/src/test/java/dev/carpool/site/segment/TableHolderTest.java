package dev.carpool.site.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the table between the build of its partitions and their installation. */
class TableHolderTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE sales (site_id int, id int PRIMARY KEY, day date NOT NULL)", Set.of(), Settings.EMPTY);
    private static final TableSchema SALES = CATALOG.getTable("sales");

    /** The log holds 100 rows. */
    private static final SegmentLimits LIMITS = new SegmentLimits(1000, 1000, 1 << 20, 1 << 20, 3200, 1000, 3, 1, 1);

    private Database database;
    private VersionedStore store;
    private TableHolder holder;
    private SegmentedTable source;
    private List<Partition> built;
    private int rowCount = 30;

    @BeforeEach
    void buildPartitions(@TempDir Path directory) {
        database = Database.open(new Database.Options(null, 1, 256, directory.resolve("spill")));
        store = VersionedStore.open(
                database,
                StoreOptions.of(directory, 1, CATALOG),
                (connection, table) -> table.insertInitialRows(
                        connection,
                        "(SELECT 1 AS site_id, n AS id, DATE '1970-01-01' + CAST(n % 3 AS INT) AS day FROM range(30) t(n))"));
        holder = new TableHolder(database, store, new TableFiles(database, directory, "sales"), LIMITS);
        source = openTable(1);
        try (StoreReader reader = store.openReader(1)) {
            built = IntStream.range(0, 3)
                    .mapToObj(date -> new PartitionBuilder(
                                    database,
                                    source,
                                    LIMITS,
                                    new BaseAggregateWriter(
                                            new ColumnAggregator(database, CATALOG, 1 << 20, 1 << 20), CATALOG, source))
                            .build(
                                    reader.getSnapshotSql("sales", 1),
                                    1,
                                    IntRanges.of(date),
                                    new DateHistogram(new TreeMap<>())))
                    .toList();
        }
    }

    @AfterEach
    void closeStore() {
        store.close();
        database.close();
    }

    @Test
    void partitionIsLeftOutOnlyIfTheLogHasSkippedItsChanges() {
        openTable(addRows(0, 5));
        openTable(addRows(1, 200));
        long version = addRows(2, 7);
        openTable(version);

        holder.installPartitions(source, built);

        SegmentedTable table = openTable(version);
        assertThat(table.getDates()).isEqualTo(IntRanges.of(0, 2));
        assertThat(table.getPartitions()).extracting(Partition::changeCount).containsExactly(5L, 7L);
        assertThat(table.readRows(table.getDates(), version).changes().getRowCount())
                .isEqualTo(12);
    }

    @Test
    void partitionIsLeftOutIfItsChangesWereDiscarded() {
        long version = addRows(0, 5);
        holder.discardDamaged(openTable(version));

        holder.installPartitions(source, built);

        assertThat(openTable(version).getPartitions()).isEmpty();
    }

    private SegmentedTable openTable(long version) {
        try (StoreReader reader = store.openReader(version)) {
            TableIdentity identity = TableIdentity.find(
                            reader.getIncarnation(), SALES, store.getColumnStates(), _ -> false)
                    .orElseThrow();
            return holder.openTable(reader, identity, SALES, version, version).orElseThrow();
        }
    }

    private long addRows(int date, int count) {
        List<Change> changes = IntStream.range(rowCount, rowCount + count)
                .mapToObj(id -> new Change(
                        "sales",
                        Change.Operation.UPSERT,
                        List.of(
                                "1",
                                Integer.toString(id),
                                LocalDate.ofEpochDay(date).toString())))
                .toList();
        rowCount += count;
        long version = store.getCommitter().commit(new Transaction(null, 0, changes));
        store.closeVersion(version);
        return version;
    }
}
