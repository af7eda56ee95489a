package dev.carpool.hub.store;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.segment.SegmentStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which columns one site's change log carries. It is thread-safe. */
public final class LogSubscriptions {
    private static final Logger LOG = LoggerFactory.getLogger(LogSubscriptions.class);

    /** The log of a table that nobody reads may cost its stored size, and at least this, before the table is dropped. */
    private static final long MIN_UNREAD_LOG_BYTES = 1 << 20;

    private final Catalog catalog;
    private final StoreSettings settings;
    private final StoreClock clock;
    private final Map<Subscription, Long> subscribedNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> unreadLogBytes = new ConcurrentHashMap<>();

    private record Subscription(String table, Set<String> columnNames) {}

    LogSubscriptions(Catalog catalog, StoreSettings settings, StoreClock clock) {
        this.catalog = catalog;
        this.settings = settings;
        this.clock = clock;
    }

    /** Puts columns into the log until the subscription timeout, whether or not a segment has them. */
    public void subscribe(String table, Set<String> columnNames) {
        subscribedNanos.put(new Subscription(table, columnNames), clock.getNanos());
        recordRead(table);
    }

    public void recordRead(String table) {
        unreadLogBytes.remove(table);
    }

    void recordLogBytes(String table, long byteCount) {
        unreadLogBytes.merge(table, byteCount, Long::sum);
    }

    /** Returns the columns of the state's segments and of the subscriptions, by table name. */
    Map<String, List<String>> getLoggedColumns(SiteState state) {
        subscribedNanos
                .entrySet()
                .removeIf(entry -> clock.hasElapsed(entry.getValue(), settings.subscriptionTimeout())
                        || !catalog.isCurrent(entry.getKey().table())
                        || !getCurrentColumns(entry.getKey().table())
                                .containsAll(entry.getKey().columnNames()));
        Map<String, Set<String>> columns = new HashMap<>();
        BiConsumer<String, Set<String>> addColumns = (table, names) ->
                columns.computeIfAbsent(table, _ -> new TreeSet<>()).addAll(names);
        // A subscription only keeps columns in the log. They enter it through SiteStore.extendLog.
        subscribedNanos.keySet().stream()
                .filter(key -> state.getTable(key.table())
                        .getLog()
                        .startVersions()
                        .keySet()
                        .containsAll(key.columnNames()))
                .forEach(key -> addColumns.accept(key.table(), key.columnNames()));
        state.tables()
                .forEach((table, replica) ->
                        replica.getDatesByColumns().keySet().forEach(names -> addColumns.accept(table, names)));
        return columns.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> List.copyOf(entry.getValue())));
    }

    /** Removes what a schema change has dropped, and the tables whose log costs more than a new transfer would. */
    SiteState dropUnusableTables(SiteState state) {
        return state.updateTables((table, replica) -> {
            long logBytes = unreadLogBytes.getOrDefault(table, 0L);
            if (logBytes > MIN_UNREAD_LOG_BYTES
                    && logBytes
                            > SegmentStore.sumBytes(
                                    replica.getSegments().stream().map(ColumnSegment::getRows))) {
                LOG.info(
                        "Dropping a table that has changed much and was not read: table={}, log_bytes={}",
                        table,
                        logBytes);
                unreadLogBytes.remove(table);
                return TableReplica.EMPTY;
            }
            return replica.retainColumns(getCurrentColumns(table));
        });
    }

    private Set<String> getCurrentColumns(String table) {
        return catalog.tables().stream()
                .filter(schema -> schema.name().equals(table))
                .flatMap(schema -> schema.getReadableColumns().stream().map(ColumnSchema::name))
                .collect(Collectors.toSet());
    }
}
