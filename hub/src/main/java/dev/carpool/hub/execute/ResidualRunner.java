package dev.carpool.hub.execute;

import dev.carpool.core.SqlText;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.planner.protocol.RunQuery;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a residual query over its fragments' chunks and the reference tables, and encodes its rows. */
final class ResidualRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ResidualRunner.class);
    private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(100);

    private final Database database;
    private final long maxResultSize;

    ResidualRunner(Database database, long maxResultSize) {
        this.database = database;
        this.maxResultSize = maxResultSize;
    }

    /**
     * Blocks in DuckDB.
     *
     * @param chunks for each input of the request, its cells
     * @param references null if the residual reads no reference table
     * @param query interrupts the statement when it completes
     */
    EncodedResult runResidual(
            RunQuery request,
            long version,
            List<List<byte[]>> chunks,
            @Nullable ReferenceSnapshot references,
            CompletableFuture<?> query) {
        List<ChunkScan> scans = new ArrayList<>();
        try {
            Map<String, String> relations = new LinkedHashMap<>();
            for (int index = 0; index < chunks.size(); index++) {
                scans.add(ChunkScan.open(request.inputs().get(index).columns(), chunks.get(index)));
                relations.put(
                        CompiledQuery.getFragmentName(index), scans.getLast().getRelationSql());
            }
            for (String table : request.referenceTables()) {
                relations.put(table, Objects.requireNonNull(references).getRelationSql(table));
            }
            String sql = toWithClause(relations)
                    + request.residualSql().replace(CompiledQuery.SNAPSHOT_VERSION_TOKEN, Long.toString(version));
            return database.call(connection -> executeSql(connection, sql, query));
        } finally {
            scans.forEach(ChunkScan::close);
        }
    }

    private static String toWithClause(Map<String, String> relations) {
        return relations.isEmpty()
                ? ""
                : relations.entrySet().stream()
                        .map(relation -> "%s AS NOT MATERIALIZED (FROM %s AS t)"
                                .formatted(SqlText.quoteIdentifier(relation.getKey()), relation.getValue()))
                        .collect(Collectors.joining(", ", "WITH ", " "));
    }

    private EncodedResult executeSql(Connection connection, String sql, CompletableFuture<?> query)
            throws SQLException {
        try (Statement statement = connection.createStatement();
                Interrupter interrupter = new Interrupter(statement)) {
            var _ = query.whenComplete((_, _) -> interrupter.interruptUntilClosed());
            EncodedResult.Builder builder = new EncodedResult.Builder(maxResultSize);
            try (ResultSet rows = statement.executeQuery(sql)) {
                int columnCount = rows.getMetaData().getColumnCount();
                while (rows.next()) {
                    List<@Nullable String> row = new ArrayList<>(columnCount);
                    for (int column = 1; column <= columnCount; column++) {
                        row.add(rows.getString(column));
                    }
                    builder.addRow(row);
                }
            }
            return builder.build();
        }
    }

    /** DuckDB ignores an interrupt that arrives before execution starts, so it is repeated. */
    private static final class Interrupter implements AutoCloseable {
        private final Statement statement;
        private boolean isClosed;

        Interrupter(Statement statement) {
            this.statement = statement;
        }

        synchronized void interruptUntilClosed() {
            if (isClosed) {
                return;
            }
            try {
                statement.cancel();
            } catch (SQLException e) {
                LOG.warn("Cannot interrupt a residual", e);
            }
            CompletableFuture.delayedExecutor(INTERRUPT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(this::interruptUntilClosed);
        }

        @Override
        public synchronized void close() {
            isClosed = true;
        }
    }
}
