package dev.carpool.sql.write;

import dev.carpool.core.Lists;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.TableScan;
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
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.plan.Relation.With;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Renders one relation as DuckDB SQL. Columns are numbered in order of appearance, so relations that differ only in
 * their column names give the same text.
 */
public final class RelationWriter {
    /** Only the outermost of nested set operations is materialized. */
    private final Set<Relation> setOperands = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Catalog catalog;
    private final Map<Column, String> columnNames = new HashMap<>();
    private final Map<String, Set<String>> storedColumns = new TreeMap<>();
    private int aliasCount;

    public RelationWriter(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns a SELECT of the values over the relation, in the order of the keys. */
    public String toQuerySql(Relation relation, List<Expression> values, List<SortKey> keys) {
        return renderQuery(rewriteForDuckDb(relation), values, keys);
    }

    /** Returns a SELECT whose columns have the names that {@link #getColumnName} gives. */
    public String toSql(Relation relation) {
        return renderRelation(rewriteForDuckDb(relation));
    }

    private static Relation rewriteForDuckDb(Relation relation) {
        Decorrelator decorrelator = new Decorrelator();
        return NestingLimiter.limitNesting(
                new JoinOperandExtractor(decorrelator).rewriteJoins(decorrelator.rewrite(relation)));
    }

    private String renderQuery(Relation relation, List<Expression> values, List<SortKey> keys) {
        FromClause fromClause = createFromClause(relation);
        List<String> items = IntStream.range(0, values.size())
                .mapToObj(index -> fromClause.toSql(values.get(index)) + " AS \"$r" + index + '"')
                .toList();
        return fromClause.toSelect(items, toOrderSql(keys, fromClause));
    }

    private String renderRelation(Relation relation) {
        return switch (relation) {
            case Scan scan -> toScanSql(scan);
            case Project project -> {
                FromClause fromClause = createFromClause(project.input());
                yield fromClause.toSelect(
                        project.assignments().stream()
                                .distinct()
                                .map(assignment -> toItem(fromClause.toSql(assignment.value()), assignment.output()))
                                .toList(),
                        "");
            }
            case Filter _, Join _ -> createFromClause(relation).toSelect(toNames(relation.getOutput()), "");
            case Apply apply -> {
                FromClause fromClause = createFromClause(apply.input());
                yield fromClause.toSelect(
                        Predicates.concat(
                                toNames(apply.input().getOutput()),
                                List.of(toItem(toSubquerySql(apply, fromClause), apply.output()))),
                        "");
            }
            case Aggregate aggregate -> toAggregateSql(aggregate);
            case Window window -> toWindowSql(window);
            case Sort sort -> {
                FromClause fromClause = createFromClause(sort.input());
                String sql = fromClause.toSelect(
                        toNames(sort.getOutput()),
                        toOrderSql(sort.keys(), fromClause)
                                + (sort.limit() < 0 ? "" : " LIMIT " + sort.limit())
                                + (sort.offset() > 0 ? " OFFSET " + sort.offset() : ""));
                // DuckDB pushes the keys of a join below a limit, but not into a materialized table.
                yield Relations.isLimited(sort)
                        ? "SELECT * FROM (WITH \"$%1$s\" AS MATERIALIZED (%2$s) FROM \"$%1$s\")"
                                .formatted(createAlias(), sql)
                        : sql;
            }
            case SetOperation operation -> {
                String sql = renameColumns(
                        toSetSql(operation.left(), operation.kind(), operation.isAll(), operation.right()),
                        operation.output());
                yield operation.isAll() && operation.kind() == SetKind.UNION && !setOperands.contains(operation)
                        ? "SELECT * FROM " + SqlText.toMaterializedSql(sql)
                        : sql;
            }
            case Values values -> toValuesSql(values);
            case TableFunction function -> {
                String template = function.streamTemplate();
                yield template == null
                        ? renderRelation(Decorrelator.expandFunction(
                                new Values(List.of(List.of()), List.of()), function, UnaryOperator.identity()))
                        : renameColumns(
                                toUnscopedSql(toCall(
                                        template, function.lists().getFirst().getChildren())),
                                function.output());
            }
            case Recursive recursive -> toRecursiveSql(recursive);
            case With with ->
                "SELECT * FROM (WITH %s AS MATERIALIZED (%s) %s)"
                        .formatted(
                                toDeclarationSql(with.name(), with.definition().getOutput()),
                                renderRelation(with.definition()),
                                renderRelation(with.body()));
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
        return "SELECT " + toList(items) + " FROM " + toSourceSql(scan) + " AS " + alias;
    }

    private static String toSourceSql(Scan scan) {
        return TableScan.isScanName(scan.name())
                ? TableScan.toToken(
                        scan.name(),
                        Lists.map(
                                scan.columns(),
                                column -> new Column(
                                        column.storedName(), column.output().type())))
                : SqlText.quoteIdentifier(scan.name());
    }

    private String toSubquerySql(Apply apply, FromClause fromClause) {
        if (apply.comparison() instanceof Call comparison) {
            return "(%s %s ANY (%s))"
                    .formatted(
                            fromClause.toSql(comparison.arguments().getFirst()),
                            comparison.name(),
                            renderQuery(
                                    apply.subquery(),
                                    List.of(comparison.arguments().getLast()),
                                    List.of()));
        }
        return (apply.kind() == ApplyKind.EXISTS ? "EXISTS (" : "(") + renderRelation(apply.subquery()) + ")";
    }

    /**
     * The use of a value in one window call, after {@code index} earlier uses of the same value. An argument shares no
     * column with a key of another call, since DuckDB turns -0 into 0 in the columns that it sorts by.
     */
    private record Occurrence(Expression value, int index, boolean isArgument) {}

    /**
     * Gives the operands of each call different columns. DuckDB compares partition keys as sets of one size, so it takes
     * {@code PARTITION BY b, b} for {@code PARTITION BY a, b}.
     */
    private String toWindowSql(Window window) {
        Map<Occurrence, Column> columns = new LinkedHashMap<>();
        List<Assignment> calls = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            List<Expression> operands = new ArrayList<>();
            for (Expression value : call.operands()) {
                boolean isArgument = call.template().indexOf("{" + operands.size() + "}")
                        < call.template().indexOf(" OVER (");
                Occurrence occurrence = new Occurrence(
                        value, Collections.frequency(call.operands().subList(0, operands.size()), value), isArgument);
                operands.add(
                        value instanceof Expression.Literal
                                ? value
                                : columns.computeIfAbsent(occurrence, _ -> createOperandColumn(value)));
            }
            calls.add(new Assignment(call.output(), toCall(call.template(), operands)));
        }
        List<Assignment> passed = Relations.toIdentity(window.input().getOutput());
        List<Assignment> inputs = new ArrayList<>(passed);
        columns.forEach((occurrence, column) -> inputs.add(new Assignment(column, occurrence.value())));
        return renderRelation(new Project(new Project(window.input(), inputs), Predicates.concat(passed, calls)));
    }

    private Column createOperandColumn(Expression value) {
        return new Column("\0operand" + aliasCount++, value.type());
    }

    private String toRecursiveSql(Recursive recursive) {
        String name = SqlText.quoteIdentifier(recursive.name());
        List<Column> output = recursive.output();
        if (recursive.isAll() || output.stream().noneMatch(column -> Comparisons.needsKey(column.type()))) {
            return renameColumns(
                    "WITH RECURSIVE %s AS (%s) SELECT * FROM %s"
                            .formatted(
                                    toDeclarationSql(recursive.name(), output),
                                    toSetSql(recursive.seed(), SetKind.UNION, recursive.isAll(), recursive.step()),
                                    name),
                    output);
        }
        // DuckDB's UNION would keep both 1.0 and 1.00. With USING KEY, a step can read the keys of all earlier rows.
        Function<Relation, String> toKeyedSql = term -> renderQuery(
                term, Predicates.concat(term.getOutput(), List.of(Comparisons.toRowKey(term.getOutput()))), List.of());
        return renameColumns(
                ("WITH RECURSIVE %1$s USING KEY (row_key) AS ((%2$s) UNION ALL (SELECT * FROM (%3$s)"
                                + " WHERE \"$r%4$d\" NOT IN (SELECT row_key FROM recurring.%5$s))) SELECT * FROM %5$s")
                        .formatted(
                                toDeclarationSql(
                                        recursive.name(),
                                        Predicates.concat(output, List.of(new Column("row_key", SqlType.TEXT)))),
                                toKeyedSql.apply(recursive.seed()),
                                toKeyedSql.apply(recursive.step()),
                                output.size(),
                                name),
                output);
    }

    private static String toDeclarationSql(String tableName, List<Column> columns) {
        return SqlText.quoteIdentifier(tableName)
                + (columns.isEmpty()
                        ? ""
                        : columns.stream()
                                .map(column -> SqlText.quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ", "(", ")")));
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
                            : Relations.mapOperands(
                                    Relations.guardOperands(call),
                                    operand -> operand instanceof Expression.Literal
                                            ? operand
                                            : operands.computeIfAbsent(operand, this::createOperandColumn)));
        }
        List<Assignment> assignments = new ArrayList<>(aggregate.keys());
        operands.forEach((value, column) -> assignments.add(new Assignment(column, value)));
        FromClause fromClause = createFromClause(Relations.createProject(aggregate.input(), assignments));
        List<String> items = new ArrayList<>(toNames(keys));
        calls.forEach(call -> items.add(toItem(AggregateFunctions.toSql(call, fromClause::toSql), call.output())));
        if (items.isEmpty()) {
            items.add("count(*)");
        }
        if (Relations.isPlainGroupBy(aggregate)) {
            return fromClause.toSelect(items, keys.isEmpty() ? "" : " GROUP BY " + toList(toNames(keys)));
        }
        return fromClause.toSelect(
                items,
                aggregate.groupingSets().stream()
                        .map(set -> "("
                                + String.join(
                                        ", ",
                                        toNames(set.stream().map(keys::get).toList())) + ")")
                        .collect(Collectors.joining(", ", " GROUP BY GROUPING SETS (", ")")));
    }

    private String toSetSql(Relation left, SetKind kind, boolean isAll, Relation right) {
        Collections.addAll(setOperands, left, right);
        return "(%s) %s%s (%s)"
                .formatted(
                        renderQuery(left, List.copyOf(left.getOutput()), List.of()),
                        kind,
                        isAll ? " ALL" : "",
                        renderQuery(right, List.copyOf(right.getOutput()), List.of()));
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

    private FromClause createFromClause(Relation relation) {
        if (relation instanceof Filter filter) {
            FromClause fromClause = createFromClause(filter.input());
            fromClause.conjuncts.add(fromClause.toSql(filter.predicate()));
            return fromClause;
        }
        return new FromClause(
                relation instanceof Join join ? toJoinSql(join) : toTableSql(relation), relation.getOutput());
    }

    private String toTableSql(Relation relation) {
        return "(" + renderRelation(relation) + ") AS " + createAlias();
    }

    private String toJoinSql(Join join) {

        FromClause left = new FromClause(toTableSql(join.left()), join.left().getOutput());
        FromClause right = new FromClause(toTableSql(join.right()), join.right().getOutput());
        String condition = toSql(
                join.condition(), lookup -> (Predicates.usesOnly(lookup, left.columns) ? left : right).toSql(lookup));
        return left.from + " " + join.kind() + " JOIN "
                + (right.aliases.isEmpty() ? right.from : "(" + right.from + ")") + " ON " + condition;
    }

    private String toOrderSql(List<SortKey> keys, FromClause fromClause) {
        return keys.isEmpty()
                ? ""
                : " ORDER BY "
                        + AggregateFunctions.toOrderSql(
                                keys, value -> value.type().toSortKeySql(fromClause.toSql(value)));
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
    private final class FromClause {
        private final StringBuilder from;
        private final Set<Column> columns;
        private final List<String> conjuncts = new ArrayList<>();
        private final Map<JoinKey, String> aliases = new HashMap<>();

        FromClause(String fromSql, List<Column> columns) {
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
