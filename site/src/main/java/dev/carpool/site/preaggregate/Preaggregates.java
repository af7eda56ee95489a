package dev.carpool.site.preaggregate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * A site's pre-aggregates as scans see them: it matches definitions, and records the demand that none serves.
 * {@link PreaggregateMaintenance} changes the set. It is thread-safe.
 */
public final class Preaggregates {
    private static final int MAX_DEMAND_BYTES = 1 << 20;

    private final Catalog catalog;
    private volatile Catalog lookupCatalog = Catalog.of(List.of());
    private final VersionedStore store;
    private final PreaggregateTables tables;
    private final Map<Long, Preaggregate> preaggregatesById = new ConcurrentHashMap<>();
    private final Map<Long, Long> usedAtNanosById = new ConcurrentHashMap<>();
    private final Cache<AggregateDefinition, Long> scannedRowsByDemand = Caffeine.newBuilder()
            .maximumWeight(MAX_DEMAND_BYTES)
            .weigher((AggregateDefinition demand, Long _) -> HeapSize.weighEntry(demand, 0))
            .expireAfterAccess(Duration.ofDays(1))
            .executor(Runnable::run)
            .build();
    private volatile Map<String, TableStatistics> statistics = Map.of();

    /**
     * The computation of a definition from a pre-aggregate's signed aggregate rows. Aggregate rows with a row count of
     * 0 can result.
     */
    public record Match(long id, long aggregateRowCount, Rollup rollup) {}

    /** A pre-aggregate at one version, with the history that leads there pinned until it is closed. */
    public final class OpenAggregateRows implements AutoCloseable {
        private final Preaggregate state;
        private final StoreReader reader;
        private final long version;

        private OpenAggregateRows(Preaggregate state, StoreReader reader, long version) {
            this.state = state;
            this.reader = reader;
            this.version = version;
        }

        /** Returns a relation of signed aggregate rows that add up to those of some dates. */
        public String getSql(IntRanges dates) {
            return tables.getAggregateRowsSql(state, reader, version, dates);
        }

        /** Returns the version that the stored aggregate rows had reached when this was opened. */
        public long getStoredVersion() {
            return state.version();
        }

        /** Returns a relation of the aggregate rows that were stored after one stored version, or 0, up to another. */
        public String getStoredSql(long afterVersion, long toVersion, IntRanges dates) {
            return tables.getStoredSql(state, afterVersion, toVersion, dates);
        }

        /** Returns a relation of the signed aggregate rows that lead here from {@link #getStoredVersion} or a later one. */
        public Optional<String> findDifferenceSql(long storedVersion, IntRanges dates) {
            return tables.findDifferenceSql(state, reader, storedVersion, version, dates);
        }

        /** Returns the latest part of the table's dates, and all later ones. */
        public IntRanges getRecentDates(double share) {
            return findStatistics(state.getTable())
                    .map(TableStatistics::dates)
                    .filter(dates -> !dates.isEmpty())
                    .map(dates -> DateRanges.selectLatest(dates, (long) Math.ceil(share * (double) dates.getSize())))
                    .orElse(IntRanges.EMPTY);
        }

        public long getId() {
            return state.id();
        }

        public long estimateAggregateRowCount(IntRanges dates) {
            return (long) (estimateShare(state.getTable(), dates) * (double) state.getAggregateRowCount());
        }

        /** Returns the columns of {@link AggregateRows}, with the types in which they are stored. */
        public List<Column> getColumns() {
            return PreaggregateTables.getColumns(state.definition());
        }

        public AggregateDefinition getDefinition() {
            return state.definition();
        }

        public Column getDateKey() {
            return tables.getDateKey(state.definition());
        }

        /** Returns the roll-up of a definition that this pre-aggregate matched. */
        public Rollup createRollup(AggregateDefinition definition) {
            Rollup rollup = findRollup(state, Coarsenings.rewrite(definition), definition)
                    .orElseThrow();
            List<Column> columns = PreaggregateTables.getColumns(state.definition());
            List<Column> wideColumns = AggregateRows.getColumns(state.definition());
            return new Rollup(
                    definition,
                    rollup.predicate(),
                    rollup.keys(),
                    rollup.weight(),
                    rollup.terms().stream()
                            .map(term -> new Rollup.Term(
                                    term.kind(),
                                    term.partial() == null ? null : columns.get(wideColumns.indexOf(term.partial())),
                                    term.arguments(),
                                    term.filter()))
                            .toList());
        }

        /** Replaces each key column by its expression over the table's rows, and each other column by a unique one. */
        public Expression toSourceExpression(Expression expression) {
            if (!(expression instanceof Column column)) {
                return expression.mapChildren(this::toSourceExpression);
            }
            int index = AggregateRows.getColumns(state.definition()).indexOf(column);
            return index >= 0 && index < state.definition().keys().size()
                    ? state.definition().keys().get(index)
                    : new Column("$" + column.name(), column.type());
        }

        @Override
        public void close() {
            reader.close();
        }
    }

    Preaggregates(Catalog catalog, VersionedStore store, PreaggregateTables tables) {
        this.store = store;
        this.catalog = catalog;
        this.tables = tables;
        // Unlike a hub, a site can look up its own tables from the keys of an aggregate row.
        catalog.subscribe(current -> lookupCatalog = Catalog.of(current.tables().stream()
                .map(table -> new TableSchema(table.name(), table.columns(), table.primaryKey(), null))
                .toList()));
    }

    /** Returns the smallest pre-aggregate that covers a definition. */
    public Optional<Match> findMatch(long incarnation, AggregateDefinition definition) {
        if (!definition.isAdditive() || preaggregatesById.isEmpty()) {
            return Optional.empty();
        }
        AggregateDefinition rewritten = Coarsenings.rewrite(definition);
        Optional<Match> match = preaggregatesById.values().stream()
                .filter(preaggregate -> preaggregate.incarnation() == incarnation)
                .sorted(Comparator.comparingLong(Preaggregate::getAggregateRowCount))
                .flatMap(preaggregate -> findRollup(preaggregate, rewritten, definition).stream()
                        .map(rollup -> new Match(preaggregate.id(), preaggregate.getAggregateRowCount(), rollup)))
                .findFirst();
        match.ifPresent(found -> usedAtNanosById.replace(found.id(), System.nanoTime()));
        return match;
    }

    /** Returns the ids of the pre-aggregates, the smallest first. */
    public List<Long> getIds() {
        return getAll().stream()
                .sorted(Comparator.comparingLong(Preaggregate::getAggregateRowCount))
                .map(Preaggregate::id)
                .toList();
    }

    /** Returns the keys of all pre-aggregates of a table. */
    public Set<Expression> getKeys(String table) {
        return getAll().stream()
                .filter(preaggregate -> preaggregate.getTable().equals(table))
                .flatMap(preaggregate -> preaggregate.definition().keys().stream())
                .collect(Collectors.toSet());
    }

    /** Opens the aggregate rows at the version that they hold. */
    public Optional<OpenAggregateRows> openAggregateRows(long id) {
        return Optional.ofNullable(preaggregatesById.get(id)).flatMap(state -> openAggregateRows(id, state.version()));
    }

    /** Returns nothing if the pre-aggregate was dropped after its match, or the history since its version is gone. */
    public Optional<OpenAggregateRows> openAggregateRows(long id, long version) {
        Preaggregate state = preaggregatesById.get(id);
        if (state == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    new OpenAggregateRows(state, store.openReader(Math.min(state.version(), version)), version));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns a table's statistics as of the last maintenance, without blocking. */
    public Optional<TableStatistics> findStatistics(String table) {
        return Optional.ofNullable(statistics.get(table));
    }

    /** Returns the share of a table's rows that some dates have, assuming that all dates have equally many. */
    public double estimateShare(String table, IntRanges dates) {
        return findStatistics(table)
                .map(known ->
                        (double) Math.max(1, dates.intersect(known.dates()).getSize())
                                / (double) Math.max(1, known.dates().getSize()))
                .orElse(1.0);
    }

    /** Records that a scan read {@code rowCount} rows of its table, since it had no match. */
    public void recordMiss(AggregateDefinition definition, long rowCount) {
        if (definition.isAdditive() && definition.source() instanceof Source.Table(String table)) {
            catalog.getTable(table)
                    .findDateColumn()
                    .map(date -> ScanDemand.createPreaggregateDefinition(
                            Coarsenings.rewrite(definition), new Column(date.name(), date.type())))
                    .ifPresent(demand -> scannedRowsByDemand.asMap().merge(demand, rowCount, Long::sum));
        }
    }

    void setStatistics(Map<String, TableStatistics> newStatistics) {
        statistics = newStatistics;
    }

    Map<AggregateDefinition, Long> getScannedRowsByDemand() {
        return scannedRowsByDemand.asMap();
    }

    List<Preaggregate> getAll() {
        return List.copyOf(preaggregatesById.values());
    }

    Duration getIdleTime(long id) {
        long now = System.nanoTime();
        return Duration.ofNanos(now - usedAtNanosById.getOrDefault(id, now));
    }

    void put(Preaggregate preaggregate) {
        usedAtNanosById.putIfAbsent(preaggregate.id(), System.nanoTime());
        preaggregatesById.put(preaggregate.id(), preaggregate);
    }

    void remove(long id) {
        preaggregatesById.remove(id);
        usedAtNanosById.remove(id);
    }

    private Optional<Rollup> findRollup(
            Preaggregate preaggregate, AggregateDefinition rewritten, AggregateDefinition original) {
        return Rollup.fromAggregateRows(preaggregate.definition(), rewritten, lookupCatalog)
                .map(rollup -> restoreOrder(rollup, original));
    }

    /** Returns a roll-up of the rewritten definition with the keys and measures in the original's order. */
    private static Rollup restoreOrder(Rollup rollup, AggregateDefinition original) {
        List<Expression> keys = rollup.target().keys();
        List<Measure> measures = rollup.target().measures();
        return new Rollup(
                original,
                rollup.predicate(),
                original.keys().stream()
                        .map(key -> rollup.keys().get(keys.indexOf(Coarsenings.rewrite(key))))
                        .toList(),
                rollup.weight(),
                original.measures().stream()
                        .map(measure -> rollup.terms().get(measures.indexOf(Coarsenings.rewrite(measure))))
                        .toList());
    }
}
