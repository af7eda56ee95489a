package dev.carpool.sql.bind;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.RoleContext;
import dev.carpool.core.query.TableScan;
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
 * Resolves the names of tables and views. It creates every scan of a user table, and a column that
 * the user may not read is in none of them, so no later stage can expose it.
 */
final class TableBinder {
    private static final Expression MISSING_COLUMN = new Literal(null, Types.UNKNOWN);

    private final BindContext context;
    private final Namespace namespace;

    /** The view whose query is being bound; null in the statement's own text. */
    private final @Nullable View enclosingView;

    /** The owner of a granted view, with whose rights this binder reads; null for the statement's own. */
    private final @Nullable String ownerName;

    private final List<Reference> references = new ArrayList<>();
    private final Map<String, Set<String>> writtenNames = new HashMap<>();
    private final Map<List<Expression>, SiteLocalKey> siteLocalKeys = new HashMap<>();

    /** One occurrence of a relation's name. Its primary key is empty unless all of it is visible. */
    record Reference(String name, boolean isView, Plan plan, List<Expression> primaryKey, String schemaName) {
        Reference(String name, boolean isView, Plan plan, List<Expression> primaryKey) {
            this(name, isView, plan, primaryKey, RelationName.PUBLIC_SCHEMA);
        }
    }

    /** A primary key without the site column. {@code siteColumn} is null if the user may not read it. */
    record SiteLocalKey(String tableName, @Nullable Expression siteColumn) {}

    TableBinder(BindContext context, Namespace namespace, @Nullable View enclosingView, @Nullable String ownerName) {
        this.ownerName = ownerName;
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
        writtenNames.computeIfAbsent(reference.name(), _ -> new TreeSet<>()).add(String.join(".", parts));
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
                    reference.name(),
                    name -> new View.Input(
                            reference.isView(),
                            plan.names(),
                            new TreeSet<>(),
                            Optional.ofNullable(namespace.views().get(name))
                                    .map(View::id)
                                    .orElse(null),
                            writtenNames.getOrDefault(name, Set.of())));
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
            return Optional.of(bindInput(enclosingView, enclosingView.getInputName(parts), parts));
        }
        InlineTable inline = namespace.inlineTables().get(name);
        if (inline != null && (parts.size() == 1 || parts.equals(List.of("pg_temp", name)))) {
            return Optional.of(new Reference(name, false, bindRows(inline), List.of()));
        }
        Optional<SystemObjects> systemObjects = context.findSystemObjects();
        if (systemObjects.isPresent()) {
            return findSystemRelation(systemObjects.get(), parts);
        }
        return RelationName.parse(parts).flatMap(this::findRelation);
    }

    private Optional<Reference> findRelation(RelationName name) {
        if (name.isSystemTable()) {
            throw RelationName.createSystemTableError();
        }
        for (String schemaName : name.getSearchedSchemas(namespace.searchPath())) {
            Optional<View> view = name.findIn(schemaName, namespace.views())
                    .filter(found -> namespace.roles() == null
                            || !namespace.roles().hiddenNames().contains(found.name()));
            boolean isDeclaredSchema = schemaName.equals(RelationName.PUBLIC_SCHEMA)
                    || context.getCatalog()
                            .findDeclaredTable(name.localName())
                            .map(TableSchema::namespace)
                            .filter(schemaName::equals)
                            .isPresent();
            Optional<Reference> table = isDeclaredSchema ? findTable(name.localName()) : Optional.empty();
            if (view.isPresent() && table.isPresent()) {
                throw fail(
                        ErrorCode.DUPLICATE_TABLE,
                        "\"%s\" is the name of a %s and of a table that was added later; drop or rename the %2$s",
                        name,
                        view.get().isTable() ? "saved table" : "view");
            }
            if (view.isPresent() || table.isPresent()) {
                return view.map(this::bindView).or(() -> table);
            }
        }
        return Optional.empty();
    }

    private Optional<Reference> findSystemRelation(SystemObjects objects, List<String> parts) {
        String name = String.join(".", parts).replaceFirst("^(carpool\\.(?=.*\\.))?(pg_catalog\\.)?", "");
        Query view = objects.views().get(name);
        return view == null
                ? findTable(name)
                : Optional.of(new Reference(
                        name,
                        true,
                        new QueryBinder(context, this).bind(view, null).project(context),
                        List.of()));
    }

    /** A column that the view does not use may have been dropped, or be hidden from this user. It only keeps its position. */
    private Reference bindInput(View view, String name, List<String> writtenParts) {
        View.Input input = Objects.requireNonNull(view.inputs().get(name), name);
        Reference current = (input.isView()
                        ? Optional.ofNullable(namespace.views().get(name)).map(this::bindView)
                        : findTable(name))
                .map(reference -> input.isView() ? restoreColumnNames(reference, input) : reference)
                .filter(reference -> reference.plan().names().containsAll(input.usedColumnNames()))
                .orElseThrow(() -> ownerName != null
                        ? fail(
                                ErrorCode.UNDEFINED_COLUMN,
                                "a granted view reads columns that no longer exist; its owner must replace it")
                        : fail(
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
                current.primaryKey(),
                // The view's text keeps the schema from before a move.
                writtenParts.size() > 1 ? writtenParts.get(writtenParts.size() - 2) : current.schemaName());
    }

    /** The columns of a view or saved table can be renamed, but keep their positions. */
    private static Reference restoreColumnNames(Reference reference, View.Input input) {
        List<String> names = input.columnNames().stream()
                .limit(reference.plan().names().size())
                .toList();
        return new Reference(
                reference.name(),
                true,
                reference.plan().rename(reference.name(), names),
                reference.primaryKey(),
                reference.schemaName());
    }

    private Optional<Reference> findTable(String name) {
        return context.getCatalog()
                .findDeclaredTable(name)
                .map(this::bindTable)
                .filter(table -> !table.plan().names().isEmpty());
    }

    private Reference bindTable(TableSchema table) {
        List<ColumnSchema> columns = findReader(ownerName)
                .map(RoleContext.Reader::privileges)
                .orElse(namespace.privileges())
                .filterColumns(table);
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
                restrictSites(
                        new Plan(scan, Lists.map(columns, ColumnSchema::declaredName), List.copyOf(scan.getOutput())),
                        scan,
                        table),
                primaryKey.size() == table.primaryKey().size() ? primaryKey : List.of());
    }

    /** The compiler limits the whole query to the sites of its namespace. This table may have fewer. */
    private Plan restrictSites(Plan plan, Relation.Scan scan, TableSchema table) {
        IntRanges sites = findReader(ownerName)
                .map(reader -> reader.sitesByTable().get(table.declaredName()))
                .orElse(null);
        if (sites == null) {
            return plan;
        }
        ColumnSchema siteColumn = table.getColumn(Objects.requireNonNull(table.siteColumn()));
        List<ScanColumn> columns = new ArrayList<>(scan.columns());
        Column site = Relations.findScanColumn(scan, siteColumn.name()).orElseGet(() -> {
            columns.add(new ScanColumn(context.createColumn(siteColumn.type()), siteColumn.name()));
            return columns.getLast().output();
        });
        // The reference site holds no site table. It keeps the list from being empty.
        Expression condition = Conditions.createIn(
                site,
                sites
                        .intersect(IntRanges.range(
                                0,
                                site.type().kind() == SqlType.Kind.SMALLINT ? Short.MAX_VALUE + 1 : Integer.MAX_VALUE))
                        .union(IntRanges.of(0))
                        .stream()
                        .mapToObj(siteId -> new Literal(Integer.toString(siteId), site.type()))
                        .toList());
        return SecurityBarriers.addSiteBarrier(
                plan.mapRelation(_ -> new Relation.Filter(new Relation.Scan(scan.name(), columns), condition)));
    }

    private Optional<RoleContext.Reader> findReader(@Nullable String roleName) {
        return Optional.ofNullable(namespace.roles())
                .map(roles -> roleName == null
                        ? roles.reader()
                        : Objects.requireNonNull(roles.ownersByName().get(roleName), roleName));
    }

    private boolean isGranted(View view, @Nullable String roleName) {
        return findReader(roleName)
                .filter(reader -> reader.grantedViewNames().contains(view.name()))
                .isPresent();
    }

    private Reference bindSavedTable(View table) {
        List<ScanColumn> columns = new ArrayList<>();
        for (ResultColumn column : table.columns()) {
            int index = column.name().equals(TableScan.POSITION_NAME) ? TableScan.POSITION_INDEX : columns.size();
            columns.add(new ScanColumn(createDeclaredColumn(column), Integer.toString(index)));
        }
        Relation.Scan scan = new Relation.Scan(TableScan.toScanName(table.getFiles()), columns);
        return new Reference(
                table.name(),
                true,
                new Plan(scan, table.getColumnNames(), List.copyOf(scan.getOutput())),
                Lists.map(
                        table.getTable().keyIndexes(),
                        index -> columns.get(index).output()),
                table.getLocalName().startsWith(TableScan.NUMBERED_TABLE_PREFIX)
                        ? table.getLocalName().substring(TableScan.NUMBERED_TABLE_PREFIX.length())
                        : table.schemaName());
    }

    private Reference bindView(View view) {
        if (view.isTable()) {
            return bindSavedTable(view);
        }
        // An owner's rights extend to its own views. Any other view that it was not granted runs as if the reader had
        // named it.
        boolean keepsOwner = view.ownerName().equals(ownerName);
        boolean isGranted = !keepsOwner && (isGranted(view, ownerName) || isGranted(view, null));
        String innerOwnerName = keepsOwner || isGranted ? view.ownerName() : null;
        Plan plan = BindingSession.runWithLiteralContext(
                        view.timeZone(),
                        view.creationMicros(),
                        () -> new QueryBinder(context, new TableBinder(context, namespace, view, innerOwnerName))
                                .bind(SqlParser.parse(view.sql()), null))
                .rename(view.name(), view.getColumnNames());
        return new Reference(
                view.name(),
                true,
                isGranted ? SecurityBarriers.addViewBarrier(plan.project(context)) : plan.project(context),
                List.of(),
                view.schemaName());
    }

    private Plan bindRows(InlineTable table) {
        context.countSteps(table.rows().size() * table.columns().size());
        List<Column> output = Lists.map(table.columns(), this::createDeclaredColumn);
        List<List<Expression>> rows = Lists.map(
                table.rows(),
                row -> IntStream.range(0, output.size())
                        .mapToObj(index ->
                                toLiteral(row.get(index), output.get(index).type()))
                        .toList());
        return new Plan(
                new Relation.Values(rows, output), Lists.map(table.columns(), ResultColumn::name), List.copyOf(output));
    }

    private Column createDeclaredColumn(ResultColumn column) {
        return column.numericModifiers() == null
                ? createDeclaredColumn(column.type(), column.timePrecision(), column.intervalUnit())
                : BindingSession.recordModifiers(context.createColumn(column.type()), column.numericModifiers());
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
