package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.AMBIGUOUS_FUNCTION;
import static dev.carpool.core.ErrorCode.UNDEFINED_FUNCTION;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Types;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The function and operator resolution rules of the "Type Conversion" chapter of PostgreSQL's manual. */
final class OverloadResolver {
    private final List<SqlType> types;
    private List<Overload> candidates;

    private OverloadResolver(List<SqlType> types, List<ScalarFunction> functions) {
        this.types = types;
        this.candidates = functions.stream()
                .flatMap(function -> Overload.match(function, types).stream())
                .toList();
    }

    static Overload resolve(String name, List<SqlType> types, List<ScalarFunction> functions) {
        OverloadResolver resolver = new OverloadResolver(types, functions);
        if (resolver.candidates.isEmpty()) {
            throw createUndefinedError(name, types);
        }
        resolver.narrow(isOperator(name));
        if (resolver.candidates.size() > 1) {
            throw fail(AMBIGUOUS_FUNCTION, "%s is not unique", describeCall(name, types));
        }
        return resolver.candidates.getFirst();
    }

    static CarpoolException createUndefinedError(String name, List<SqlType> types) {
        return fail(UNDEFINED_FUNCTION, "%s does not exist", describeCall(name, types));
    }

    private static boolean isOperator(String name) {
        return "+-*/<>=~!@#%^&|`?".indexOf(name.charAt(0)) >= 0;
    }

    private static String describeCall(String name, List<SqlType> types) {
        List<String> names = Lists.map(types, Types::describe);
        if (!isOperator(name) || names.isEmpty()) {
            return "function " + name + "(" + String.join(", ", names) + ")";
        }
        return "operator " + (names.size() == 2 ? names.getFirst() + " " : "") + name + " " + names.getLast();
    }

    private void narrow(boolean isOperator) {
        List<SqlType> knownTypes = Lists.filter(types, type -> !Types.isUnknown(type));
        if (isOperator && types.size() == 2 && knownTypes.size() == 1) {
            keepBest(overload ->
                    Lists.allMatch(overload.parameterTypes(), type -> Types.isSameType(type, knownTypes.getFirst()))
                            ? 1
                            : 0);
        }
        keepBest(overload -> countKnown(index -> isExact(overload, index)));
        keepBest(overload -> countKnown(index -> isExact(overload, index) || isPreferred(overload, index)));
        for (int index = 0; index < types.size(); index++) {
            if (Types.isUnknown(types.get(index))) {
                narrowUnknown(index);
            }
        }
        if (!knownTypes.isEmpty()
                && Lists.allMatch(knownTypes, type -> Types.isSameType(type, knownTypes.getFirst()))) {
            keepBest(overload -> Lists.allMatch(
                            overload.parameterTypes(), type -> Types.convertsImplicitly(knownTypes.getFirst(), type))
                    ? 1
                    : 0);
        }
    }

    /** An unknown argument takes the string category if a candidate has it, or else the candidates' only category. */
    private void narrowUnknown(int index) {
        keepBest(overload -> overload.parameterTypes().get(index).isString() ? 1 : 0);
        if (candidates.stream()
                        .map(overload ->
                                Types.getCategory(overload.parameterTypes().get(index)))
                        .distinct()
                        .count()
                == 1) {
            keepBest(overload -> Types.isPreferred(overload.parameterTypes().get(index)) ? 1 : 0);
        }
    }

    private boolean isExact(Overload overload, int index) {
        return Types.isSameType(types.get(index), overload.parameterTypes().get(index));
    }

    private boolean isPreferred(Overload overload, int index) {
        SqlType parameter = overload.parameterTypes().get(index);
        return Types.isPreferred(parameter) && Types.getCategory(parameter) == Types.getCategory(types.get(index));
    }

    private long countKnown(IntPredicate condition) {
        return IntStream.range(0, types.size())
                .filter(index -> !Types.isUnknown(types.get(index)))
                .filter(condition)
                .count();
    }

    private void keepBest(ToLongFunction<Overload> score) {
        if (candidates.size() > 1) {
            long best = candidates.stream().mapToLong(score).max().orElseThrow();
            candidates = Lists.filter(candidates, overload -> score.applyAsLong(overload) == best);
        }
    }
}
