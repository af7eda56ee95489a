package dev.carpool.gateway.catalog;

import dev.carpool.core.Lists;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hides the catalog's empty activity tables, on one connection, behind views that stream their current rows. */
final class ActivityTables implements AutoCloseable {
    static final Set<String> NAMES = Set.of("carpool.queries", "carpool.sites", "pg_stat_activity");

    /** The columns that a partition's condition may read. */
    private static final Set<String> PARTITION_COLUMN_NAMES = Set.of("submitted_at", "finished_at", "state");

    private static final int ESTIMATED_BATCH_ROW_COUNT = 10_000;

    private final Connection connection;
    private final List<ChunkScan> scans = new ArrayList<>();
    private final List<String> viewNames = new ArrayList<>();

    ActivityTables(Connection connection) {
        this.connection = connection;
    }

    /** Only the columns of readColumnNames get values, since some are expensive to derive. */
    void addTable(String tableName, List<String> readColumnNames, List<ClusterActivity.Partition> partitions)
            throws SQLException {
        if (partitions.isEmpty()) {
            return;
        }
        List<ColumnSchema> columns = CatalogSchema.CATALOG.getTable(tableName).columns();
        List<String> names = Stream.concat(
                        Stream.of(columns.getFirst().name()),
                        Stream.concat(readColumnNames.stream(), PARTITION_COLUMN_NAMES.stream()))
                .distinct()
                .filter(Lists.map(columns, ColumnSchema::name)::contains)
                .toList();
        String selectList = columns.stream()
                .filter(column -> names.contains(column.name()))
                .map(column -> "CAST(%1$s AS %2$s) AS %1$s"
                        .formatted(
                                SqlText.quoteIdentifier(column.name()),
                                column.type().getDuckDbType()))
                .collect(Collectors.joining(", "));
        StringJoiner union = new StringJoiner(" UNION ALL ");
        for (ClusterActivity.Partition partition : partitions) {
            scans.add(ChunkScan.openBatches(
                    Lists.map(names, name -> new Expression.Column(name, SqlType.TEXT)),
                    Lists.map(
                            partition.batches(),
                            rows -> new ChunkScan.LazyBatch(
                                    List.of(), ESTIMATED_BATCH_ROW_COUNT, () -> readBatch(rows, names)))));
            union.add("SELECT * FROM (SELECT %s FROM %s) WHERE %s"
                    .formatted(selectList, scans.getLast().getRelationSql(), partition.conditionSql()));
        }
        Database.execute(connection, "CREATE TEMP VIEW %s AS %s".formatted(SqlText.quoteIdentifier(tableName), union));
        viewNames.add(tableName);
    }

    @Override
    public void close() throws SQLException {
        scans.forEach(ChunkScan::close);
        for (String name : viewNames) {
            Database.execute(connection, "DROP VIEW temp." + SqlText.quoteIdentifier(name));
        }
    }

    private static ColumnBatch readBatch(Consumer<Consumer<ClusterActivity.Row>> rows, List<String> columnNames) {
        List<List<@Nullable String>> columns = Lists.map(columnNames, _ -> new ArrayList<>());
        rows.accept(row -> {
            for (int index = 0; index < columns.size(); index++) {
                columns.get(index).add(row.getValue(columnNames.get(index)));
            }
        });
        return new ColumnBatch(columns.getFirst().size(), Lists.map(columns, ColumnVector.Texts::new));
    }
}
