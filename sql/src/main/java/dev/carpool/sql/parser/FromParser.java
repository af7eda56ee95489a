package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the items of a FROM clause. */
final class FromParser {
    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final Supplier<Query> subqueryParser;

    FromParser(TokenStream tokens, ExpressionParser expressions, Supplier<Query> subqueryParser) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.subqueryParser = subqueryParser;
    }

    FromItem parseItem() {
        FromItem item = parsePrimary();
        while (tokens.peek().isAnyOf("cross", "natural", "join", "inner", "left", "right", "full")) {
            item = parseJoin(item);
        }
        return item;
    }

    private FromItem parseJoin(FromItem left) {
        if (tokens.accept("cross", "join")) {
            return new FromItem.Join(FromItem.JoinType.INNER, left, parsePrimary(), false, List.of(), null);
        }
        boolean isNatural = tokens.accept("natural");
        FromItem.JoinType type = FromItem.JoinType.INNER;
        if (tokens.peek().isAnyOf("left", "right", "full")) {
            type = FromItem.JoinType.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
            tokens.skip("outer");
        } else {
            tokens.skip("inner");
        }
        tokens.expect("join");
        if (isNatural) {
            return new FromItem.Join(type, left, parsePrimary(), true, List.of(), null);
        }
        FromItem right = tokens.parseNested(this::parseItem);
        if (tokens.accept("using")) {
            List<String> columnNames = tokens.parseParenthesizedList(tokens::expectName);
            if (tokens.peek().is("as")) {
                throw unsupported("an alias of a USING list");
            }
            return new FromItem.Join(type, left, right, false, columnNames, null);
        }
        tokens.expect("on");
        return new FromItem.Join(type, left, right, false, List.of(), expressions.parseExpression());
    }

    private FromItem parsePrimary() {
        boolean isLateral = tokens.accept("lateral");
        if (tokens.isSubqueryNext()) {
            Query query = subqueryParser.get();
            FromItem.Alias alias = parseAlias();
            if (alias == null) {
                throw fail(SYNTAX_ERROR, "subquery in FROM must have an alias");
            }
            return new FromItem.Derived(query, isLateral, alias);
        }
        if (tokens.peek().is("(")) {
            FromItem join = tokens.parseNested(() -> tokens.parseParenthesized(this::parseItem));
            FromItem.Alias alias = parseAlias();
            return alias == null ? join : new FromItem.AliasedJoin(join, alias);
        }
        if (tokens.accept("rows", "from")) {
            throw unsupported("ROWS FROM");
        }
        tokens.skip("only");
        List<String> nameParts = parseQualifiedName();
        if (tokens.peek().is("(")) {
            return new FromItem.FunctionTable(
                    expressions.parseCall(nameParts), tokens.accept("with", "ordinality"), parseAlias());
        }
        FromItem table = new FromItem.Table(nameParts, parseAlias());
        if (tokens.peek().is("tablesample")) {
            throw unsupported("TABLESAMPLE");
        }
        return table;
    }

    List<String> parseQualifiedName() {
        List<String> parts = new ArrayList<>(List.of(tokens.expectName()));
        while (tokens.accept(".")) {
            parts.add(tokens.expectLabel());
        }
        return parts;
    }

    private FromItem.@Nullable Alias parseAlias() {
        if (!tokens.accept("as") && !tokens.isColumnNameNext()) {
            return null;
        }
        return new FromItem.Alias(
                tokens.expectName(),
                tokens.peek().is("(") ? tokens.parseParenthesizedList(tokens::expectName) : List.of());
    }
}
