package dev.carpool.sql.function;

import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The functions and operators that SQL can call, and PostgreSQL's choice among their overloads. */
final class FunctionRegistry {
    /** Starts the names that only generated expressions can call. */
    static final String INTERNAL_PREFIX = "$";

    /** The functions whose result contains the output text of an argument of any type. */
    private static final Pattern OUTPUT_FUNCTION = Pattern.compile(
            "concat(_ws)?|format|array_to_(string|json)|to_jsonb?|jsonb?_build_.*|\\$json_(element|array|member)");

    private static final int MAX_RESOLVED_TYPE_COUNT = 16_384;

    static final FunctionRegistry BUILT_IN = new FunctionRegistry();

    private final Map<String, List<ScalarFunction>> overloadsByName = new HashMap<>();
    private final Map<String, ScalarFunction> functionsByKey = new HashMap<>();

    private final Cache<Signature, Overload> resolvedOverloads = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_RESOLVED_TYPE_COUNT)
            .weigher((Signature signature, Overload _) -> 1 + signature.types.size())
            .build();

    private record Signature(String name, List<SqlType> types) {}

    private FunctionRegistry() {
        Casts.register(this);
        IntegerFunctions.register(this);
        NumericFunctions.register(this);
        FloatFunctions.register(this);
        StringFunctions.register(this);
        PatternFunctions.register(this);
        DateTimeOperators.register(this);
        DateTimeFunctions.register(this);
        ArrayFunctions.register(this);
        ByteaFunctions.register(this);
        JsonFunctions.register(this);
        JsonConstructors.register(this);
        TableFunctions.register(this);
        AggregateFunctions.register(this);
        QuotientFunctions.register(this);
    }

    ScalarFunction define(String declaration, ScalarFunction.Implementation implementation) {
        ScalarFunction function = new ScalarFunction(declaration, implementation);
        if (functionsByKey.put(function.getKey(), function) != null) {
            throw new IllegalArgumentException("Duplicate function declaration: " + declaration);
        }
        overloadsByName
                .computeIfAbsent(function.getName(), _ -> new ArrayList<>())
                .add(function);
        return function;
    }

    /** Declares an overload that only PostgreSQL implements, so that a call fails with FEATURE_NOT_SUPPORTED. */
    void defineUnsupported(String declaration) {
        String description = "the function " + declaration.substring(0, declaration.lastIndexOf(' '));
        define(declaration, _ -> {
                    throw unsupported(description);
                })
                .acceptsNulls();
    }

    /** Gives all overloads of name a second name. Calls by either name are identical expressions. */
    void defineAlias(String alias, String name) {
        overloadsByName.put(alias, requireNonNull(overloadsByName.get(name)));
    }

    ScalarFunction getByKey(String key) {
        return requireNonNull(functionsByKey.get(key), key);
    }

    Expression createCall(String name, List<Expression> operands) {
        List<Expression> arguments = OUTPUT_FUNCTION.matcher(name).matches()
                ? Lists.map(operands, ByteaFunctions::applyOutputFormat)
                : operands;
        List<SqlType> types = Lists.map(arguments, Expression::type);
        Overload overload = resolvedOverloads.get(
                new Signature(name, types),
                _ -> OverloadResolver.resolve(name, types, overloadsByName.getOrDefault(name, List.of())));
        List<Expression> converted = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            converted.add(Casts.convert(
                    arguments.get(index), overload.parameterTypes().get(index)));
        }
        return overload.function().createCall(converted, overload.resultType());
    }
}
