package dev.carpool.storage.replica;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The DuckDB schema that holds a node's replicas of reference tables. */
public final class HistorySchema {
    /** Queries may still hold the SQL of a replaced table, so it is dropped only after this time. */
    private static final Duration DROP_DELAY = Duration.ofHours(1);

    private final Database database;
    private final AtomicLong tableCount = new AtomicLong();
    private final Deque<RetiredTable> retiredTables = new ArrayDeque<>();

    private record RetiredTable(HistoryTable table, long retiredAtNanos) {}

    /** Starts empty. */
    public HistorySchema(Database database) {
        this(database, List.of());
    }

    /** Drops the tables of an earlier process, except for {@code keptTableIds}. */
    public HistorySchema(Database database, Collection<Long> keptTableIds) {
        this.database = database;
        database.execute("CREATE SCHEMA IF NOT EXISTS reference");
        for (long id : database.query(
                "SELECT CAST(substr(table_name, 2) AS BIGINT) FROM duckdb_tables() WHERE schema_name = 'reference' AND table_name ~ 't[0-9]+'",
                row -> row.getLong(1))) {
            tableCount.accumulateAndGet(id, Math::max);
            if (!keptTableIds.contains(id)) {
                database.execute(new HistoryTable(id, List.of()).getDropSql());
            }
        }
    }

    /** Creates an empty table in the caller's transaction. */
    public HistoryTable createTable(Connection connection, List<ColumnSchema> columns) throws SQLException {
        HistoryTable table = new HistoryTable(tableCount.incrementAndGet(), columns);
        Database.execute(connection, table.getCreateSql());
        table.addSignColumns(connection);
        return table;
    }

    /** Marks a table as replaced, and drops the tables that were replaced long ago. */
    public synchronized void retireTable(HistoryTable table) {
        long now = System.nanoTime();
        retiredTables.addLast(new RetiredTable(table, now));
        while (now - retiredTables.getFirst().retiredAtNanos() > DROP_DELAY.toNanos()) {
            database.execute(retiredTables.removeFirst().table().getDropSql());
        }
    }
}
