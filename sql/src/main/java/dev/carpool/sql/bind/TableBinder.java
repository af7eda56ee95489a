package dev.carpool.sql.bind;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.SqlParser;
import dev.carpool.sql.parser.SystemObjects;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.TimeUnit;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of tables, views and temporary tables. It creates every scan of a user table, and a column that
 * the user may not read is in none of them, so no later stage can expose it.
 */
final class TableBinder {
    private static final Expression MISSING_COLUMN = new Literal(null, Types.UNKNOWN);

    private final BindContext context;
    private final Namespace namespace;

    /** The view whose query is being bound; null in the statement's own text. */
    private final @Nullable View enclosingView;

    private final List<Reference> references = new ArrayList<>();
    private final Map<List<Expression>, SiteLocalKey> siteLocalKeys = new HashMap<>();

    /** One occurrence of a relation's name. Its primary key is empty unless all of it is visible. */
    record Reference(String name, boolean isView, Plan plan, List<Expression> primaryKey) {}

    /** A primary key without the site column. {@code siteColumn} is null if the user may not read it. */
    record SiteLocalKey(String tableName, @Nullable Expression siteColumn) {}

    TableBinder(BindContext context, Namespace namespace, @Nullable View enclosingView) {
        this.context = context;
        this.namespace = namespace;
        this.enclosingView = enclosingView;
    }

    boolean isInView() {
        return enclosingView != null;
    }

    Optional<SiteLocalKey> findSiteLocalKey(List<Expression> primaryKey) {
        return Optional.ofNullable(siteLocalKeys.get(primaryKey));
    }

    Reference bindName(List<String> parts) {
        Reference reference = findName(parts)
                .orElseThrow(() ->
                        fail(ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist", String.join(".", parts)));
        references.add(reference);
        return reference;
    }

    /** Returns the relations that this binder has resolved for {@code root}. */
    Map<String, View.Input> getInputs(Relation root, Set<Expression> namedValues) {
        Set<Column> usedColumns = Stream.concat(
                        Relations.streamNodes(root).flatMap(TableBinder::streamComputedValues), namedValues.stream())
                .flatMap(Expressions::streamColumns)
                .collect(Collectors.toSet());
        Map<String, View.Input> inputs = new TreeMap<>();
        for (Reference reference : references) {
            Plan plan = reference.plan();
            View.Input input = inputs.computeIfAbsent(
                    reference.name(), _ -> new View.Input(reference.isView(), plan.names(), new TreeSet<>()));
            IntStream.range(0, plan.names().size())
                    .filter(index ->
                            Expressions.streamColumns(plan.values().get(index)).anyMatch(usedColumns::contains))
                    .forEach(index -> input.usedColumnNames().add(plan.names().get(index)));
        }
        return inputs;
    }

    /** Throws for the placeholder of a column that a view names, although its stored inputs do not list it as used. */
    @SuppressWarnings("ReferenceEquality") // The placeholder equals any other NULL.
    static void checkExists(Field field) {
        if (field.value() == MISSING_COLUMN) {
            throw fail(
                    ErrorCode.UNDEFINED_COLUMN,
                    "a view reads the column %s, which does not exist",
                    field.getQualifiedName());
        }
    }

    /** The projection that adds a row marker passes all columns through, without using them. */
    private static Stream<Expression> streamComputedValues(Relation operator) {
        return operator instanceof Relation.Project project
                ? project.assignments().stream()
                        .filter(assignment -> !assignment.value().equals(assignment.output()))
                        .map(Assignment::value)
                : Relations.streamExpressions(operator);
    }

    private Optional<Reference> findName(List<String> parts) {
        String name = parts.getLast();
        if (enclosingView != null) {
            return Optional.of(bindInput(enclosingView, name));
        }
        InlineTable temporary = namespace.temporaryTables().get(name);
        if (temporary != null && (parts.size() == 1 || parts.equals(List.of("pg_temp", name)))) {
            return Optional.of(new Reference(name, false, bindRows(temporary), List.of()));
        }
        Optional<SystemObjects> systemObjects = context.findSystemObjects();
        if (systemObjects.isPresent()) {
            return findSystemRelation(systemObjects.get(), parts);
        }
        boolean isInDeclaredSchema = parts.size() == 2
                && context.getCatalog()
                        .findDeclaredTable(name)
                        .map(TableSchema::namespace)
                        .filter(parts.getFirst()::equals)
                        .isPresent();
        return isInDeclaredSchema
                ? findRelation(name)
                : Scope.findTableName(parts).flatMap(this::findRelation);
    }

    private Optional<Reference> findSystemRelation(SystemObjects objects, List<String> parts) {
        String name = String.join(".", parts).replaceFirst("^(carpool\\.)?(pg_catalog\\.)?", "");
        Query view = objects.views().get(name);
        return view == null
                ? findTable(name)
                : Optional.of(new Reference(
                        name,
                        true,
                        new QueryBinder(context, this).bind(view, null).project(context),
                        List.of()));
    }

    private Optional<Reference> findRelation(String name) {
        View view = namespace.views().get(name);
        Optional<Reference> table = findTable(name);
        if (view != null && table.isPresent()) {
            throw fail(
                    ErrorCode.DUPLICATE_TABLE,
                    "\"%s\" is the name of a view and of a table that was added later; drop the view",
                    name);
        }
        return view == null ? table : Optional.of(bindView(view));
    }

    /** A column that the view does not use may have been dropped, or be hidden from this user. It only keeps its position. */
    private Reference bindInput(View view, String name) {
        View.Input input = Objects.requireNonNull(view.inputs().get(name), name);
        Reference current = (input.isView()
                        ? Optional.ofNullable(namespace.views().get(name)).map(this::bindView)
                        : findTable(name))
                .filter(reference -> reference.plan().names().containsAll(input.usedColumnNames()))
                .orElseThrow(() -> fail(
                        ErrorCode.UNDEFINED_COLUMN,
                        "view \"%s\" reads the columns %s of \"%s\", which no longer all exist",
                        view.name(),
                        new TreeSet<>(input.usedColumnNames()),
                        name));
        Plan plan = current.plan();
        List<Expression> values = input.columnNames().stream()
                .map(plan.names()::indexOf)
                .map(index -> index < 0 ? MISSING_COLUMN : plan.values().get(index))
                .toList();
        return new Reference(
                name,
                input.isView(),
                new Plan(plan.relation(), input.columnNames(), values, plan.order()),
                current.primaryKey());
    }

    private Optional<Reference> findTable(String name) {
        return context.getCatalog()
                .findDeclaredTable(name)
                .map(this::bindTable)
                .filter(table -> !table.plan().names().isEmpty());
    }

    private Reference bindTable(TableSchema table) {
        List<ColumnSchema> columns = namespace.privileges().filterColumns(table);
        Relation.Scan scan = new Relation.Scan(
                table.name(),
                Lists.map(
                        columns,
                        column -> new ScanColumn(
                                createDeclaredColumn(column.type(), column.timePrecision(), null), column.name())));
        List<Expression> primaryKey = table.primaryKey().stream()
                .<Expression>flatMap(name -> Relations.findScanColumn(scan, name).stream())
                .toList();
        String siteColumn = table.siteColumn();
        if (siteColumn != null && !table.primaryKey().contains(siteColumn)) {
            siteLocalKeys.put(
                    primaryKey,
                    new SiteLocalKey(
                            table.declaredName(),
                            Relations.findScanColumn(scan, siteColumn).orElse(null)));
        }
        return new Reference(
                table.declaredName(),
                false,
                new Plan(scan, Lists.map(columns, ColumnSchema::declaredName), List.copyOf(scan.getOutput())),
                primaryKey.size() == table.primaryKey().size() ? primaryKey : List.of());
    }

    private Reference bindView(View view) {
        Plan plan = BindingSession.runWithLiteralContext(
                        view.timeZone(),
                        view.creationMicros(),
                        () -> new QueryBinder(context, new TableBinder(context, namespace, view))
                                .bind(SqlParser.parse(view.sql()), null))
                .rename(view.name(), view.getColumnNames());
        return new Reference(view.name(), true, plan.project(context), List.of());
    }

    private Plan bindRows(InlineTable table) {
        context.countSteps(table.rows().size() * table.columns().size());
        List<Column> output = Lists.map(
                table.columns(),
                column -> createDeclaredColumn(column.type(), column.timePrecision(), column.intervalUnit()));
        List<List<Expression>> rows = Lists.map(
                table.rows(),
                row -> IntStream.range(0, output.size())
                        .mapToObj(index ->
                                toLiteral(row.get(index), output.get(index).type()))
                        .toList());
        return new Plan(
                new Relation.Values(rows, output), Lists.map(table.columns(), ResultColumn::name), List.copyOf(output));
    }

    private Column createDeclaredColumn(SqlType type, @Nullable Integer timePrecision, @Nullable String intervalUnit) {
        if (intervalUnit != null) {
            return BindingSession.recordModifiers(
                    context.createColumn(type), DeclaredTypes.getModifiers(TimeUnit.parse(intervalUnit)));
        }
        return BindingSession.recordModifiers(
                context.createColumn(type),
                timePrecision == null ? DeclaredTypes.getModifiers(type) : List.of(timePrecision));
    }

    private static Expression toLiteral(@Nullable String text, SqlType type) {
        if (text == null || type.isBlankPadded()) {
            return ExpressionFactory.cast(new Literal(text, Types.UNKNOWN), type);
        }
        return new Literal(Values.formatStored(Values.parseInput(text, type, ZoneOffset.UTC), type), type);
    }
}
