package dev.carpool.sql.parser;

import dev.carpool.storage.value.TimeUnit;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The syntax of an expression. Equal text gives equal nodes. */
public sealed interface Node {
    /** Returns the subexpressions that belong to the same query level, apart from those of an OVER clause. */
    default List<Node> getChildren() {
        return switch (this) {
            case Constant _, Parameter _, Name _, Star _, FieldReference _, Subquery _ -> List.of();
            case Construct construct -> construct.operands();
            case Operator operator -> operator.operands();
            case Cast cast -> List.of(cast.value());
            case Quantified quantified -> List.of(quantified.left(), quantified.right());
            case FunctionCall call ->
                Stream.of(
                                call.arguments().stream(),
                                call.orderBy().stream().map(SortItem::value),
                                Stream.ofNullable(call.filter()))
                        .flatMap(Function.identity())
                        .toList();
        };
    }

    /** The kinds of constant. A null is a string without text. */
    enum ConstantKind {
        NUMBER,
        STRING,
        BOOLEAN
    }

    /** A literal. */
    record Constant(ConstantKind kind, @Nullable String text) implements Node {
        public static final Constant NULL = new Constant(ConstantKind.STRING, null);
    }

    /** {@code $number}. */
    record Parameter(int number) implements Node {}

    /** A column name with any qualifiers. */
    record Name(List<String> parts) implements Node {}

    /** {@code *} or {@code qualifier.*}. */
    record Star(List<String> qualifier) implements Node {}

    /** A column of the FROM clause by index. The binder expands a {@link Star} into these. */
    record FieldReference(int index) implements Node {}

    /** The syntactic forms that are neither operators nor function calls. */
    enum Form {
        AND,
        OR,
        NOT,
        IS_NULL,
        IS_NOT_NULL,
        IS_NOT_DISTINCT,
        /** The operands are a boolean and the constant true, false or null. */
        IS_TRUTH_VALUE,
        /** The value, then the list. */
        IN,
        /** Pairs of a condition and a result, then the ELSE result. */
        CASE,
        ROW,
        ARRAY,
        SUBSCRIPT,
        SLICE,
        /** COLLATE with a name that means byte order. */
        COLLATE
    }

    /** An instance of a {@link Form}. */
    record Construct(Form form, List<Node> operands) implements Node {}

    /** A prefix or infix operator. LIKE and its variants have PostgreSQL's symbols, such as {@code ~~}. */
    record Operator(String symbol, List<Node> operands) implements Node {}

    /** {@code left symbol ANY (right)} or ALL, where right is an array or a {@link SubqueryKind#ROWS} subquery. */
    record Quantified(String symbol, boolean isAll, Node left, Node right) implements Node {}

    /**
     * A cast.
     *
     * @param typeName the name in {@code pg_type}
     * @param intervalUnit the last field of an interval qualifier
     */
    record Cast(
            Node value,
            String typeName,
            List<Integer> modifiers,
            @Nullable TimeUnit intervalUnit,
            boolean isArray) implements Node {}

    /** How an expression uses a subquery. */
    enum SubqueryKind {
        SCALAR,
        EXISTS,
        ARRAY,
        ROWS
    }

    /** A query in an expression. */
    record Subquery(SubqueryKind kind, Query query) implements Node {}

    /** An ORDER BY item. */
    record SortItem(Node value, boolean isDescending, boolean isNullsFirst) {}

    /**
     * A call of a scalar, aggregate or window function.
     *
     * @param argumentNames the names of the trailing arguments that are written as {@code name => value}
     */
    record FunctionCall(
            String name,
            List<Node> arguments,
            List<String> argumentNames,
            boolean isStar,
            boolean isDistinct,
            List<SortItem> orderBy,
            boolean isWithinGroup,
            @Nullable Node filter,
            @Nullable WindowSpecification window)
            implements Node {
        public static FunctionCall of(String name, List<Node> arguments) {
            return new FunctionCall(name, arguments, List.of(), false, false, List.of(), false, null, null);
        }
    }
}
