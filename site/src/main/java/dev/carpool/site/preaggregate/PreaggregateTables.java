package dev.carpool.site.preaggregate;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.StoredAggregates;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pre-aggregates in the site's database: a table of aggregate rows for each, and a registry that changes in the same
 * transactions. Each aggregate row has the version that added it, so a reader of an earlier state ignores later appends.
 */
final class PreaggregateTables {
    private static final Logger LOG = LoggerFactory.getLogger(PreaggregateTables.class);

    /** A new format gets a new schema name. */
    static final String SCHEMA = "preaggregates_v1";

    /** DuckDB reads wider decimals several times slower, so a column with larger sums is not a measure. */
    static final int SUM_PRECISION = 18;

    /** An empty table that gets a new name whenever the results of a Java function change. */
    static final String FUNCTIONS_MARKER = "functions_v2";

    private static final Column WEIGHT = new Column(StoreReader.WEIGHT_COLUMN, SqlType.BIGINT);

    private final Database database;
    private final Catalog catalog;

    PreaggregateTables(Database database, Catalog catalog) {
        this.database = database;
        this.catalog = catalog;
    }

    /** Returns the registered pre-aggregates, and drops the tables of unfinished builds. */
    List<Preaggregate> load() {
        database.execute("""
                CREATE SCHEMA IF NOT EXISTS %1$s;
                CREATE TABLE IF NOT EXISTS %1$s.registry (id BIGINT, json VARCHAR);
                CREATE TABLE IF NOT EXISTS %1$s.selections (incarnation BIGINT, table_name VARCHAR)""".formatted(SCHEMA));
        unregisterOutdated();
        List<Preaggregate> preaggregates = readRegistry();
        Set<Long> ids = preaggregates.stream().map(Preaggregate::id).collect(Collectors.toSet());
        database
                .query(
                        "SELECT substr(table_name, 7) FROM duckdb_tables() WHERE schema_name = ? AND table_name LIKE 'cells%'",
                        row -> Long.parseLong(row.getString(1)), SCHEMA)
                .stream()
                .filter(id -> !ids.contains(id))
                .forEach(this::drop);
        return preaggregates;
    }

    /** Removes the pre-aggregates that were computed with other time zone rules, or with other results of Java functions. */
    private void unregisterOutdated() {
        readRegistry().stream()
                .filter(preaggregate -> StoredAggregates.hasOtherZoneRules(preaggregate.definition()))
                .forEach(preaggregate -> unregister(preaggregate.id()));
        String markerSql = "FROM duckdb_tables() WHERE schema_name = ? AND table_name = ?";
        if (database.query(markerSql, _ -> true, SCHEMA, FUNCTIONS_MARKER).isEmpty()) {
            readRegistry().stream()
                    .filter(preaggregate -> StoredAggregates.callsJavaFunction(preaggregate.definition()))
                    .forEach(preaggregate -> unregister(preaggregate.id()));
            database.execute("CREATE TABLE %s.%s (unused BOOLEAN)".formatted(SCHEMA, FUNCTIONS_MARKER));
        }
    }

    private List<Preaggregate> readRegistry() {
        return database.query("SELECT json FROM %s.registry".formatted(SCHEMA), row -> row.getString(1)).stream()
                .flatMap(json -> parseMetadata(json, Preaggregate.class).stream())
                .toList();
    }

    /** Returns whether a table's initial pre-aggregates were all built. */
    boolean isSelected(long incarnation, String table) {
        String sql = "FROM %s.selections WHERE incarnation = ? AND table_name = ?".formatted(SCHEMA);
        return !database.query(sql, _ -> true, incarnation, table).isEmpty();
    }

    void markSelected(long incarnation, String table) {
        database.execute("""
                DELETE FROM %1$s.selections WHERE table_name = %3$s;
                INSERT INTO %1$s.selections VALUES (%2$d, %3$s)""".formatted(SCHEMA, incarnation, SqlText.quoteLiteral(table)));
    }

    /** Returns the columns of {@link AggregateRows}, with the types in which they are stored. */
    static List<Column> getColumns(AggregateDefinition definition) {
        List<Column> columns = new ArrayList<>(AggregateRows.getColumns(definition));
        columns.subList(definition.keys().size() + 1, columns.size())
                .replaceAll(sum -> new Column(
                        sum.name(), SqlType.numeric(SUM_PRECISION, sum.type().scale())));
        return columns;
    }

    Column getDateKey(AggregateDefinition definition) {
        ColumnSchema date = getDateColumn(definition);
        return AggregateRows.getKeyColumn(definition, definition.keys().indexOf(new Column(date.name(), date.type())));
    }

    /**
     * Builds and registers a pre-aggregate, with one transaction for each batch of dates.
     *
     * @param state the result, except for its aggregate row counts
     * @param aggregateRowsSql returns a SELECT of the aggregate rows of some dates
     */
    Preaggregate build(Preaggregate state, List<IntRanges> dateBatches, Function<IntRanges, String> aggregateRowsSql) {
        String columnsSql = getColumns(state.definition()).stream()
                .map(column -> column.name() + " " + column.type().getDuckDbType())
                .collect(Collectors.joining(", "));
        database.execute("CREATE TABLE %s (%s, version BIGINT)".formatted(getTableSql(state.id()), columnsSql));
        try {
            long aggregateRowCount = 0;
            for (IntRanges dates : dateBatches) {
                String sql = "FROM (%s) WHERE row_count <> 0".formatted(aggregateRowsSql.apply(dates));
                if (dates.getSize() > 1) {
                    sql += " ORDER BY " + getDateKey(state.definition()).name();
                }
                String sortedSql = sql;
                aggregateRowCount += database.callInTransaction(
                        connection -> insertAggregateRows(connection, state.id(), sortedSql, state.version()));
            }
            Preaggregate built = new Preaggregate(
                    state.id(), state.incarnation(), state.definition(), state.version(), aggregateRowCount, 0);
            database.runInTransaction(connection -> saveState(connection, built));
            return built;
        } catch (RuntimeException e) {
            drop(state.id());
            throw e;
        }
    }

    /** Appends the signed aggregate rows that lead to a later version. */
    Preaggregate advance(Preaggregate old, StoreReader reader, long version) {
        return database.callInTransaction(connection -> {
            Optional<String> differenceSql = findDifferenceSql(old, reader, old.version(), version, IntRanges.ALL);
            long aggregateRowCount = differenceSql.isEmpty()
                    ? 0
                    : insertAggregateRows(connection, old.id(), "FROM " + differenceSql.get(), version);
            Preaggregate advanced = new Preaggregate(
                    old.id(),
                    old.incarnation(),
                    old.definition(),
                    version,
                    old.baseAggregateRowCount(),
                    old.appendedAggregateRowCount() + aggregateRowCount);
            saveState(connection, advanced);
            return advanced;
        });
    }

    /** Removes a pre-aggregate from the registry. Its table stays readable until {@link #drop} or a restart. */
    void unregister(long id) {
        database.execute("DELETE FROM %s.registry WHERE id = %d".formatted(SCHEMA, id));
    }

    void drop(long id) {
        unregister(id);
        database.execute("DROP TABLE IF EXISTS " + getTableSql(id));
    }

    /** Returns a relation of signed aggregate rows that add up to those at any readable version. */
    String getAggregateRowsSql(Preaggregate preaggregate, StoreReader reader, long version, IntRanges dates) {
        String storedSql = getStoredSql(preaggregate, 0, preaggregate.version(), dates);
        return findDifferenceSql(preaggregate, reader, preaggregate.version(), version, dates)
                .map(sql -> "(%s UNION ALL %s)".formatted(storedSql, sql))
                .orElse(storedSql);
    }

    /** Returns a relation of the aggregate rows that the states after afterVersion, up to toVersion, added. They never change. */
    String getStoredSql(Preaggregate preaggregate, long afterVersion, long toVersion, IntRanges dates) {
        Column dateKey = getDateKey(preaggregate.definition());
        boolean isNullable = getDateColumn(preaggregate.definition()).isNullable();
        return "(SELECT * EXCLUDE (version) FROM %s WHERE version > %d AND version <= %d AND %s)"
                .formatted(
                        getTableSql(preaggregate.id()),
                        afterVersion,
                        toVersion,
                        DateRanges.toPredicateSql(new ColumnSchema(dateKey.name(), dateKey.type(), isNullable), dates));
    }

    /** Returns a relation of the signed aggregate rows between two versions, unless the table has not changed since either. */
    Optional<String> findDifferenceSql(
            Preaggregate preaggregate, StoreReader reader, long fromVersion, long toVersion, IntRanges dates) {
        String table = preaggregate.getTable();
        if (fromVersion == toVersion || reader.getLastChangeVersion(table) <= Math.min(fromVersion, toVersion)) {
            return Optional.empty();
        }
        AggregateDefinition definition = preaggregate.definition();
        String rowsSql = restrictRows(definition, reader.getDifferenceSql(table, fromVersion, toVersion), dates);
        String castsSql = getColumns(definition).stream()
                .map(column -> "CAST(%s AS %s) AS %1$s"
                        .formatted(column.name(), column.type().getDuckDbType()))
                .collect(Collectors.joining(", "));
        return Optional.of("(SELECT %s FROM (%s))"
                .formatted(
                        castsSql,
                        Rollup.fromRows(definition, WEIGHT).toSql(rowsSql, catalog, UnaryOperator.identity())));
    }

    /** Returns a relation of the rows of a definition's table on some dates. */
    String restrictRows(AggregateDefinition definition, String rowsSql, IntRanges dates) {
        return "(FROM %s WHERE %s)".formatted(rowsSql, DateRanges.toPredicateSql(getDateColumn(definition), dates));
    }

    private ColumnSchema getDateColumn(AggregateDefinition definition) {
        return catalog.getTable(((Source.Table) definition.source()).name())
                .findDateColumn()
                .orElseThrow();
    }

    private static long insertAggregateRows(Connection connection, long id, String aggregateRowsSql, long version)
            throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeLargeUpdate(
                    "INSERT INTO %s SELECT *, %d FROM (%s)".formatted(getTableSql(id), version, aggregateRowsSql));
        }
    }

    private static void saveState(Connection connection, Preaggregate state) throws SQLException {
        Database.execute(connection, "DELETE FROM %s.registry WHERE id = %d".formatted(SCHEMA, state.id()));
        Database.execute(
                connection,
                "INSERT INTO %s.registry VALUES (%d, %s)"
                        .formatted(
                                SCHEMA,
                                state.id(),
                                SqlText.quoteLiteral(
                                        Json.MAPPER.valueToTree(state).toString())));
    }

    /** Derived data whose metadata this release cannot read is dropped and built again. */
    static <T> Optional<T> parseMetadata(String json, Class<T> type) {
        try {
            return Optional.of(Json.MAPPER.readValue(json, type));
        } catch (JsonProcessingException e) {
            LOG.warn("Ignoring unreadable metadata: {}", json, e);
            return Optional.empty();
        }
    }

    private static String getTableSql(long id) {
        return SCHEMA + ".cells_" + id;
    }
}
