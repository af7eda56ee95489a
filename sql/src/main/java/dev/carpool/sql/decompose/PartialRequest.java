package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.rewrite.Predicates;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the operators above a relation need from it: the values of some expressions, and partial aggregates of the rest.
 *
 * @param needsAllRows false if rows that no measure selects may be left out
 */
record PartialRequest(List<Expression> keys, List<Measure> measures, boolean needsAllRows) {
    PartialRequest {
        keys = keys.stream().distinct().toList();
        measures = measures.stream().distinct().toList();
    }

    static PartialRequest ofKeys(Collection<? extends Expression> keys) {
        return new PartialRequest(List.copyOf(keys), List.of(), true);
    }

    PartialRequest addKeys(Collection<? extends Expression> additionalKeys) {
        return new PartialRequest(Predicates.concat(keys, additionalKeys), measures, needsAllRows);
    }

    PartialRequest map(UnaryOperator<Expression> mapper) {
        return new PartialRequest(
                keys.stream().map(mapper).toList(),
                measures.stream().map(measure -> Partials.map(measure, mapper)).toList(),
                needsAllRows);
    }

    Stream<Expression> streamExpressions() {
        return Stream.concat(keys.stream(), measures.stream().flatMap(Measure::streamExpressions));
    }
}
