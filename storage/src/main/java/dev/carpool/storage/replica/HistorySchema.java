package dev.carpool.storage.replica;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The DuckDB schema that holds a node's replicas of reference tables. It starts empty, since they can be refetched. */
public final class HistorySchema {
    /** Queries may still hold the SQL of a replaced table, so it is dropped only after this time. */
    private static final Duration DROP_DELAY = Duration.ofHours(1);

    private final Database database;
    private final AtomicLong tableCount = new AtomicLong();
    private final Deque<RetiredTable> retiredTables = new ArrayDeque<>();

    private record RetiredTable(HistoryTable table, long retiredAtNanos) {}

    public HistorySchema(Database database) {
        this.database = database;
        database.execute("DROP SCHEMA IF EXISTS reference CASCADE; CREATE SCHEMA reference");
    }

    /** Creates an empty table in the caller's transaction. */
    public HistoryTable createTable(Connection connection, List<ColumnSchema> columns) throws SQLException {
        HistoryTable table = new HistoryTable("reference.t" + tableCount.incrementAndGet(), columns);
        Database.execute(connection, table.getCreateSql());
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
