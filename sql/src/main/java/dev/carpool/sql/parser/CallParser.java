package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.core.ErrorCode.WINDOWING_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.syntax.Token;
import dev.carpool.sql.parser.Node.FunctionCall;
import dev.carpool.sql.parser.WindowSpecification.Bound;
import dev.carpool.sql.parser.WindowSpecification.BoundKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses function calls, including those with SQL's keyword syntax, and window specifications. */
final class CallParser {
    private final TokenStream tokens;
    private final ExpressionParser expressions;

    CallParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    /** Parses a call such as {@code current_date} or {@code extract(year FROM x)}, if one comes next. */
    Optional<Node> parseSpecialCall() {
        Token token = tokens.peek();
        boolean hasArguments = tokens.peek(1).is("(");
        return Optional.ofNullable(
                switch (token.text()) {
                    case "current_date",
                            "current_time",
                            "current_timestamp",
                            "localtime",
                            "localtimestamp",
                            "current_catalog",
                            "current_schema",
                            "current_user",
                            "current_role",
                            "session_user",
                            "user" ->
                        hasArguments
                                ? parseCall(List.of(tokens.next().text()))
                                : FunctionCall.of(tokens.next().text(), List.of());
                    case "extract", "substring", "position", "overlay", "trim" -> {
                        if (!hasArguments) {
                            yield null;
                        }
                        String name = tokens.next().text();
                        yield tokens.parseParenthesized(() ->
                                name.equals("trim") ? parseTrim() : FunctionCall.of(name, parseKeywordArguments(name)));
                    }
                    default -> null;
                });
    }

    private List<Node> parseKeywordArguments(String name) {
        if (name.equals("extract")) {
            Node field = new Node.Constant(
                    Node.ConstantKind.STRING,
                    tokens.peek().type() == Token.Type.STRING ? tokens.next().text() : tokens.expectLabel());
            tokens.expect("from");
            return List.of(field, expressions.parseExpression());
        }
        if (name.equals("position")) {
            Node needle = expressions.parseOperand();
            tokens.expect("in");
            return List.of(expressions.parseOperand(), needle);
        }
        List<Node> arguments = tokens.parseList(expressions::parseExpression);
        if (name.equals("substring") && tokens.accept("similar")) {
            arguments.add(expressions.parseExpression());
            tokens.expect("escape");
            arguments.add(expressions.parseExpression());
            return arguments;
        }
        if (tokens.accept("placing")) {
            arguments.add(expressions.parseExpression());
        }
        Node start = tokens.accept("from") ? expressions.parseExpression() : null;
        Node count = tokens.accept("for") ? expressions.parseExpression() : null;
        if (start == null && count != null) {
            start = tokens.accept("from")
                    ? expressions.parseExpression()
                    : new Node.Constant(Node.ConstantKind.NUMBER, "1");
        }
        Stream.of(start, count).filter(Objects::nonNull).forEach(arguments::add);
        return arguments;
    }

    private FunctionCall parseTrim() {
        String name = tokens.accept("both")
                ? "btrim"
                : tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : "btrim";
        List<Node> arguments =
                tokens.peek().is("from") ? new ArrayList<>() : tokens.parseList(expressions::parseExpression);
        if (tokens.accept("from")) {
            arguments.addAll(0, tokens.parseList(expressions::parseExpression));
        }
        return FunctionCall.of(name, arguments);
    }

    /** Parses what follows a function's name. */
    FunctionCall parseCall(List<String> nameParts) {
        boolean isBuiltIn = nameParts.size() == 2 && nameParts.getFirst().equals("pg_catalog");
        String name = isBuiltIn ? nameParts.getLast() : String.join(".", nameParts);
        tokens.expect("(");
        boolean isStar = tokens.accept("*");
        boolean isDistinct = !isStar && !tokens.accept("all") && tokens.accept("distinct");
        List<String> argumentNames = new ArrayList<>();
        List<Node> arguments = isStar || (!isDistinct && tokens.peek().is(")"))
                ? List.of()
                : tokens.parseList(() -> parseArgument(argumentNames));
        List<Node.SortItem> orderBy = expressions.parseOrderBy();
        tokens.expect(")");
        boolean isWithinGroup = orderBy.isEmpty() && tokens.accept("within", "group");
        if (isWithinGroup) {
            orderBy = tokens.parseParenthesized(expressions::parseOrderBy);
        }
        Node filter = null;
        if (tokens.accept("filter")) {
            tokens.expect("(", "where");
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        WindowSpecification window = null;
        if (tokens.accept("over")) {
            window = tokens.peek().is("(")
                    ? parseWindow()
                    : new WindowSpecification(tokens.expectName(), true, List.of(), List.of(), null);
        }
        return new FunctionCall(
                name, arguments, argumentNames, isStar, isDistinct, orderBy, isWithinGroup, filter, window);
    }

    private Node parseArgument(List<String> argumentNames) {
        if (tokens.peek(1).isAnyOf("=>", ":=")) {
            argumentNames.add(tokens.expectName());
            tokens.next();
        } else if (!argumentNames.isEmpty()) {
            throw fail(SYNTAX_ERROR, "positional argument cannot follow named argument");
        }
        return expressions.parseExpression();
    }

    WindowSpecification parseWindow() {
        return tokens.parseParenthesized(() -> {
            boolean hasBase =
                    tokens.isColumnNameNext() && !tokens.peek().isAnyOf("partition", "rows", "range", "groups");
            String baseName = hasBase ? tokens.expectName() : null;
            List<Node> partitionBy =
                    tokens.accept("partition", "by") ? tokens.parseList(expressions::parseExpression) : List.of();
            List<Node.SortItem> orderBy = expressions.parseOrderBy();
            return new WindowSpecification(
                    baseName,
                    false,
                    partitionBy,
                    orderBy,
                    tokens.peek().isAnyOf("rows", "range", "groups") ? parseFrame() : null);
        });
    }

    private WindowSpecification.Frame parseFrame() {
        String mode = tokens.next().text().toUpperCase(Locale.ROOT);
        boolean hasEnd = tokens.accept("between");
        Bound start = parseBound();
        Bound end = new Bound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            throw fail(WINDOWING_ERROR, "a frame cannot start at %s and end at %s", start.kind(), end.kind());
        }
        String exclusion = "no others";
        if (tokens.accept("exclude")) {
            exclusion = Stream.of("current row", "group", "ties", "no others")
                    .filter(words -> tokens.accept(words.split(" ", -1)))
                    .findFirst()
                    .orElseThrow(tokens::createSyntaxError);
        }
        return new WindowSpecification.Frame(mode, start, end, exclusion.toUpperCase(Locale.ROOT));
    }

    private Bound parseBound() {
        if (tokens.accept("current", "row")) {
            return new Bound(BoundKind.CURRENT_ROW, null);
        }
        Node offset = tokens.accept("unbounded") ? null : expressions.parseOperand();
        if (tokens.accept("preceding")) {
            return new Bound(offset == null ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING, offset);
        }
        tokens.expect("following");
        return new Bound(offset == null ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING, offset);
    }
}
