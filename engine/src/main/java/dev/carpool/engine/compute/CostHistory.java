package dev.carpool.engine.compute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Predicts a request's CPU time from earlier requests that differ from it only in their literals, sites and dates. A row costs
 * from 0.1 ns, if an index skips it, to a microsecond, so a plan's row count alone orders a burst badly. It is thread-safe.
 */
final class CostHistory {
    private static final int MAX_FORM_COUNT = 20_000;
    private static final Pattern LITERALS = Pattern.compile("'[^']*+'|\\d++");

    /** By the hash of a form. A collision only changes the order of tasks. */
    private final Cache<Integer, Double> nanosPerRow = Caffeine.newBuilder()
            .maximumSize(MAX_FORM_COUNT)
            .executor(Runnable::run)
            .build();

    /** The prediction for one request. Its calls do not overlap. */
    final class Prediction {
        private final Request request;
        private final int countedKey;
        private int formHash;

        /** That of the first queued stage, plus 1; 0 before it. */
        private long plannedRowCount;

        private OptionalLong cpuNanos = OptionalLong.empty();

        private Prediction(Request request, int countedKey) {
            this.request = request;
            this.countedKey = countedKey;
        }

        /** Returns the CPU time of the whole request, given the rows of its next queued stage; nothing for a new form. */
        OptionalLong predictNanos(long stageRowCount) {
            if (plannedRowCount == 0) {
                plannedRowCount = stageRowCount + 1;
                formHash = Objects.hash(
                        hashForm(request.fragment()),
                        countedKey,
                        request.aggregateRows().isEmpty());
                Double rate = nanosPerRow.getIfPresent(formHash);
                cpuNanos =
                        rate == null ? OptionalLong.empty() : OptionalLong.of((long) (rate * (double) plannedRowCount));
            }
            return cpuNanos;
        }

        /** Returns the result of {@link #predictNanos}, or nothing before its first call. */
        OptionalLong getNanos() {
            return cpuNanos;
        }

        /** The geometric mean soon forgets a first read that had to decode its columns. */
        void recordNanos(long measuredNanos) {
            if (plannedRowCount > 0) {
                nanosPerRow
                        .asMap()
                        .merge(
                                formHash,
                                (double) (measuredNanos + 1) / (double) plannedRowCount,
                                (earlier, latest) -> Math.sqrt(earlier * latest));
            }
        }
    }

    /** {@code countedKey} is that of the request's {@code FragmentUse}. */
    Prediction createPrediction(Request request, int countedKey) {
        return new Prediction(request, countedKey);
    }

    private static int hashForm(AggregateDefinition fragment) {
        return Objects.hash(
                fragment.source() instanceof Source.Derived derived
                        ? LITERALS.matcher(derived.sql()).replaceAll("")
                        : fragment.source(),
                hashForms(fragment.keys()),
                hashForms(fragment.predicate()),
                fragment.measures().stream()
                        .mapToInt(measure -> Objects.hash(
                                measure.kind().name(), hashForms(measure.arguments()), hashForms(measure.filter())))
                        .sum());
    }

    /** It ignores the order, which can depend on the literals. */
    private static int hashForms(List<Expression> expressions) {
        return expressions.stream()
                .mapToInt(expression -> switch (expression) {
                    case Expression.Literal _ -> 0;
                    case Expression.Column column -> column.name().hashCode();
                    case Expression.Call call -> Objects.hash(call.name(), hashForms(call.arguments()));
                    case Expression.Lookup lookup -> Objects.hash(lookup.column(), hashForms(lookup.key()));
                })
                .sum();
    }
}
