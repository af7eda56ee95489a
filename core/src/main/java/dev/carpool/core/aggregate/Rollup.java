package dev.carpool.core.aggregate;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The computation of a target aggregate from an input: source rows, signed source rows, or the aggregate rows of a covering
 * aggregate. The expressions are over the input's columns, {@link AggregateRows#SITE} and lookups. The caller restricts the
 * input to the target's sites and dates.
 *
 * @param weight the number of source rows that an input row stands for; null for 1
 * @param terms one for each measure of the target
 */
public record Rollup(
        AggregateDefinition target,
        List<Expression> predicate,
        List<Expression> keys,
        @Nullable Column weight,
        List<Term> terms) {
    /** DuckDB gives each FILTER clause a buffer for the arguments of all aggregates, so more terms use CASE. */
    private static final int MAX_FILTER_CLAUSE_COUNT = 32;

    /**
     * The computation of one measure.
     *
     * @param partial the input's column that holds a partial value of the measure; null to aggregate the arguments
     * @param arguments the measure's arguments; with a partial SUM, the factors by which to multiply it
     */
    public record Term(
            Measure.Kind kind, @Nullable Column partial, List<Expression> arguments, List<Expression> filter) {}

    /** Aggregates source rows, each counted {@code weight} times. */
    public static Rollup fromRows(AggregateDefinition target, @Nullable Column weight) {
        List<Term> terms = target.measures().stream()
                .map(measure -> new Term(measure.kind(), null, measure.arguments(), measure.filter()))
                .toList();
        return new Rollup(target, target.predicate(), target.keys(), weight, terms);
    }

    /** Returns the computation of target from the rows of sharedAggregate, if that holds enough information. */
    public static Optional<Rollup> fromAggregateRows(
            AggregateDefinition sharedAggregate, AggregateDefinition target, Catalog catalog) {
        return new SharedAggregateMatcher(sharedAggregate, target, catalog).match();
    }

    /** Combines the aggregate rows of a definition that have equal keys. It adds their distinct counts. */
    public static Rollup fromOwnAggregateRows(AggregateDefinition definition) {
        return new Rollup(
                definition,
                List.of(),
                List.copyOf(AggregateRows.getColumns(definition)
                        .subList(0, definition.keys().size())),
                AggregateRows.ROW_COUNT,
                IntStream.range(0, definition.measures().size())
                        .mapToObj(index -> new Term(
                                definition.measures().get(index).kind(),
                                AggregateRows.getMeasureColumn(definition, index),
                                List.of(),
                                List.of()))
                        .toList());
    }

    /** Returns the predicate, the keys, and the arguments and filters of the terms. */
    public Stream<Expression> streamExpressions() {
        return Stream.concat(
                Stream.concat(predicate.stream(), keys.stream()),
                terms.stream().flatMap(term -> Stream.concat(term.arguments().stream(), term.filter().stream())));
    }

    /** Returns the same computation over another input. The mapper must turn the weight and the partials into columns. */
    public Rollup mapExpressions(UnaryOperator<Expression> mapper) {
        UnaryOperator<List<Expression>> mapAll =
                expressions -> expressions.stream().map(mapper).toList();
        return new Rollup(
                target,
                mapAll.apply(predicate),
                mapAll.apply(keys),
                weight == null ? null : (Column) mapper.apply(weight),
                terms.stream()
                        .map(term -> new Term(
                                term.kind(),
                                term.partial() == null ? null : (Column) mapper.apply(term.partial()),
                                mapAll.apply(term.arguments()),
                                mapAll.apply(term.filter())))
                        .toList());
    }

    /** Returns whether a hub can evaluate an expression on aggregate rows with these keys. */
    public static boolean isComputable(Expression expression, Collection<Expression> keys, Catalog catalog) {
        return SharedAggregateMatcher.isComputable(expression, keys, catalog);
    }

    /**
     * Returns a SELECT with the columns of {@link AggregateRows}. The result is right for signed input only if the target is
     * additive. It can contain aggregate rows with a row count of 0, which a delta keeps and an answer drops.
     *
     * @param inputSql a relation that is valid after FROM
     * @param tableSql maps a looked-up table to its relation at the snapshot
     */
    public String toSql(String inputSql, Catalog catalog, UnaryOperator<String> tableSql) {
        LookupJoins joins = new LookupJoins(catalog, tableSql);
        List<String> outputs = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            outputs.add(joins.toSql(keys.get(index)) + " AS k" + index);
        }
        Term rowCount = new Term(Measure.Kind.COUNT, null, List.of(), List.of());
        outputs.add(toTermSql(rowCount, AggregateRows.ROW_COUNT, joins));
        for (int index = 0; index < terms.size(); index++) {
            outputs.add(toTermSql(terms.get(index), AggregateRows.getMeasureColumn(target, index), joins));
        }
        String where = " WHERE " + joins.toConjunctionSql(predicate);
        String groupBy = keys.isEmpty()
                ? ""
                : IntStream.range(0, keys.size())
                        .mapToObj(index -> toGroupingSql(index, joins))
                        .collect(Collectors.joining(", ", " GROUP BY ", ""));
        return "SELECT " + String.join(", ", outputs) + joins.getFromSql(inputSql) + where + groupBy;
    }

    private String toGroupingSql(int keyIndex, LookupJoins joins) {
        Expression key = keys.get(keyIndex);
        return key.type().hasDistinctEqualValues()
                ? (keyIndex + 1) + ", " + key.type().toIdentitySql(joins.toSql(key))
                : Integer.toString(keyIndex + 1);
    }

    private String toTermSql(Term term, Column output, LookupJoins joins) {
        List<Expression> filter = new ArrayList<>(term.filter());
        Column partial = term.partial();
        List<Expression> arguments = term.arguments();
        Column count = partial != null ? partial : weight;
        String function = "sum(";
        String argumentSql = switch (term.kind()) {
            case SUM -> toProductSql(Stream.concat(arguments.stream(), Stream.ofNullable(count)), joins);
            case COUNT -> {
                function = count == null ? "count(" : function;
                yield count == null ? "*" : joins.toSql(count);
            }
            case MIN, MAX -> {
                function = term.kind() + "(";
                yield joins.toSql(partial != null ? partial : arguments.getFirst());
            }
            case COUNT_DISTINCT -> {
                if (partial != null) {
                    yield joins.toSql(partial);
                }
                function = "count(DISTINCT ";
                arguments.forEach(argument -> filter.add(Expressions.isNotNull(argument)));
                // Source rows belong to one site; aggregate rows may belong to several.
                yield Stream.concat(Stream.ofNullable(weight == null ? null : AggregateRows.SITE), arguments.stream())
                        .map(joins::toSql)
                        .collect(Collectors.joining(", ", "(", ")"));
            }
        };
        String call;
        if (filter.isEmpty()) {
            call = function + argumentSql + ")";
        } else if (terms.size() <= MAX_FILTER_CLAUSE_COUNT) {
            call = function + argumentSql + ") FILTER (WHERE " + joins.toConjunctionSql(filter) + ")";
        } else {
            call = "%sCASE WHEN %s THEN %s END)"
                    .formatted(function, joins.toConjunctionSql(filter), argumentSql.equals("*") ? "1" : argumentSql);
        }
        if (term.kind() != Measure.Kind.MIN && term.kind() != Measure.Kind.MAX) {
            call = "coalesce(" + call + ", 0)";
        }
        return "CAST(" + call + " AS " + output.type().getDuckDbType() + ") AS " + output.name();
    }

    /** Multiplies at full precision, since a factor times a row count can exceed the factor's type. */
    private static String toProductSql(Stream<Expression> factorStream, LookupJoins joins) {
        List<Expression> factors = factorStream.toList();
        if (factors.size() == 1) {
            return joins.toSql(factors.getFirst());
        }
        return factors.stream()
                .map(factor -> "CAST(%s AS DECIMAL(38,%d))"
                        .formatted(joins.toSql(factor), factor.type().scale()))
                .collect(Collectors.joining(" * "));
    }
}
