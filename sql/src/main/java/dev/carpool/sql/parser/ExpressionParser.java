package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.UNDEFINED_OBJECT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.syntax.Token;
import dev.carpool.sql.parser.Node.Constant;
import dev.carpool.sql.parser.Node.ConstantKind;
import dev.carpool.sql.parser.Node.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses expressions by precedence climbing. BETWEEN and the simple CASE are expanded into comparisons. */
final class ExpressionParser {
    /** The levels of PostgreSQL's operator precedence table, from loosest to tightest. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER,
        ADDITION,
        MULTIPLICATION,
        EXPONENT,
        AT_TIME_ZONE,
        COLLATE,
        SIGN
    }

    private static final Set<String> BYTE_ORDER_COLLATIONS = Set.of("C", "POSIX", "default", "ucs_basic");

    private final TokenStream tokens;
    private final Supplier<Query> subqueryParser;
    private final CastTargetParser types;
    private final CallParser calls;

    ExpressionParser(TokenStream tokens, Supplier<Query> subqueryParser) {
        this.tokens = tokens;
        this.subqueryParser = subqueryParser;
        this.types = new CastTargetParser(tokens);
        this.calls = new CallParser(tokens, this);
    }

    Node parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    /** Parses an expression without top-level comparisons, IN or boolean operators. */
    Node parseOperand() {
        return parseAbove(Precedence.PATTERN);
    }

    Node.FunctionCall parseCall(List<String> nameParts) {
        return calls.parseCall(nameParts);
    }

    WindowSpecification parseWindow() {
        return calls.parseWindow();
    }

    /** Parses an optional ORDER BY clause. */
    List<Node.SortItem> parseOrderBy() {
        if (!tokens.accept("order", "by")) {
            return List.of();
        }
        return tokens.parseList(() -> {
            Node value = parseExpression();
            boolean isDescending = !tokens.accept("asc")
                    && !tokens.accept("using", "<")
                    && (tokens.accept("desc") || tokens.accept("using", ">"));
            return new Node.SortItem(
                    value,
                    isDescending,
                    !tokens.accept("nulls", "last") && (tokens.accept("nulls", "first") || isDescending));
        });
    }

    private static Node construct(Form form, Node... operands) {
        return new Node.Construct(form, List.of(operands));
    }

    private static Node operate(String symbol, Node... operands) {
        return new Node.Operator(symbol, List.of(operands));
    }

    private static Node negateIf(boolean isNegated, Node node) {
        return isNegated ? construct(Form.NOT, node) : node;
    }

    private Node parseAbove(Precedence minimum) {
        return tokens.parseNested(() -> {
            Node left = parsePrefix();
            for (Precedence next = getNextPrecedence(); next.compareTo(minimum) > 0; next = getNextPrecedence()) {
                left = parseInfix(left, next);
            }
            return left;
        });
    }

    private Precedence getNextPrecedence() {
        Token token = tokens.peek();
        if (token.type() == Token.Type.OPERATOR) {
            return switch (token.text()) {
                case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
                case "+", "-" -> Precedence.ADDITION;
                case "*", "/", "%" -> Precedence.MULTIPLICATION;
                case "^" -> Precedence.EXPONENT;
                default -> Precedence.OTHER;
            };
        }
        Token following = tokens.peek(1);
        return switch (token.type() == Token.Type.WORD ? token.text() : "") {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "between", "in", "like", "ilike", "overlaps" -> Precedence.PATTERN;
            case "similar" -> following.is("to") ? Precedence.PATTERN : Precedence.NONE;
            case "not" ->
                following.isAnyOf("between", "in", "like", "ilike", "similar") ? Precedence.PATTERN : Precedence.NONE;
            case "operator" -> following.is("(") ? Precedence.OTHER : Precedence.NONE;
            case "at" -> following.is("time") ? Precedence.AT_TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            default -> Precedence.NONE;
        };
    }

    private Node parseInfix(Node left, Precedence precedence) {
        return switch (precedence) {
            case OR, AND -> {
                List<Node> operands = new ArrayList<>(List.of(left));
                while (tokens.accept(precedence == Precedence.OR ? "or" : "and")) {
                    operands.add(parseAbove(precedence));
                }
                yield new Node.Construct(precedence == Precedence.OR ? Form.OR : Form.AND, operands);
            }
            case IS -> parseTest(left);
            case PATTERN -> parsePredicate(left, tokens.accept("not"));
            case AT_TIME_ZONE -> {
                tokens.expect("at", "time", "zone");
                yield Node.FunctionCall.of("timezone", List.of(parseAbove(precedence), left));
            }
            case COLLATE -> parseCollation(left);
            default -> {
                Node result = parseRightOperand(left, parseOperatorSymbol(), precedence);
                if (precedence == Precedence.COMPARISON
                        && result instanceof Node.Operator
                        && getNextPrecedence() == precedence) {
                    throw tokens.createSyntaxError();
                }
                yield result;
            }
        };
    }

    private String parseOperatorSymbol() {
        if (!tokens.accept("operator")) {
            return tokens.expect(Token.Type.OPERATOR);
        }
        return tokens.parseParenthesized(() -> {
            tokens.accept("pg_catalog", ".");
            return tokens.expect(Token.Type.OPERATOR);
        });
    }

    private Node parseRightOperand(Node left, String symbol, Precedence precedence) {
        if (!tokens.peek().isAnyOf("any", "some", "all")) {
            return operate(symbol, left, parseAbove(precedence));
        }
        boolean isAll = tokens.next().is("all");
        return new Node.Quantified(
                symbol,
                isAll,
                left,
                tokens.isSubqueryNext()
                        ? parseSubquery(Node.SubqueryKind.ROWS)
                        : tokens.parseParenthesized(this::parseExpression));
    }

    private Node parseSubquery(Node.SubqueryKind kind) {
        return new Node.Subquery(kind, subqueryParser.get());
    }

    private Node parseCollation(Node value) {
        tokens.expect("collate");
        tokens.accept("pg_catalog", ".");
        String name = tokens.expectLabel();
        if (!BYTE_ORDER_COLLATIONS.contains(name)) {
            throw fail(UNDEFINED_OBJECT, "collation \"%s\" does not exist: text is compared in the C collation", name);
        }
        return construct(Form.COLLATE, value);
    }

    private Node parseTest(Node value) {
        Token keyword = tokens.next();
        boolean isNegated = keyword.is("notnull") || (keyword.is("is") && tokens.accept("not"));
        if (!keyword.is("is") || tokens.accept("null")) {
            return construct(isNegated ? Form.IS_NOT_NULL : Form.IS_NULL, value);
        }
        if (tokens.accept("distinct", "from")) {
            return negateIf(!isNegated, construct(Form.IS_NOT_DISTINCT, value, parseAbove(Precedence.IS)));
        }
        if (!tokens.peek().isAnyOf("true", "false", "unknown")) {
            throw tokens.createSyntaxError();
        }
        return negateIf(
                isNegated,
                construct(Form.IS_TRUTH_VALUE, value, tokens.accept("unknown") ? Constant.NULL : parsePrimary()));
    }

    private Node parsePredicate(Node value, boolean isNegated) {
        String keyword = tokens.next().text();
        return switch (keyword) {
            case "between" -> {
                boolean isSymmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
                Node low = parseOperand();
                tokens.expect("and");
                Node high = parseOperand();
                Node range = createRange(value, low, high);
                yield negateIf(
                        isNegated, isSymmetric ? construct(Form.OR, range, createRange(value, high, low)) : range);
            }
            case "in" -> {
                if (tokens.isSubqueryNext()) {
                    yield negateIf(
                            isNegated, new Node.Quantified("=", false, value, parseSubquery(Node.SubqueryKind.ROWS)));
                }
                List<Node> operands = tokens.parseParenthesizedList(this::parseExpression);
                operands.addFirst(value);
                yield negateIf(isNegated, new Node.Construct(Form.IN, operands));
            }
            case "overlaps" ->
                Node.FunctionCall.of(
                        "overlaps",
                        Stream.of(value, parsePrimary())
                                .flatMap(row -> row.getChildren().stream())
                                .toList());
            default -> {
                String symbol = keyword.equals("like") ? "~~" : keyword.equals("ilike") ? "~~*" : "~similar";
                tokens.skip(keyword.equals("similar") ? "to" : "");
                Node match = parseRightOperand(value, isNegated ? "!" + symbol : symbol, Precedence.PATTERN);
                if (match instanceof Node.Operator(String name, List<Node> operands) && tokens.accept("escape")) {
                    yield operate(name, value, operands.getLast(), parseOperand());
                }
                yield match;
            }
        };
    }

    private static Node createRange(Node value, Node low, Node high) {
        return construct(Form.AND, operate(">=", value, low), operate("<=", value, high));
    }

    private Node parsePrefix() {
        if (tokens.accept("not")) {
            return construct(Form.NOT, parseAbove(Precedence.NOT));
        }
        Token token = tokens.peek();
        if (token.type() != Token.Type.OPERATOR) {
            return parsePostfix(parsePrimary());
        }
        if (!token.isAnyOf("+", "-") && getNextPrecedence() != Precedence.OTHER) {
            throw tokens.createSyntaxError();
        }
        Node operand = parseAbove(tokens.next().isAnyOf("+", "-") ? Precedence.SIGN : Precedence.OTHER);
        if (token.is("-")
                && operand instanceof Constant(ConstantKind kind, String text)
                && kind == ConstantKind.NUMBER
                && text != null) {
            return new Constant(kind, text.startsWith("-") ? text.substring(1) : "-" + text);
        }
        return operate(token.text(), operand);
    }

    private Node parsePostfix(Node primary) {
        Node value = primary;
        while (tokens.peek().isAnyOf("::", "[")) {
            if (tokens.next().is("::")) {
                value = types.parseCastTarget(value);
                continue;
            }
            Node start = tokens.peek().is(":") ? new Constant(ConstantKind.NUMBER, "1") : parseExpression();
            if (tokens.accept(":")) {
                value = construct(
                        Form.SLICE,
                        value,
                        start,
                        tokens.peek().is("]")
                                ? new Constant(ConstantKind.NUMBER, Integer.toString(Integer.MAX_VALUE))
                                : parseExpression());
            } else {
                value = construct(Form.SUBSCRIPT, value, start);
            }
            tokens.expect("]");
        }
        return value;
    }

    private Node parsePrimary() {
        Token token = tokens.peek();
        return switch (token.type()) {
            case NUMBER -> new Constant(ConstantKind.NUMBER, tokens.next().text());
            case STRING -> new Constant(ConstantKind.STRING, tokens.next().text());
            case PARAMETER -> new Node.Parameter(Integer.parseInt(tokens.next().text()));
            case WORD ->
                parseKeywordForm(token)
                        .or(types::parseTypedLiteral)
                        .or(calls::parseSpecialCall)
                        .orElseGet(this::parseNameOrCall);
            case QUOTED_NAME -> parseNameOrCall();
            default -> {
                if (tokens.isSubqueryNext()) {
                    yield parseSubquery(Node.SubqueryKind.SCALAR);
                }
                List<Node> items = tokens.parseParenthesizedList(this::parseExpression);
                Node value = items.size() == 1 ? items.getFirst() : new Node.Construct(Form.ROW, items);
                // In PostgreSQL, (value).name and name(value) are interchangeable.
                yield tokens.accept(".") ? Node.FunctionCall.of(tokens.expectLabel(), List.of(value)) : value;
            }
        };
    }

    private Optional<Node> parseKeywordForm(Token token) {
        boolean isKeyword = token.isAnyOf("null", "true", "false", "case", "cast", "array")
                || (token.isAnyOf("exists", "row") && tokens.peek(1).is("("));
        if (!isKeyword) {
            return Optional.empty();
        }
        return Optional.of(
                switch (tokens.next().text()) {
                    case "null" -> Constant.NULL;
                    case "case" -> parseCase();
                    case "exists" -> parseSubquery(Node.SubqueryKind.EXISTS);
                    case "row" -> new Node.Construct(Form.ROW, tokens.parseParenthesizedList(this::parseExpression));
                    case "array" -> tokens.peek().is("(") ? parseSubquery(Node.SubqueryKind.ARRAY) : parseArray();
                    case "cast" ->
                        tokens.parseParenthesized(() -> {
                            Node value = parseExpression();
                            tokens.expect("as");
                            return types.parseCastTarget(value);
                        });
                    default -> new Constant(ConstantKind.BOOLEAN, token.text());
                });
    }

    private Node parseArray() {
        tokens.expect("[");
        if (tokens.peek().is("[")) {
            throw unsupported("a multidimensional array");
        }
        List<Node> elements = tokens.peek().is("]") ? List.of() : tokens.parseList(this::parseExpression);
        tokens.expect("]");
        return new Node.Construct(Form.ARRAY, elements);
    }

    private Node parseCase() {
        Node subject = tokens.peek().is("when") ? null : parseExpression();
        List<Node> operands = new ArrayList<>();
        do {
            tokens.expect("when");
            operands.add(subject == null ? parseExpression() : operate("=", subject, parseExpression()));
            tokens.expect("then");
            operands.add(parseExpression());
        } while (tokens.peek().is("when"));
        operands.add(tokens.accept("else") ? parseExpression() : Constant.NULL);
        tokens.expect("end");
        return new Node.Construct(Form.CASE, operands);
    }

    private Node parseNameOrCall() {
        boolean isFunctionName =
                tokens.peek(1).is("(") && Keywords.isFunctionName(tokens.peek().text());
        List<String> parts = new ArrayList<>(List.of(isFunctionName ? tokens.expectLabel() : tokens.expectName()));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Node.Star(parts);
            }
            parts.add(tokens.expectLabel());
        }
        return tokens.peek().is("(") ? calls.parseCall(parts) : new Node.Name(parts);
    }
}
