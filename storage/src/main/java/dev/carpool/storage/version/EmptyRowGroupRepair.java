package dev.carpool.storage.version;

import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreState.Incarnation;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Upgrades a store that was written without {@link RowInserts}. Its history may have an empty row group, and the hubs and
 * pre-aggregates may lack the removals that one has hidden.
 */
final class EmptyRowGroupRepair {
    /** The last {@link StoreState#formatVersion} that needs the repair. */
    static final int LAST_FORMAT_VERSION = 3;

    private static final Logger LOGGER = LoggerFactory.getLogger(EmptyRowGroupRepair.class);
    private static final long ROW_GROUP_ROW_COUNT = 122_880;

    private EmptyRowGroupRepair() {}

    /** Returns the state to save. No other transaction may be open, or the checkpoint keeps empty row groups. */
    static StoreState repairStore(Database database, StoreState state, Collection<VersionedTable> tables) {
        // DuckDB skips a checkpoint if its WAL is empty.
        database.execute("UPDATE store.state SET json = json; CHECKPOINT");
        Incarnation incarnation = state.incarnation();
        // An incarnation's first number is the time of its start, so only a purge raises oldestVersion above it.
        boolean hasPurgedHistory = state.oldestVersion() > incarnation.firstNumber();
        List<String> suspectTableNames = tables.stream()
                .filter(table -> state.hasCommits(table.getSchema().name()))
                .filter(table -> isSuspect(database, table, hasPurgedHistory))
                .map(table -> table.getSchema().name())
                .toList();
        if (suspectTableNames.isEmpty()) {
            return state;
        }
        LOGGER.info(
                "The hubs discard their data of incarnation={}: an earlier release may have omitted removals from tables={}",
                incarnation.number(),
                suspectTableNames);
        return state.withChangedIncarnation(incarnation.withNumber(incarnation.number() + 1));
    }

    /**
     * After a purge, a small table may once have been large. Only a reference table is then judged by its present size,
     * since a new incarnation of its site also invalidates the joined data of every offline site.
     */
    private static boolean isSuspect(Database database, VersionedTable table, boolean hasPurgedHistory) {
        if (hasPurgedHistory && !table.getSchema().isReference()) {
            return true;
        }
        long liveRowCount = hasPurgedHistory ? countRows(database, table.getLiveSql()) : 0;
        return countRows(database, table.getHistorySql()) + liveRowCount >= ROW_GROUP_ROW_COUNT;
    }

    private static long countRows(Database database, String tableSql) {
        return database.queryLong("SELECT count(*) FROM " + tableSql);
    }
}
