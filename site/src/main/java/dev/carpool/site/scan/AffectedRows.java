package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.protocol.TransferKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The source rows whose contribution to a definition can differ between two versions: those that changed, and those
 * with a lookup whose key has changed aggregate rows. All other rows contribute equally at both versions.
 */
final class AffectedRows {
    private final ScanInputs inputs;
    private final TransferKey key;
    private final Map<String, IntRanges> changedDatesByTable;
    private final Map<String, Optional<String>> changedKeysSqlByTable = new HashMap<>();

    /** {@code changedDatesByTable} has the site tables that changed between the key's versions. */
    AffectedRows(ScanInputs inputs, TransferKey key, Map<String, IntRanges> changedDatesByTable) {
        this.inputs = inputs;
        this.key = key;
        this.changedDatesByTable = changedDatesByTable;
    }

    /** Returns whether a table that some expressions look up may have changed. It runs no statement. */
    boolean haveLookupsChanged(Stream<Expression> expressions) {
        return expressions.flatMap(Expressions::streamLookups).anyMatch(lookup -> hasChanged(lookup.table()));
    }

    /** Returns the affected rows of a table source as they are at one of the two versions. */
    String getRowsSql(long version) {
        String differenceSql = inputs.reader().getDifferenceSql(getSourceTable(), key.fromVersion(), key.toVersion());
        String changedSql = inputs.restrictRows(
                "(SELECT * EXCLUDE (\"$weight\") FROM %s AS d WHERE \"$weight\" %s 0)"
                        .formatted(differenceSql, version == key.toVersion() ? ">" : "<"),
                getChangedDates());
        return haveLookupsChanged()
                ? "(%s UNION ALL %s)"
                        .formatted(
                                filterByChangedLookups(changedSql, false),
                                filterByChangedLookups(inputs.getRowsSql(version, key.dates()), true))
                : changedSql;
    }

    /** Returns a superset of the dates of the affected rows. */
    IntRanges getDates() {
        return haveLookupsChanged() ? key.dates() : getChangedDates();
    }

    private String getSourceTable() {
        return ((Source.Table) key.definition().source()).name();
    }

    private IntRanges getChangedDates() {
        Source source = key.definition().source();
        Optional<String> datedTable = source.findDatedTable();
        if (source instanceof Source.Derived derived
                && derived.inputs().keySet().stream()
                        .anyMatch(table -> !datedTable.equals(Optional.of(table))
                                && hasChanged(table)
                                && readsChangedRows(derived, table))) {
            return key.dates();
        }
        IntRanges dates =
                datedTable.map(changedDatesByTable::get).orElse(IntRanges.EMPTY).intersect(key.dates());
        return source instanceof Source.Derived derived && !dates.isEmpty()
                ? dates.intersect(
                        findDatesWithReadChanges(derived, inputs.catalog().getTable(datedTable.orElseThrow())))
                : dates;
    }

    /** A source that looks up only this site's row of a table is not affected when another site's row changes. */
    private boolean readsChangedRows(Source.Derived derived, String table) {
        Source.Grouping grouping = derived.structure().grouping();
        if (grouping == null || !inputs.catalog().getTable(table).isReference()) {
            return true;
        }
        List<List<Expression>> keys = Stream.of(
                        grouping.definition().streamExpressions(),
                        grouping.conjuncts().stream(),
                        grouping.outputs().stream())
                .flatMap(expressions -> expressions)
                .flatMap(Expressions::streamLookups)
                .filter(lookup -> lookup.table().equals(table))
                .map(Lookup::key)
                .distinct()
                .toList();
        return !keys.equals(List.of(List.of(AggregateRows.SITE)))
                || findChangedKeysSql(table)
                        .filter(sql -> inputs.hasRows("FROM (%s) AS c(k) WHERE k = %d".formatted(sql, inputs.siteId())))
                        .isPresent();
    }

    /** A derived source is computed again in full, so this excludes updates of columns that it does not read. */
    private IntRanges findDatesWithReadChanges(Source.Derived derived, TableSchema table) {
        String date = table.findDateColumn().orElseThrow().name();
        String sql = "SELECT DISTINCT %s FROM %s AS c GROUP BY %s HAVING sum(\"$weight\") <> 0"
                .formatted(
                        DateRanges.toDateSql(table.getColumn(date)),
                        inputs.reader().getDifferenceSql(table.name(), key.fromVersion(), key.toVersion()),
                        Stream.concat(Stream.of(date), derived.inputs().getOrDefault(table.name(), List.of()).stream())
                                .distinct()
                                .map(table::getColumn)
                                .map(HistoryTable::getIdentitySql)
                                .collect(Collectors.joining(", ")));
        return queryDates(sql);
    }

    private IntRanges queryDates(String sql) {
        return IntRanges.from(inputs.call(connection -> Database.query(connection, sql, row -> row.getInt(1))).stream()
                .mapToInt(Integer::intValue));
    }

    private boolean haveLookupsChanged() {
        return streamLookups()
                .anyMatch(lookup -> findChangedKeysSql(lookup.table()).isPresent());
    }

    /**
     * Selects the rows that have, or have not, a lookup whose key has changed aggregate rows. Evaluating the keys at
     * fromVersion suffices: a key can differ at toVersion only if a lookup inside it changed, and that lookup selects
     * the row.
     */
    private String filterByChangedLookups(String rowsSql, boolean hasChangedLookup) {
        LookupJoins joins = inputs.createJoins(key.fromVersion());
        String conditionSql = streamLookups()
                .flatMap(lookup -> findChangedKeysSql(lookup.table())
                        .map(keysSql -> "(%s) IN (%s)"
                                .formatted(
                                        lookup.key().stream().map(joins::toSql).collect(Collectors.joining(", ")),
                                        keysSql))
                        .stream())
                .distinct()
                .collect(Collectors.joining(" OR "));
        // DuckDB plans a bare IN as a semi-join, and pushes its keys into the scan.
        return "(SELECT i.*%s WHERE (%s) %s)"
                .formatted(joins.getFromSql(rowsSql), conditionSql, hasChangedLookup ? "" : "IS NOT TRUE");
    }

    private Optional<String> findChangedKeysSql(String table) {
        return changedKeysSqlByTable.computeIfAbsent(
                table,
                _ -> hasChanged(table) ? createChangedKeysSql(inputs.catalog().getTable(table)) : Optional.empty());
    }

    private Optional<String> createChangedKeysSql(TableSchema table) {
        String keySql =
                table.primaryKey().stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
        if (table.isReference()) {
            return Optional.of(getReferenceChangesSql(table.name()).stream()
                    .map(changesSql -> "SELECT %s FROM %s AS c".formatted(keySql, changesSql))
                    .collect(Collectors.joining(" UNION ")));
        }
        Stream<String> columns = streamLookups()
                .filter(lookup -> lookup.table().equals(table.name()))
                .map(Lookup::column);
        String sql = "SELECT %s FROM %s AS c GROUP BY %s HAVING sum(\"$weight\") <> 0"
                .formatted(
                        keySql,
                        inputs.reader().getDifferenceSql(table.name(), key.fromVersion(), key.toVersion()),
                        Stream.concat(table.primaryKey().stream(), columns)
                                .distinct()
                                .map(table::getColumn)
                                .map(HistoryTable::getIdentitySql)
                                .collect(Collectors.joining(", ")));
        return Optional.of(sql).filter(inputs::hasRows);
    }

    private boolean hasChanged(String table) {
        return inputs.catalog().getTable(table).isReference()
                ? !getReferenceChangesSql(table).isEmpty()
                : changedDatesByTable.containsKey(table);
    }

    private List<String> getReferenceChangesSql(String table) {
        return inputs.references().getChangesSql(table, key.getEarlierVersion(), key.getLaterVersion());
    }

    private Stream<Lookup> streamLookups() {
        return key.definition().streamExpressions().flatMap(Expressions::streamLookups);
    }
}
