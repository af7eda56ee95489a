package dev.carpool.site.scan;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.protocol.TransferKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates the query for the cells that differ between two versions. A source row affects the result if it changed, or
 * if one of its lookups reads a key that changed. Additive cells come from the affected rows alone. Other cells are
 * recomputed at both versions, on the affected dates only if the date is a key.
 */
public final class CellDiff {
    private final Database database;
    private final ScanInputs inputs;
    private final AggregateDefinition definition;
    private final TransferKey key;
    private final Map<String, IntRanges> changedDates;

    /** {@code changedDates} has the site tables that changed between the key's versions. */
    public CellDiff(Database database, ScanInputs inputs, TransferKey key, Map<String, IntRanges> changedDates) {
        this.database = database;
        this.inputs = inputs;
        this.definition = key.definition();
        this.key = key;
        this.changedDates = changedDates;
    }

    /** Returns a SELECT with the columns of {@link Cells}, or nothing if no cell can differ. */
    public Optional<String> findSql() {
        return switch (definition.source()) {
            case Source.Table table -> findTableDiffSql(table.name());
            case Source.Derived derived -> {
                Stream<String> tables = Stream.concat(
                        derived.inputs().keySet().stream(), streamLookups().map(Lookup::table));
                yield tables.anyMatch(this::hasChanged) ? Optional.of(getComparisonSql(key.dates())) : Optional.empty();
            }
        };
    }

    private Optional<String> findTableDiffSql(String table) {
        IntRanges dates = changedDates.getOrDefault(table, IntRanges.EMPTY).intersect(key.dates());
        Optional<String> relookedRowsSql = findRowsWithChangedLookupsSql();
        if (dates.isEmpty() && relookedRowsSql.isEmpty()) {
            return Optional.empty();
        }
        if (definition.isAdditive()) {
            // cells(to rows, to lookups) = cells(from rows, to lookups) + cells(signed changes, to lookups)
            String changesSql = inputs.restrictRows(
                    inputs.reader().getDifferenceSql(table, key.fromVersion(), key.toVersion()), dates);
            List<String> terms = new ArrayList<>();
            terms.add(addSign(inputs.getCellsSql(changesSql, HistoryTable.WEIGHT, key.toVersion()), 1));
            relookedRowsSql.ifPresent(rowsSql -> {
                terms.add(addSign(inputs.getCellsSql(rowsSql, null, key.toVersion()), 1));
                terms.add(addSign(inputs.getCellsSql(rowsSql, null, key.fromVersion()), -1));
            });
            return Optional.of(getSignedSumSql(terms));
        }
        Optional<Column> dateKey = inputs.findDateColumn().filter(definition.keys()::contains);
        if (dateKey.isEmpty()) {
            return Optional.of(getComparisonSql(key.dates()));
        }
        IntRanges relookedDates = relookedRowsSql
                .map(rowsSql -> queryDates(dateKey.get(), rowsSql))
                .orElse(IntRanges.EMPTY);
        return Optional.of(getComparisonSql(dates.union(relookedDates)));
    }

    /**
     * Returns the rows at fromVersion for which a lookup's key has changed cells. Evaluating the keys at fromVersion
     * suffices: a key can differ at toVersion only if a lookup inside it changed, and that one selects the row.
     */
    private Optional<String> findRowsWithChangedLookupsSql() {
        LookupJoins joins = inputs.createJoins(key.fromVersion());
        Map<String, Optional<String>> changedKeysSql = new HashMap<>();
        Set<String> conditions = new LinkedHashSet<>();
        streamLookups()
                .forEach(lookup -> changedKeysSql
                        .computeIfAbsent(lookup.table(), this::findChangedKeysSql)
                        .ifPresent(keysSql -> conditions.add("(%s) IN (%s)"
                                .formatted(
                                        lookup.key().stream().map(joins::toSql).collect(Collectors.joining(", ")),
                                        keysSql))));
        return conditions.isEmpty()
                ? Optional.empty()
                : Optional.of("(SELECT i.*%s WHERE %s)"
                        .formatted(
                                joins.getFromSql(inputs.getRowsSql(key.fromVersion(), key.dates())),
                                String.join(" OR ", conditions)));
    }

    private Optional<String> findChangedKeysSql(String tableName) {
        if (!hasChanged(tableName)) {
            return Optional.empty();
        }
        TableSchema table = inputs.catalog().getTable(tableName);
        String keySql = joinNames(table.primaryKey().stream());
        if (table.isReference()) {
            return Optional.of(getReferenceChangesSql(tableName).stream()
                    .map(changesSql -> "SELECT %s FROM %s AS c".formatted(keySql, changesSql))
                    .collect(Collectors.joining(" UNION ")));
        }
        Stream<String> columns = streamLookups()
                .filter(lookup -> lookup.table().equals(tableName))
                .map(Lookup::column);
        String sql = "SELECT %s FROM %s AS c GROUP BY %s HAVING sum(\"$weight\") <> 0"
                .formatted(
                        keySql,
                        inputs.reader().getDifferenceSql(tableName, key.fromVersion(), key.toVersion()),
                        joinNames(Stream.concat(table.primaryKey().stream(), columns)));
        return Optional.of(sql).filter(_ -> database.queryLong("SELECT count(*) FROM (" + sql + ")") > 0);
    }

    private boolean hasChanged(String table) {
        return inputs.catalog().getTable(table).isReference()
                ? !getReferenceChangesSql(table).isEmpty()
                : changedDates.containsKey(table);
    }

    private List<String> getReferenceChangesSql(String table) {
        return inputs.references().getChangesSql(table, key.getEarlierVersion(), key.getLaterVersion());
    }

    private IntRanges queryDates(Column dateColumn, String rowsSql) {
        String sql = "SELECT DISTINCT %s - DATE '1970-01-01' FROM %s AS r"
                .formatted(quoteIdentifier(dateColumn.name()), rowsSql);
        return IntRanges.from(database.query(sql, row -> row.getInt(1)).stream().mapToInt(Integer::intValue));
    }

    /** Recomputes the cells of some dates at both versions. */
    private String getComparisonSql(IntRanges dates) {
        List<String> terms = List.of(
                addSign(inputs.getSnapshotCellsSql(key.toVersion(), dates), 1),
                addSign(inputs.getSnapshotCellsSql(key.fromVersion(), dates), -1));
        if (definition.isAdditive()) {
            return getSignedSumSql(terms);
        }
        return combineTerms(
                terms,
                column -> {
                    String value = "min(c.%s) FILTER (WHERE sign > 0)".formatted(column.name());
                    return isExtremum(column) ? value : "coalesce(" + value + ", 0)";
                },
                column -> "min(c.%1$s) FILTER (WHERE sign > 0) IS DISTINCT FROM min(c.%1$s) FILTER (WHERE sign < 0)"
                        .formatted(column.name()));
    }

    private String getSignedSumSql(List<String> terms) {
        Function<Column, String> sumSql =
                column -> "sum(CASE WHEN sign > 0 THEN c.%1$s ELSE -c.%1$s END)".formatted(column.name());
        return combineTerms(terms, sumSql, column -> sumSql.apply(column) + " <> 0");
    }

    /** Groups signed cells by their keys, and keeps the groups in which some value differs. */
    private String combineTerms(
            List<String> terms, Function<Column, String> valueSql, Function<Column, String> differsSql) {
        List<Column> columns = Cells.getColumns(definition);
        int keyCount = definition.keys().size();
        List<String> keyNames =
                columns.subList(0, keyCount).stream().map(Column::name).toList();
        List<Column> values = columns.subList(keyCount, columns.size());
        Stream<String> outputs = values.stream()
                .map(column -> "CAST(%s AS %s) AS %s"
                        .formatted(valueSql.apply(column), column.type().getDuckDbType(), column.name()));
        return "SELECT %s FROM (%s) AS c GROUP BY (%s) HAVING %s"
                .formatted(
                        Stream.concat(keyNames.stream(), outputs).collect(Collectors.joining(", ")),
                        String.join(" UNION ALL ", terms),
                        String.join(", ", keyNames),
                        values.stream().map(differsSql).collect(Collectors.joining(" OR ")));
    }

    private boolean isExtremum(Column column) {
        return IntStream.range(0, definition.measures().size())
                .filter(index -> Cells.getMeasureColumn(definition, index).equals(column))
                .mapToObj(index -> definition.measures().get(index).kind())
                .anyMatch(kind -> kind == Measure.Kind.MIN || kind == Measure.Kind.MAX);
    }

    private Stream<Lookup> streamLookups() {
        return definition.streamExpressions().flatMap(Expressions::streamLookups);
    }

    private static String addSign(String cellsSql, int sign) {
        return "SELECT *, %d AS sign FROM (%s)".formatted(sign, cellsSql);
    }

    private static String joinNames(Stream<String> names) {
        return names.distinct().map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
    }
}
