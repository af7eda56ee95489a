package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.core.ErrorCode.UNDEFINED_PARAMETER;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.SqlParser;
import dev.carpool.sql.parser.SystemObjects;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.CancellationScope;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of binding one statement: column names, parameters and the limits on its complexity. */
final class BindContext {
    private static final int MAX_DEPTH = 300;
    private static final int MAX_PARAMETERS = 65535;

    /** Bounds the syntax nodes bound and the columns created, which inlined common tables multiply. */
    private static final int MAX_STEPS = 400_000;

    /** Bounds the nodes of one expression as rendered, where templates repeat their arguments. */
    private static final int MAX_EXPRESSION_SIZE = 200_000;

    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\d+)}");

    private final Catalog catalog;
    private final @Nullable SystemObjects systemObjects;
    private final List<QueryContext.Parameter> parameters;
    private final boolean allowsMissingParameters;
    private final BindingSession session;
    private final IdentityHashMap<Call, Long> sizes = new IdentityHashMap<>();
    private final Set<Node> volatileCalls = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ColumnNames columnNames = new ColumnNames();
    private int parameterCount;
    private int columnCount;
    private int stepCount;
    private int depth;
    private int inferenceDepth;

    BindContext(
            Catalog catalog,
            @Nullable SystemObjects systemObjects,
            List<QueryContext.Parameter> parameters,
            boolean allowsMissingParameters,
            BindingSession session) {
        this.catalog = catalog;
        this.systemObjects = systemObjects;
        this.parameters = parameters;
        this.allowsMissingParameters = allowsMissingParameters;
        this.session = session;
        this.parameterCount = parameters.size();
    }

    /** Present only in a query on the system catalog. */
    Optional<SystemObjects> findSystemObjects() {
        return Optional.ofNullable(systemObjects);
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Returns a name that is unique within the query. User tables cannot start with a dollar sign. */
    String createRelationName() {
        return "$recursive" + ++columnCount;
    }

    Column createColumn(SqlType type) {
        countSteps(1);
        return new Column("c" + ++columnCount, type);
    }

    void countSteps(int count) {
        stepCount += count;
        if (stepCount > MAX_STEPS) {
            throw fail(
                    STATEMENT_TOO_COMPLEX,
                    "the statement has more than %d expressions and columns with its WITH queries inlined",
                    MAX_STEPS);
        }
    }

    /** Runs one recursive step of binding under the limits. */
    <T> T runNested(Supplier<T> step) {
        CancellationScope.throwIfCancelled();
        countSteps(1);
        if (++depth > MAX_DEPTH) {
            throw fail(
                    STATEMENT_TOO_COMPLEX,
                    "the statement has more than %d levels of operators, joins and subqueries",
                    MAX_DEPTH);
        }
        try {
            return step.get();
        } finally {
            depth--;
        }
    }

    /**
     * The first use of an untyped parameter decides its type. This binds a clause early, where PostgreSQL analyzes it,
     * if the statement may have such a parameter. The later, regular binding of the clause reports its errors.
     */
    void inferParameterTypes(Runnable binding) {
        if (!allowsMissingParameters && parameters.stream().allMatch(parameter -> parameter.type() != null)) {
            return;
        }
        inferenceDepth++;
        try {
            binding.run();
        } catch (CarpoolException exception) {
            if (stepCount > MAX_STEPS) {
                throw exception;
            }
        } finally {
            inferenceDepth--;
        }
    }

    boolean containsUntypedParameter(Node node) {
        return node instanceof Node.Parameter(int number)
                ? number > 0 && findParameterType(number).isEmpty()
                : runNested(() -> node.getChildren().stream().anyMatch(this::containsUntypedParameter));
    }

    /** Returns whether only types are needed, so that a NULL may stand for the value of a parameter. */
    boolean isDescribing() {
        return allowsMissingParameters;
    }

    /** Each copy of a repeated operand would get its own values of a volatile function. */
    void checkBoundOnce(Node.FunctionCall call) {
        if (inferenceDepth == 0 && !volatileCalls.add(call)) {
            throw unsupported(call.name() + "() in an operand that is used several times");
        }
    }

    Expression checkSize(Expression expression) {
        if (getSize(expression) > MAX_EXPRESSION_SIZE) {
            throw fail(STATEMENT_TOO_COMPLEX, "an expression expands to more than %d operations", MAX_EXPRESSION_SIZE);
        }
        return expression;
    }

    private long getSize(Expression expression) {
        if (!(expression instanceof Call call)) {
            return 1;
        }
        Long known = sizes.get(call);
        if (known != null) {
            return known;
        }
        long size = 1;
        Matcher placeholder = PLACEHOLDER.matcher(call.template());
        while (placeholder.find() && size <= MAX_EXPRESSION_SIZE) {
            size += getSize(call.arguments().get(Integer.parseInt(placeholder.group(1))));
        }
        sizes.put(call, size);
        return size;
    }

    /** Returns the value of a parameter, which has an unknown type until a use has decided it. */
    Expression bindParameter(int number) {
        if (number < 1 || number > (allowsMissingParameters ? MAX_PARAMETERS : parameters.size())) {
            throw fail(UNDEFINED_PARAMETER, "there is no parameter $%d", number);
        }
        parameterCount = Math.max(parameterCount, number);
        String text = number <= parameters.size() ? parameters.get(number - 1).text() : null;
        Literal value =
                new Literal(text == null ? null : SqlParser.checkCharacters(text), Types.ofUntypedParameter(number));
        return findParameterType(number).map(type -> Casts.convert(value, type)).orElse(value);
    }

    private Optional<SqlType> findParameterType(int number) {
        SqlType declared =
                number <= parameters.size() ? parameters.get(number - 1).type() : null;
        return Optional.ofNullable(declared)
                .map(type -> type.isBlankPadded() ? Types.CHARACTER : Types.removeModifiers(type))
                .or(() -> session.findParameterType(number));
    }

    ColumnNames getColumnNames() {
        return columnNames;
    }

    List<SqlType> getParameterTypes() {
        return IntStream.rangeClosed(1, parameterCount)
                .mapToObj(number -> findParameterType(number).orElse(SqlType.TEXT))
                .toList();
    }
}
