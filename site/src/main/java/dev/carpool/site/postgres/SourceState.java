package dev.carpool.site.postgres;

import dev.carpool.core.catalog.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one {@link ReplicationSession} leaves for the next, and for the site's health report. */
final class SourceState {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceState.class);
    static final String WAL_WARNING =
            "max_slot_wal_keep_size is -1, so the replication slot can fill PostgreSQL's disk while the site is down:"
                    + " run ALTER SYSTEM SET max_slot_wal_keep_size = '10GB', then SELECT pg_reload_conf()";

    final Heartbeats heartbeats = new Heartbeats();
    /** The tables whose stream has contradicted the catalog. Only the source's thread uses it. */
    final Map<String, RepairScope> tablesToRepair = new HashMap<>();

    /** How many copies have lost their connection since one last succeeded. Only the source's thread uses it. */
    int copyConnectionLossCount;

    /** By an added table's name, the open transactions that may have written it before it was published. */
    final Map<String, TableBlock> unpublishedWriters = new ConcurrentHashMap<>();

    /** By name, the tables that sessions leave out. A later session takes their changes from the slot, which retains them. */
    final Map<String, TableBlock> suspendedTables = new ConcurrentHashMap<>();

    /** By table and column name, the last commit before the source got a column whose default the site had served. */
    final Map<List<String>, Long> lastDefaultedVersions = new ConcurrentHashMap<>();

    volatile @Nullable BackfillProgress backfillProgress;
    volatile @Nullable String copyError;
    /** Why an added column or table cannot be read. The site follows the others meanwhile. */
    volatile @Nullable String additionError;

    volatile List<String> absentTables = List.of();
    volatile List<String> warnings = List.of();
    volatile List<String> identityWarnings = List.of();

    void setCatalog(SourceCatalog catalog, List<TableSchema> schemas) {
        absentTables = schemas.stream()
                .filter(schema -> !catalog.hasTable(schema) && !catalog.isUnlogged(schema))
                .map(TableSchema::declaredName)
                .toList();
        List<String> newWarnings = new ArrayList<>(catalog.hasWalLimit() ? List.of() : List.of(WAL_WARNING));
        for (String name : catalog.unloggedNames()) {
            newWarnings.add(
                    "table \"%s\" is unlogged, so PostgreSQL does not replicate it until ALTER TABLE ... SET LOGGED"
                            .formatted(name));
        }
        newWarnings.stream().filter(warning -> !warnings.contains(warning)).forEach(LOGGER::warn);
        warnings = List.copyOf(newWarnings);
    }
}
