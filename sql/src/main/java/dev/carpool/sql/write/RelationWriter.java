package dev.carpool.sql.write;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.AggregateFunctions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Values;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Renders one relation as DuckDB SQL. Columns are numbered in order of appearance, so relations that differ only in
 * their column names give the same text.
 */
public final class RelationWriter {
    private final Catalog catalog;
    private final Map<Column, String> columnNames = new HashMap<>();
    private final Map<String, Set<String>> storedColumns = new TreeMap<>();
    private int aliasCount;

    public RelationWriter(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns a SELECT of the values over the relation, in the order of the keys. */
    public String toQuerySql(Relation relation, List<Expression> values, List<SortKey> keys) {
        Scope scope = openScope(relation);
        List<String> items = IntStream.range(0, values.size())
                .mapToObj(index -> scope.toSql(values.get(index)) + " AS \"$r" + index + '"')
                .toList();
        return scope.toSelect(items, toOrderSql(keys, scope));
    }

    /** Returns a SELECT whose columns have the names that {@link #getColumnName} gives. */
    public String toSql(Relation relation) {
        return switch (relation) {
            case Scan scan -> toScanSql(scan);
            case Project project -> {
                Scope scope = openScope(project.input());
                yield scope.toSelect(
                        project.assignments().stream()
                                .distinct()
                                .map(assignment -> toItem(scope.toSql(assignment.value()), assignment.output()))
                                .toList(),
                        "");
            }
            case Filter _, Join _ -> openScope(relation).toSelect(toNames(relation.getOutput()), "");
            case Apply apply -> {
                Scope scope = openScope(apply.input());
                yield scope.toSelect(
                        Predicates.concat(
                                toNames(apply.input().getOutput()),
                                List.of(toItem(toSubquerySql(apply), apply.output()))),
                        "");
            }
            case Aggregate aggregate -> toAggregateSql(aggregate);
            case Window window -> {
                Scope scope = openScope(window.input());
                List<String> calls = window.calls().stream()
                        .map(call -> toItem(scope.toSql(toCall(call.template(), call.operands())), call.output()))
                        .toList();
                yield scope.toSelect(Predicates.concat(toNames(window.input().getOutput()), calls), "");
            }
            case Sort sort -> {
                Scope scope = openScope(sort.input());
                yield scope.toSelect(
                        toNames(sort.getOutput()),
                        toOrderSql(sort.keys(), scope)
                                + (sort.limit() < 0 ? "" : " LIMIT " + sort.limit())
                                + (sort.offset() > 0 ? " OFFSET " + sort.offset() : ""));
            }
            case SetOperation operation ->
                renameColumns(
                        toSetSql(operation.left(), operation.kind(), operation.isAll(), operation.right()),
                        operation.output());
            case Values values -> toValuesSql(values);
            case TableFunction function ->
                renameColumns(toUnscopedSql(toCall(function.template(), function.operands())), function.output());
            case Recursive recursive -> {
                String name = SqlText.quoteIdentifier(recursive.name());
                String columns = recursive.output().stream()
                        .map(column -> SqlText.quoteIdentifier(column.name()))
                        .collect(Collectors.joining(", "));
                String body = toSetSql(recursive.seed(), SetKind.UNION, recursive.isAll(), recursive.step());
                yield renameColumns(
                        "WITH RECURSIVE %1$s(%2$s) AS (%3$s) SELECT * FROM %1$s".formatted(name, columns, body),
                        recursive.output());
            }
        };
    }

    /** Returns the unquoted name of a column in the generated SQL. */
    public String getColumnName(Column column) {
        return columnNames.computeIfAbsent(column, _ -> "$c" + columnNames.size());
    }

    /** Returns the columns of user tables that the SQL rendered so far reads, by table name. */
    public Map<String, List<String>> getStoredColumns() {
        Map<String, List<String>> result = new TreeMap<>();
        storedColumns.forEach((table, columns) -> result.put(table, List.copyOf(columns)));
        return Collections.unmodifiableMap(result);
    }

    private String toScanSql(Scan scan) {
        catalog.findTable(scan.name()).ifPresent(table -> {
            // A scan of no columns still needs the table's rows.
            Stream<String> names = scan.columns().isEmpty()
                    ? Stream.of(table.columns().getFirst().name())
                    : scan.columns().stream().map(ScanColumn::storedName);
            names.forEach(name -> addStoredColumn(table.name(), name));
        });
        String alias = createAlias();
        List<String> items = scan.columns().stream()
                .map(column -> toItem(alias + "." + SqlText.quoteIdentifier(column.storedName()), column.output()))
                .toList();
        return "SELECT " + toList(items) + " FROM " + SqlText.quoteIdentifier(scan.name()) + " AS " + alias;
    }

    private String toSubquerySql(Apply apply) {
        Relation subquery = apply.subquery();
        Expression comparison = apply.comparison();
        if (comparison == null) {
            return (apply.kind() == ApplyKind.EXISTS ? "EXISTS (" : "(") + toSql(subquery) + ")";
        }
        List<Expression> operands = comparison.getChildren();
        if (comparison instanceof Call call
                && Comparisons.isComparison(call.name())
                && !Predicates.usesAny(operands.getFirst(), subquery.getOutput())
                && Predicates.usesOnly(operands.getLast(), subquery.getOutput())) {
            return "(%s %s ANY (%s))"
                    .formatted(
                            toUnscopedSql(operands.getFirst()),
                            call.name(),
                            toQuerySql(subquery, List.of(operands.getLast()), List.of()));
        }
        return "(CASE WHEN EXISTS (%s) THEN true WHEN EXISTS (%s) THEN NULL ELSE false END)"
                .formatted(
                        toSql(new Filter(subquery, comparison)),
                        toSql(new Filter(subquery, ExpressionFactory.isNull(comparison))));
    }

    private String toAggregateSql(Aggregate aggregate) {
        // The keys are columns of a subquery, so that two keys with equal values stay distinct in grouping sets.
        List<Column> keys = aggregate.keys().stream().map(Assignment::output).toList();
        Map<Expression, Column> operands = new LinkedHashMap<>();
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            calls.add(
                    call.name().equals("grouping")
                            ? call
                            : Relations.mapOperands(call, operand -> {
                                if (operand instanceof Expression.Literal) {
                                    return operand;
                                }
                                // DuckDB evaluates an argument on the rows that FILTER rejects too.
                                Expression filter = call.filter();
                                boolean needsGuard =
                                        filter != null && !operand.equals(filter) && Expressions.canFail(operand);
                                return operands.computeIfAbsent(
                                        needsGuard
                                                ? CaseBranch.createGuard(Objects.requireNonNull(filter), operand)
                                                : operand,
                                        value -> new Column("\0operand" + aliasCount++, value.type()));
                            }));
        }
        List<Assignment> assignments = new ArrayList<>(aggregate.keys());
        operands.forEach((value, column) -> assignments.add(new Assignment(column, value)));
        Scope scope = openScope(Relations.createProject(aggregate.input(), assignments));
        List<String> items = new ArrayList<>(toNames(keys));
        calls.forEach(call -> items.add(toItem(AggregateFunctions.toSql(call, scope::toSql), call.output())));
        if (items.isEmpty()) {
            items.add("count(*)");
        }
        if (Relations.isPlainGroupBy(aggregate)) {
            return scope.toSelect(items, keys.isEmpty() ? "" : " GROUP BY " + toList(toNames(keys)));
        }
        return scope.toSelect(
                items,
                aggregate.groupingSets().stream()
                        .map(set -> "("
                                + String.join(
                                        ", ",
                                        toNames(set.stream().map(keys::get).toList())) + ")")
                        .collect(Collectors.joining(", ", " GROUP BY GROUPING SETS (", ")")));
    }

    private String toSetSql(Relation left, SetKind kind, boolean isAll, Relation right) {
        return "(%s) %s%s (%s)"
                .formatted(
                        toQuerySql(left, List.copyOf(left.getOutput()), List.of()),
                        kind,
                        isAll ? " ALL" : "",
                        toQuerySql(right, List.copyOf(right.getOutput()), List.of()));
    }

    private String toValuesSql(Values values) {
        if (values.rows().isEmpty()) {
            return "SELECT "
                    + toList(values.output().stream()
                            .distinct()
                            .map(column -> toItem(toUnscopedSql(ExpressionFactory.nullOf(column.type())), column))
                            .toList())
                    + " WHERE false";
        }
        return renameColumns(
                values.rows().stream()
                        .map(row -> "("
                                + toList(row.stream().map(this::toUnscopedSql).toList()) + ")")
                        .collect(Collectors.joining(", ", "VALUES ", "")),
                values.output());
    }

    private String renameColumns(String sql, List<Column> output) {
        String names = output.isEmpty() ? "" : "(" + toList(toNames(output)) + ")";
        return "SELECT " + toList(toNames(output)) + " FROM (" + sql + ") AS " + createAlias() + names;
    }

    private Scope openScope(Relation relation) {
        if (relation instanceof Filter filter) {
            Scope scope = openScope(filter.input());
            scope.conjuncts.add(scope.toSql(filter.predicate()));
            return scope;
        }
        return new Scope(relation instanceof Join join ? toJoinSql(join) : toTableSql(relation), relation.getOutput());
    }

    private String toTableSql(Relation relation) {
        return "(" + toSql(relation) + ") AS " + createAlias();
    }

    private String toJoinSql(Join join) {
        if (join.isLateral()) {
            // DuckDB restricts the conditions of lateral outer joins, but not the filters of their right inputs.
            Relation right = Relations.createFilter(join.right(), Predicates.splitConjuncts(join.condition()));
            return toTableSql(join.left()) + " " + join.kind() + " JOIN LATERAL " + toTableSql(right) + " ON true";
        }
        Scope left = new Scope(toTableSql(join.left()), join.left().getOutput());
        Scope right = new Scope(toTableSql(join.right()), join.right().getOutput());
        String condition = toSql(
                join.condition(), lookup -> (Predicates.usesOnly(lookup, left.columns) ? left : right).toSql(lookup));
        return left.from + " " + join.kind() + " JOIN "
                + (right.aliases.isEmpty() ? right.from : "(" + right.from + ")") + " ON " + condition;
    }

    private String toOrderSql(List<SortKey> keys, Scope scope) {
        return keys.isEmpty() ? "" : " ORDER BY " + AggregateFunctions.toOrderSql(keys, scope::toSql);
    }

    private String toSql(Expression expression, Function<Lookup, String> lookupSql) {
        return Expressions.toSql(expression, this::toName, lookupSql);
    }

    /** Renders lookups as scalar subqueries, which are valid wherever their keys are. */
    private String toUnscopedSql(Expression expression) {
        return toSql(expression, lookup -> {
            String alias = createAlias();
            return "(SELECT %s FROM %s AS %s WHERE %s)"
                    .formatted(
                            toLookupColumnSql(lookup, alias),
                            SqlText.quoteIdentifier(lookup.table()),
                            alias,
                            toKeyConditionSql(lookup, alias, this::toUnscopedSql));
        });
    }

    private String toLookupColumnSql(Lookup lookup, String alias) {
        addStoredColumn(lookup.table(), lookup.column());
        return alias + "." + SqlText.quoteIdentifier(lookup.column());
    }

    private String toKeyConditionSql(Lookup lookup, String alias, Function<Expression, String> keySql) {
        List<String> primaryKey = catalog.getTable(lookup.table()).primaryKey();
        primaryKey.forEach(name -> addStoredColumn(lookup.table(), name));
        return IntStream.range(0, primaryKey.size())
                .mapToObj(index -> alias + "." + SqlText.quoteIdentifier(primaryKey.get(index)) + " = "
                        + keySql.apply(lookup.key().get(index)))
                .collect(Collectors.joining(" AND "));
    }

    private void addStoredColumn(String table, String column) {
        storedColumns.computeIfAbsent(table, _ -> new TreeSet<>()).add(column);
    }

    private String createAlias() {
        return "t" + aliasCount++;
    }

    private String toName(Column column) {
        return SqlText.quoteIdentifier(getColumnName(column));
    }

    private List<String> toNames(List<Column> columns) {
        return columns.stream().distinct().map(this::toName).toList();
    }

    private String toItem(String sql, Column output) {
        return sql.equals(toName(output)) ? sql : sql + " AS " + toName(output);
    }

    /** DuckDB needs at least one column. */
    private static String toList(List<String> items) {
        return items.isEmpty() ? "true" : String.join(", ", items);
    }

    private static Expression toCall(String template, List<Expression> operands) {
        return new Call("template", template, operands, SqlType.TEXT, true);
    }

    private record JoinKey(String table, List<Expression> key) {}

    /** The FROM and WHERE clauses of one SELECT. A lookup by its own columns adds a LEFT JOIN. */
    private final class Scope {
        private final StringBuilder from;
        private final Set<Column> columns;
        private final List<String> conjuncts = new ArrayList<>();
        private final Map<JoinKey, String> aliases = new HashMap<>();

        Scope(String fromSql, List<Column> columns) {
            this.from = new StringBuilder(fromSql);
            this.columns = Set.copyOf(columns);
        }

        String toSql(Expression expression) {
            return RelationWriter.this.toSql(
                    expression,
                    lookup -> Predicates.usesOnly(lookup, columns) ? joinLookup(lookup) : toUnscopedSql(lookup));
        }

        String toSelect(List<String> items, String suffix) {
            return "SELECT " + toList(items) + " FROM " + from
                    + (conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts)) + suffix;
        }

        private String joinLookup(Lookup lookup) {
            JoinKey joinKey = new JoinKey(lookup.table(), lookup.key());
            String alias = aliases.get(joinKey);
            if (alias == null) {
                alias = createAlias();
                // Rendering the key adds the joins that it depends on first.
                String condition = toKeyConditionSql(lookup, alias, this::toSql);
                from.append(" LEFT JOIN %s AS %s ON %s"
                        .formatted(SqlText.quoteIdentifier(lookup.table()), alias, condition));
                aliases.put(joinKey, alias);
            }
            return toLookupColumnSql(lookup, alias);
        }
    }
}
