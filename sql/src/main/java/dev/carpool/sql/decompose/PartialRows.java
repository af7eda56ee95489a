package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Relations;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The answer to a {@link PartialRequest}. Each row of relation stands for {@code weight} original rows that agree on
 * the requested keys. The values are expressions over relation rather than its columns, so that one that can fail is
 * evaluated only after the filters and joins above.
 *
 * @param weight a positive bigint
 * @param measures a NULL value contributes nothing
 */
record PartialRows(
        Relation relation, Map<Expression, Expression> keys, Expression weight, Map<Measure, Expression> measures) {
    /** Answers a request with the original rows. */
    static PartialRows ofRows(Relation relation, PartialRequest request) {
        return create(relation, request, key -> key, Partials.ONE, measure -> Partials.evaluate(measure, Partials.ONE));
    }

    static PartialRows create(
            Relation relation,
            PartialRequest request,
            UnaryOperator<Expression> keyValue,
            Expression weight,
            Function<Measure, Expression> measureValue) {
        Map<Expression, Expression> keys = new LinkedHashMap<>();
        request.keys().forEach(key -> keys.put(key, keyValue.apply(key)));
        Map<Measure, Expression> measures = new LinkedHashMap<>();
        request.measures().forEach(measure -> measures.put(measure, measureValue.apply(measure)));
        return new PartialRows(relation, keys, weight, measures);
    }

    Expression getKey(Expression key) {
        return Objects.requireNonNull(keys.get(key), () -> "The key was not requested: " + key);
    }

    Expression getMeasure(Measure measure) {
        return Objects.requireNonNull(measures.get(measure), () -> "The measure was not requested: " + measure);
    }

    PartialRows withRelation(Relation newRelation) {
        return new PartialRows(newRelation, keys, weight, measures);
    }

    /** Returns these rows as the answer to request, if they answer {@code request.map(mapper)}. */
    PartialRows unmap(PartialRequest request, UnaryOperator<Expression> mapper) {
        return create(
                relation,
                request,
                key -> getKey(mapper.apply(key)),
                weight,
                measure -> getMeasure(Partials.map(measure, mapper)));
    }

    /** Returns the relation with requested columns under their own names, for a correlated subquery to read. */
    Relation exposeColumns(Collection<Column> columns) {
        return Relations.addColumns(
                relation,
                columns.stream()
                        .filter(column -> !getKey(column).equals(column))
                        .map(column -> new Assignment(column, getKey(column)))
                        .toList());
    }

    /** Returns the same rows with each value as a column: the keys, the weight, then the measures. */
    PartialRows materialize(PartialRequest request, ColumnAllocator allocator) {
        List<Assignment> assignments = Stream.of(
                        request.keys().stream().map(this::getKey),
                        Stream.of(weight),
                        request.measures().stream().map(this::getMeasure))
                .flatMap(Function.identity())
                .map(value -> new Assignment(allocator.createColumn(value.type()), value))
                .toList();
        return ofColumns(new Project(relation, assignments), request);
    }

    /** Returns the rows of all inputs, each of which answers the request. */
    static PartialRows unite(List<PartialRows> inputs, PartialRequest request, ColumnAllocator allocator) {
        List<Relation> relations = inputs.stream()
                .map(input -> input.materialize(request, allocator).relation())
                .toList();
        List<Column> output = relations.getFirst().getOutput().stream()
                .map(column -> allocator.createColumn(column.type()))
                .toList();
        return ofColumns(Relations.createUnionAll(relations, output, allocator), request);
    }

    /** Reads a relation that has the layout of {@link #materialize}. */
    static PartialRows ofColumns(Relation relation, PartialRequest request) {
        List<Column> columns = relation.getOutput();
        int keyCount = request.keys().size();
        return create(
                relation,
                request,
                key -> columns.get(request.keys().indexOf(key)),
                columns.get(keyCount),
                measure -> columns.get(keyCount + 1 + request.measures().indexOf(measure)));
    }
}
