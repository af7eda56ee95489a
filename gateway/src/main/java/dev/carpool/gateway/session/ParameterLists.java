package dev.carpool.gateway.session;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.gateway.session.SessionStatement.Execute;
import dev.carpool.gateway.session.SessionStatement.Prepare;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Interprets the parenthesized lists of the SQL commands PREPARE and EXECUTE through the query compiler. */
final class ParameterLists {
    private ParameterLists() {}

    static List<@Nullable WireType> resolveTypes(ClusterQueries clusterQueries, Prepare prepare) {
        List<@Nullable WireType> declaredTypes = new ArrayList<>();
        if (!prepare.parameterTypes().isEmpty()) {
            Field.fromColumns(describeTypes(clusterQueries, prepare.parameterTypes()))
                    .forEach(field -> declaredTypes.add(field.type()));
        }
        return declaredTypes;
    }

    /** Returns one column for the source text of each type. */
    static List<ResultColumn> describeTypes(ClusterQueries clusterQueries, List<String> typeSqls) {
        String sql = typeSqls.stream()
                .map(type -> "CAST(NULL AS " + type + ")")
                .collect(Collectors.joining(", ", "SELECT ", ""));
        return clusterQueries.describeQuery(sql, List.of()).declaredColumns();
    }

    /** The arguments are expressions, so a query of their own evaluates them first. */
    static List<Argument> evaluateArguments(ClusterQueries clusterQueries, Execute execute, PreparedQuery prepared) {
        List<WireType> types = prepared.parameterTypes();
        if (execute.arguments().size() != types.size()) {
            throw new CarpoolException(
                    ErrorCode.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"%s\": expected %d, got %d"
                            .formatted(
                                    execute.name(),
                                    types.size(),
                                    execute.arguments().size()));
        }
        List<Argument> arguments = new ArrayList<>();
        if (!types.isEmpty()) {
            String sql = IntStream.range(0, types.size())
                    .mapToObj(index -> "CAST((%s) AS %s)"
                            .formatted(execute.arguments().get(index), clusterQueries.formatType(types.get(index))))
                    .collect(Collectors.joining(", ", "SELECT ", ""));
            Iterator<List<@Nullable String>> rows =
                    clusterQueries.executeQuery(sql, List.of()).rows();
            List<@Nullable String> values = rows.hasNext() ? rows.next() : null;
            if (values == null || rows.hasNext()) {
                throw new CarpoolException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "set-returning functions are not allowed in EXECUTE parameters");
            }
            for (int index = 0; index < types.size(); index++) {
                arguments.add(
                        new Argument(values.get(index), prepared.declaredTypes().get(index)));
            }
        }
        return arguments;
    }
}
