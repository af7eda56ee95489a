package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A function with its polymorphic types resolved for one call. */
record Overload(ScalarFunction function, List<SqlType> parameterTypes, SqlType resultType) {
    /** Returns the overload if the argument types convert implicitly to the function's parameters. */
    static Optional<Overload> match(ScalarFunction function, List<SqlType> argumentTypes) {
        if (!function.acceptsCount(argumentTypes.size())) {
            return Optional.empty();
        }
        List<SqlType> elementTypes = new ArrayList<>();
        for (int index = 0; index < argumentTypes.size(); index++) {
            SqlType type = argumentTypes.get(index);
            String parameter = function.getParameter(index);
            if (parameter.equals(ScalarFunction.ANY_ARRAY) && type.isArray()) {
                elementTypes.add(Types.getElementType(type));
            } else if (parameter.equals(ScalarFunction.ANY_ELEMENT) && !type.isArray()) {
                elementTypes.add(type);
            }
        }
        Optional<SqlType> elementType = Types.findCommonType(elementTypes)
                .map(common -> elementTypes.stream()
                                .filter(type -> !Types.isUnknown(type))
                                .limit(1)
                                .anyMatch(SqlType::isBlankPadded)
                        ? Types.CHARACTER
                        : common);
        if (elementType.isEmpty()) {
            return Optional.empty();
        }
        List<SqlType> parameterTypes = new ArrayList<>();
        for (int index = 0; index < argumentTypes.size(); index++) {
            SqlType type = argumentTypes.get(index);
            String parameter = function.getParameter(index);
            SqlType parameterType = parameter.equals(ScalarFunction.ANY)
                    ? Types.removeModifiers(type)
                    : resolveType(parameter, elementType.get());
            if (!Types.convertsImplicitly(type, parameterType)) {
                return Optional.empty();
            }
            parameterTypes.add(parameterType);
        }
        return Optional.of(
                new Overload(function, parameterTypes, resolveType(function.getResult(), elementType.get())));
    }

    private static SqlType resolveType(String name, SqlType elementType) {
        return switch (name) {
            case ScalarFunction.ANY_ELEMENT -> elementType;
            case ScalarFunction.ANY_ARRAY -> Types.toArrayType(elementType);
            default -> Types.findByName(name).orElseThrow();
        };
    }
}
