package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.AMBIGUOUS_COLUMN;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.core.ErrorCode.UNDEFINED_COLUMN;
import static dev.carpool.core.ErrorCode.UNDEFINED_TABLE;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.TableScan;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.parser.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves column names in the fields of one query level, and then in the enclosing levels. */
final class Scope {
    private final @Nullable Scope parent;
    private final List<Field> fields;
    private final Function<Field, Expression> fieldMapper;
    private final @Nullable Aggregation aggregation;
    private final List<Field> resolvedFields = new ArrayList<>();
    private int outerReferenceCount;

    Scope(@Nullable Scope parent, List<Field> fields) {
        this(parent, fields, Field::value, null);
    }

    private Scope(
            @Nullable Scope parent,
            List<Field> fields,
            Function<Field, Expression> fieldMapper,
            @Nullable Aggregation aggregation) {
        this.aggregation = aggregation;
        this.parent = parent;
        this.fields = fields;
        this.fieldMapper = fieldMapper;
    }

    /** Returns a scope with the same names, whose values are those after grouping. */
    Scope groupFields(Aggregation grouping, Function<Field, Expression> mapper) {
        return new Scope(parent, fields, mapper, grouping);
    }

    Optional<Aggregation> findAggregation() {
        return Optional.ofNullable(aggregation);
    }

    boolean hasTable(List<String> qualifier) {
        return !findFields(qualifier).isEmpty();
    }

    /** Returns the innermost level that has one of the columns. */
    Optional<Scope> findLevel(List<List<String>> columnNames) {
        return Lists.anyMatch(columnNames, this::hasName)
                ? Optional.of(this)
                : Optional.ofNullable(parent).flatMap(outer -> outer.findLevel(columnNames));
    }

    /** An aggregate call that names only outer columns belongs to the innermost level that has one of them. */
    Optional<Scope> findOuterLevel(Node.FunctionCall aggregateCall) {
        List<Node> nodes = streamNodes(aggregateCall).toList();
        List<List<String>> columnNames = nodes.stream()
                .flatMap(node -> node instanceof Node.Name name ? Stream.of(name.parts()) : Stream.empty())
                .toList();
        boolean canBeLocal = Lists.anyMatch(columnNames, this::hasName)
                || Lists.anyMatch(nodes, node -> node instanceof Node.Subquery || node instanceof Node.Star);
        return canBeLocal ? Optional.empty() : findLevel(columnNames);
    }

    static Stream<Node> streamNodes(Node node) {
        return Stream.concat(Stream.of(node), node.getChildren().stream().flatMap(Scope::streamNodes));
    }

    private boolean hasName(List<String> parts) {
        return parts.size() == 1
                ? hasColumn(parts.getFirst()) || findFunctionValue(parts).isPresent()
                : hasTable(parts.subList(0, parts.size() - 1));
    }

    List<Field> getFields() {
        return fields;
    }

    /** Returns a field of this level for each reference to it so far, including references from subqueries. */
    List<Field> getResolvedFields() {
        return resolvedFields;
    }

    int getOuterReferenceCount() {
        return outerReferenceCount;
    }

    boolean hasColumn(String name) {
        return Lists.anyMatch(fields, field -> !field.isMerged() && field.name().equals(name));
    }

    Expression resolve(int fieldIndex) {
        resolvedFields.add(fields.get(fieldIndex));
        return fieldMapper.apply(fields.get(fieldIndex));
    }

    /** Returns a value that is NULL only where an outer join has no row of the field's table. */
    Expression resolveRowMarker(int fieldIndex) {
        Field field = fields.get(fieldIndex);
        Expression marker = field.rowMarker();
        return marker == null
                ? ExpressionFactory.TRUE
                : fieldMapper.apply(new Field(field.table(), "*", marker, false, field.primaryKey()));
    }

    /** Returns the index of the only field of the function whose alias is qualifier. That value is also its whole row. */
    OptionalInt findFunctionField(List<String> qualifier) {
        return IntStream.range(0, qualifier.size() == 1 ? fields.size() : 0)
                .filter(candidate -> fields.get(candidate).isFunctionValue()
                        && qualifier.getFirst().equals(fields.get(candidate).table()))
                .findFirst();
    }

    /** The alias of a function names its value, unless a column of any level has that name. */
    private OptionalInt findFunctionValue(List<String> parts) {
        OptionalInt index = findFunctionField(parts);
        for (Scope level = this; level != null && index.isPresent(); level = level.parent) {
            if (level.hasColumn(parts.getFirst())) {
                return OptionalInt.empty();
            }
        }
        return index;
    }

    Expression resolve(List<String> parts) {
        OptionalInt functionValue = findFunctionValue(parts);
        if (functionValue.isPresent()) {
            return resolve(functionValue.getAsInt());
        }
        List<String> qualifier = parts.subList(0, parts.size() - 1);
        List<Integer> candidates = findFields(qualifier);
        List<Integer> matches =
                Lists.filter(candidates, index -> fields.get(index).name().equals(parts.getLast()));
        if (matches.size() == 1) {
            Field field = fields.get(matches.getFirst());
            TableBinder.checkExists(field);
            BindingSession.recordNamedValue(field.value());
            return resolve(matches.getFirst());
        }
        if (matches.size() > 1) {
            throw fail(AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", parts.getLast());
        }
        if (parent != null && (qualifier.isEmpty() || candidates.isEmpty())) {
            outerReferenceCount++;
            return parent.resolve(parts);
        }
        if (qualifier.isEmpty()) {
            throw fail(UNDEFINED_COLUMN, "column \"%s\" does not exist", parts.getLast());
        }
        throw candidates.isEmpty()
                ? createMissingTableError(qualifier)
                : fail(UNDEFINED_COLUMN, "column %s does not exist", String.join(".", parts));
    }

    /** Returns the indexes of the fields that {@code qualifier.*} stands for. */
    List<Integer> expandStar(List<String> qualifier) {
        List<Integer> indexes = Lists.filter(
                findFields(qualifier), index -> !fields.get(index).name().equals(TableScan.POSITION_NAME));
        if (indexes.isEmpty()) {
            if (!qualifier.isEmpty() && parent != null) {
                // Throws if no outer query has the table either.
                parent.expandStar(qualifier);
                throw unsupported("an outer query's whole row in a subquery");
            }
            throw qualifier.isEmpty()
                    ? fail(SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
                    : createMissingTableError(qualifier);
        }
        return indexes;
    }

    private List<Integer> findFields(List<String> qualifier) {
        RelationName table = qualifier.isEmpty()
                ? null
                : RelationName.parse(
                                qualifier.size() == 2 && qualifier.getFirst().matches("pg_catalog|information_schema")
                                        ? qualifier.subList(1, 2)
                                        : qualifier)
                        .orElseThrow(() -> createMissingTableError(qualifier));
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < fields.size(); index++) {
            if (table == null
                    ? !fields.get(index).isMerged()
                    : fields.get(index).belongsTo(table)) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    private static CarpoolException createMissingTableError(List<String> qualifier) {
        return fail(UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"", String.join(".", qualifier));
    }
}
