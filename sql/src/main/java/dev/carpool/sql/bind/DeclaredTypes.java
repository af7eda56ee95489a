package dev.carpool.sql.bind;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.value.TimeUnit;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The binder derives a precision and scale for every numeric expression. PostgreSQL keeps only the type modifiers of a column or a cast, also through a conditional or a subquery. */
final class DeclaredTypes {
    private static final List<TimeUnit> UNITS = List.of(TimeUnit.values());

    private final Relation root;
    private final BindingSession session;
    private final Map<Expression, List<? extends Expression>> sourcesByColumn = new HashMap<>();

    /** Many paths can lead to one source. */
    private final IdentityHashMap<Expression, List<Integer>> modifiersByValue = new IdentityHashMap<>();

    DeclaredTypes(Relation root, BindingSession session) {
        this.root = root;
        this.session = session;
        Relations.streamNodes(root).forEach(this::addSources);
    }

    /** Returns the precision and scale, or the length, of type or of its elements. */
    static List<Integer> getModifiers(SqlType type) {
        SqlType scalar = getScalarType(type);
        if (scalar.precision() <= 0) {
            return List.of();
        }
        return scalar.kind() == Kind.NUMERIC
                ? List.of(scalar.precision(), scalar.scale())
                : List.of(scalar.precision());
    }

    /** Returns the modifiers of an interval type whose last field is unit: no fractional digits, and its index in UNITS. */
    static List<Integer> getModifiers(TimeUnit unit) {
        return unit == TimeUnit.SECOND ? List.of() : List.of(0, UNITS.indexOf(unit));
    }

    List<ResultColumn> getColumns(List<ResultColumn> columns) {
        List<Column> output = root.getOutput();
        return IntStream.range(0, columns.size())
                .mapToObj(index -> applyModifiers(columns.get(index), findModifiers(output.get(index))))
                .toList();
    }

    private static ResultColumn applyModifiers(ResultColumn column, List<Integer> modifiers) {
        SqlType scalar = getScalarType(column.type());
        SqlType declared = scalar.isBlankPadded() ? Types.CHARACTER : Types.removeModifiers(scalar);
        Integer timePrecision = null;
        List<Integer> numericModifiers = null;
        switch (modifiers.isEmpty() ? Kind.TEXT : scalar.kind()) {
            case NUMERIC -> {
                if (CastBinder.isExact(modifiers.getFirst(), modifiers.getLast())) {
                    declared = SqlType.numeric(modifiers.getFirst(), modifiers.getLast());
                } else {
                    numericModifiers = modifiers;
                }
            }
            case VARCHAR -> declared = new SqlType(Kind.VARCHAR, modifiers.getFirst(), scalar.scale());
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> timePrecision = modifiers.getFirst();
            default -> {}
        }
        return new ResultColumn(
                column.name(),
                column.type().isArray() ? declared.toArrayType() : declared,
                timePrecision,
                scalar.kind() == Kind.INTERVAL && modifiers.size() > 1
                        ? UNITS.get(modifiers.getLast()).getName()
                        : null,
                numericModifiers);
    }

    private static SqlType getScalarType(SqlType type) {
        return type.isArray() ? type.toElementType() : type;
    }

    private void addSources(Relation relation) {
        switch (relation) {
            case Relation.Project project -> addAssignments(project.assignments());
            case Relation.Aggregate aggregate -> addAssignments(aggregate.keys());

            // The stored names of a WITH query are the names of its definition's columns.
            case Relation.Scan scan
            when scan.name().startsWith("$") ->
                scan.columns()
                        .forEach(column -> sourcesByColumn.put(
                                column.output(),
                                List.of(new Column(
                                        column.storedName(), column.output().type()))));
            default -> {}
        }
    }

    private void addAssignments(List<Relation.Assignment> assignments) {
        assignments.stream()
                .filter(assignment -> !assignment.output().equals(assignment.value()))
                .forEach(assignment -> sourcesByColumn.put(assignment.output(), List.of(assignment.value())));
    }

    private List<Integer> findModifiers(Expression value) {
        List<Integer> modifiers = modifiersByValue.putIfAbsent(value, List.of());
        if (modifiers == null) {
            modifiers = session.findModifiers(value).orElseGet(() -> deriveModifiers(value));
            modifiersByValue.put(value, modifiers);
        }
        return modifiers;
    }

    private List<Integer> deriveModifiers(Expression value) {
        List<? extends Expression> sources = session.findModifierSources(value).orElse(sourcesByColumn.get(value));
        if (sources == null) {
            return value.type().isString() ? getModifiers(value.type()) : List.of();
        }
        String typeName = Types.getName(getScalarType(value.type()));
        List<List<Integer>> candidates = sources.stream()
                .map(source -> Types.getName(getScalarType(source.type())).equals(typeName)
                        ? findModifiers(source)
                        : List.<Integer>of())
                .distinct()
                .limit(2)
                .toList();
        return candidates.size() == 1 ? candidates.getFirst() : List.of();
    }
}
