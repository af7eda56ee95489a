package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.PROGRAM_LIMIT_EXCEEDED;
import static dev.carpool.core.ErrorCode.READ_ONLY_SQL_TRANSACTION;
import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.core.ErrorCode.TOO_MANY_COLUMNS;
import static dev.carpool.core.ErrorCode.WINDOWING_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.sql.plan.Relation.SetKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a SELECT statement by PostgreSQL 15's grammar. */
public final class SqlParser {
    /** The maximum length of a statement, in characters. */
    public static final int MAX_SQL_LENGTH = 1 << 20;

    private static final int MAX_GROUPING_SETS = 4096;
    private static final int MAX_CUBE_ELEMENTS = 12;
    private static final Set<String> WRITE_COMMANDS = Set.of(
            "insert",
            "update",
            "delete",
            "merge",
            "truncate",
            "create",
            "alter",
            "drop",
            "grant",
            "revoke",
            "comment",
            "refresh",
            "reindex",
            "vacuum",
            "cluster");
    private static final Set<String> OTHER_COMMANDS = Set.of(
            "abort",
            "analyze",
            "begin",
            "call",
            "checkpoint",
            "close",
            "commit",
            "copy",
            "deallocate",
            "declare",
            "discard",
            "do",
            "end",
            "execute",
            "explain",
            "fetch",
            "import",
            "listen",
            "load",
            "lock",
            "move",
            "notify",
            "prepare",
            "release",
            "reset",
            "rollback",
            "savepoint",
            "set",
            "show",
            "start",
            "unlisten");

    final TokenStream tokens;
    final ExpressionParser expressions;
    private final FromParser fromItems;

    SqlParser(String sql) {
        tokens = new TokenStream(sql);
        expressions = new ExpressionParser(tokens, this::parseSubquery);
        fromItems = new FromParser(tokens, expressions, this::parseSubquery);
    }

    /** Parses exactly one query, which semicolons may follow. */
    public static Query parse(String sql) {
        if (sql.length() > MAX_SQL_LENGTH) {
            throw fail(
                    PROGRAM_LIMIT_EXCEEDED,
                    "the statement has %d characters, but the limit is %d",
                    sql.length(),
                    MAX_SQL_LENGTH);
        }
        SqlParser parser = new SqlParser(sql);
        Query query = parser.parseQuery();
        boolean isTerminated = false;
        while (parser.tokens.accept(";")) {
            isTerminated = true;
        }
        if (parser.tokens.peek().type() != Token.Type.END) {
            throw isTerminated
                    ? fail(SYNTAX_ERROR, "a query must be a single statement")
                    : parser.tokens.createSyntaxError();
        }
        return query;
    }

    /** Rejects text that PostgreSQL cannot hold: NUL characters and unpaired surrogates. */
    public static String checkCharacters(String text) {
        return Lexer.checkCharacters(text);
    }

    private Query parseSubquery() {
        return tokens.parseNested(() -> tokens.parseParenthesized(this::parseQuery));
    }

    Query parseQuery() {
        boolean hasWith = tokens.accept("with");
        boolean isRecursive = hasWith && tokens.accept("recursive");
        List<Query.CommonTable> with = hasWith ? tokens.parseList(this::parseCommonTable) : List.of();
        QueryBody body = parseSetOperations(false);
        List<Node.SortItem> orderBy = expressions.parseOrderBy();
        Node offset = parseOffset();
        Node limit = null;
        boolean isWithTies = false;
        if (tokens.accept("limit")) {
            limit = tokens.accept("all") ? Node.Constant.NULL : expressions.parseExpression();
        } else if (tokens.accept("fetch", "first") || tokens.accept("fetch", "next")) {
            limit = tokens.peek().isAnyOf("row", "rows")
                    ? new Node.Constant(Node.ConstantKind.NUMBER, "1")
                    : expressions.parseExpression();
            tokens.expect(tokens.peek().is("row") ? "row" : "rows");
            isWithTies = tokens.accept("with", "ties");
            if (!isWithTies) {
                tokens.expect("only");
            }
        }
        offset = offset == null ? parseOffset() : offset;
        if (tokens.accept("for") && !tokens.accept("read", "only")) {
            throw fail(READ_ONLY_SQL_TRANSACTION, "cannot lock rows: queries are read-only");
        }
        if (body instanceof Query inner && !hasWith && orderBy.isEmpty() && limit == null && offset == null) {
            return inner;
        }
        if (body instanceof Query inner
                && inner.with().isEmpty()
                && inner.limit() == null
                && inner.offset() == null
                && (orderBy.isEmpty() || inner.orderBy().isEmpty())) {
            return new Query(
                    with,
                    isRecursive,
                    inner.body(),
                    orderBy.isEmpty() ? inner.orderBy() : orderBy,
                    limit,
                    offset,
                    isWithTies);
        }
        return new Query(with, isRecursive, body, orderBy, limit, offset, isWithTies);
    }

    private @Nullable Node parseOffset() {
        if (!tokens.accept("offset")) {
            return null;
        }
        Node offset = expressions.parseExpression();
        tokens.skip(tokens.peek().is("row") ? "row" : "rows");
        return offset;
    }

    private Query.CommonTable parseCommonTable() {
        String name = tokens.expectName();
        List<String> columnNames =
                tokens.peek().is("(") ? tokens.parseParenthesizedList(tokens::expectName) : List.of();
        tokens.expect("as");
        boolean isMaterialized = !tokens.accept("not", "materialized") && tokens.accept("materialized");
        Query query = parseSubquery();
        if (tokens.peek().isAnyOf("search", "cycle")) {
            throw unsupported("a SEARCH or CYCLE clause");
        }
        return new Query.CommonTable(name, columnNames, query, isMaterialized);
    }

    /** Parses one level of left-associative set operators. INTERSECT binds tighter than UNION and EXCEPT. */
    private QueryBody parseSetOperations(boolean isIntersection) {
        Supplier<QueryBody> operandParser = isIntersection ? this::parsePrimary : () -> parseSetOperations(true);
        QueryBody left = operandParser.get();
        while (isIntersection ? tokens.peek().is("intersect") : tokens.peek().isAnyOf("union", "except")) {
            SetKind kind = SetKind.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
            boolean isAll = !tokens.accept("distinct") && tokens.accept("all");
            left = new QueryBody.SetOperation(kind, isAll, Query.of(left), Query.of(operandParser.get()));
        }
        return left;
    }

    private QueryBody parsePrimary() {
        if (tokens.peek().is("(")) {
            return parseSubquery();
        }
        if (tokens.accept("values")) {
            return new QueryBody.ValuesList(
                    tokens.parseList(() -> tokens.parseParenthesizedList(expressions::parseExpression)));
        }
        if (tokens.accept("table")) {
            List<QueryBody.SelectItem> items = List.of(new QueryBody.SelectItem(new Node.Star(List.of()), null));
            List<FromItem> from = List.of(new FromItem.Table(fromItems.parseQualifiedName(), null));
            return new QueryBody.Select(false, List.of(), items, from, null, List.of(), false, null, Map.of());
        }
        String command = tokens.peek().type() == Token.Type.WORD ? tokens.peek().text() : "";
        if (WRITE_COMMANDS.contains(command)) {
            throw fail(
                    READ_ONLY_SQL_TRANSACTION,
                    "cannot execute %s: queries are read-only",
                    command.toUpperCase(Locale.ROOT));
        }
        if (OTHER_COMMANDS.contains(command)) {
            throw unsupported(command.toUpperCase(Locale.ROOT) + " as a query");
        }
        tokens.expect("select");
        return parseSelect();
    }

    private QueryBody.Select parseSelect() {
        List<Node> distinctOn = tokens.accept("distinct", "on")
                ? tokens.parseParenthesizedList(expressions::parseExpression)
                : List.of();
        boolean isDistinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        boolean hasNoItems = tokens.peek().isAnyOf("from", "where", ")") && !isDistinct;
        List<QueryBody.SelectItem> items = hasNoItems ? List.of() : tokens.parseList(this::parseSelectItem);
        if (tokens.accept("into")) {
            throw fail(READ_ONLY_SQL_TRANSACTION, "cannot execute SELECT INTO: queries are read-only");
        }
        List<FromItem> from = tokens.accept("from") ? tokens.parseList(fromItems::parseItem) : List.of();
        Node where = tokens.accept("where") ? expressions.parseExpression() : null;
        boolean hasGroupBy = tokens.accept("group", "by");
        boolean isGroupByDistinct = hasGroupBy && !tokens.accept("all") && tokens.accept("distinct");
        List<List<Node>> groupingSets =
                hasGroupBy ? multiplySets(tokens.parseList(this::parseGroupingElement)) : List.of();
        Node having = tokens.accept("having") ? expressions.parseExpression() : null;
        Map<String, WindowSpecification> windows = new LinkedHashMap<>();
        for (boolean hasMore = tokens.accept("window"); hasMore; hasMore = tokens.accept(",")) {
            String name = tokens.expectName();
            tokens.expect("as");
            if (windows.put(name, expressions.parseWindow()) != null) {
                throw fail(WINDOWING_ERROR, "window \"%s\" is already defined", name);
            }
        }
        return new QueryBody.Select(
                isDistinct, distinctOn, items, from, where, groupingSets, isGroupByDistinct, having, windows);
    }

    private QueryBody.SelectItem parseSelectItem() {
        if (tokens.accept("*")) {
            return new QueryBody.SelectItem(new Node.Star(List.of()), null);
        }
        Node value = expressions.parseExpression();
        Token next = tokens.peek();
        boolean isBareLabel = next.type() == Token.Type.QUOTED_NAME
                || (next.type() == Token.Type.WORD && Keywords.isBareLabel(next.text()));
        return new QueryBody.SelectItem(value, isBareLabel || tokens.accept("as") ? tokens.expectLabel() : null);
    }

    /** Returns the grouping sets that one element of GROUP BY stands for. */
    private List<List<Node>> parseGroupingElement() {
        if (tokens.accept("(", ")")) {
            return List.of(List.of());
        }
        if (tokens.accept("grouping", "sets")) {
            List<List<Node>> sets = new ArrayList<>();
            tokens.parseNested(() -> tokens.parseParenthesizedList(
                    () -> sets.addAll(checkSetCount(parseGroupingElement(), sets.size()))));
            return sets;
        }
        if (!tokens.peek().isAnyOf("rollup", "cube") || !tokens.peek(1).is("(")) {
            return List.of(parseGroupingKeys());
        }
        boolean isCube = tokens.next().is("cube");
        List<List<Node>> elements = checkSetCount(tokens.parseParenthesizedList(this::parseGroupingKeys), 0);
        if (isCube && elements.size() > MAX_CUBE_ELEMENTS) {
            throw fail(TOO_MANY_COLUMNS, "CUBE is limited to %d elements", MAX_CUBE_ELEMENTS);
        }
        if (isCube) {
            return multiplySets(elements.stream()
                    .map(keys -> List.of(keys, List.<Node>of()))
                    .toList());
        }
        return IntStream.rangeClosed(0, elements.size())
                .mapToObj(droppedCount -> elements.subList(0, elements.size() - droppedCount).stream()
                        .flatMap(List::stream)
                        .toList())
                .toList();
    }

    private List<Node> parseGroupingKeys() {
        Node key = expressions.parseExpression();
        return key instanceof Node.Construct(Node.Form form, List<Node> keys) && form == Node.Form.ROW
                ? keys
                : List.of(key);
    }

    /** Returns the unions of one set from each factor. */
    private static List<List<Node>> multiplySets(List<List<List<Node>>> factors) {
        List<List<Node>> product = List.of(List.of());
        for (List<List<Node>> factor : factors) {
            List<List<Node>> next = new ArrayList<>();
            for (List<Node> prefix : product) {
                checkSetCount(factor, next.size())
                        .forEach(keys -> next.add(
                                Stream.concat(prefix.stream(), keys.stream()).toList()));
            }
            product = next;
        }
        return product;
    }

    private static List<List<Node>> checkSetCount(List<List<Node>> sets, int previousCount) {
        if (previousCount + sets.size() > MAX_GROUPING_SETS) {
            throw fail(STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum %d)", MAX_GROUPING_SETS);
        }
        return sets;
    }
}
