package dev.carpool.gateway.catalog;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static dev.carpool.core.SqlText.quoteLiteral;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.value.Values;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a client's catalog query into DuckDB's dialect. It works on tokens, because clients use syntax that DuckDB
 * does not parse. Each parenthesized group becomes one item, so that the operand of a cast is easy to find.
 */
final class CatalogTranslator {
    private static final int MAX_DEPTH = 100;
    private static final Set<String> OBJECT_ID_TYPES = Set.of("regclass", "regtype", "regproc", "regnamespace");
    private static final Map<String, String> TYPE_NAMES = Map.of(
            "oid",
            "uint32",
            "name",
            "text",
            "\"char\"",
            "text",
            "jsonb",
            "json",
            "int2vector",
            "int2[]",
            "oidvector",
            "uint32[]");
    private static final Map<String, String> RENAMED_WORDS = Map.of(
            "information_schema",
            "standard_schema",
            "json_build_object",
            "json_object",
            "json_agg",
            "json_group_array");
    private static final Map<String, String> ARRAY_OPERATORS = Map.of("= any", "=@", "<> all", "!=@");
    private static final Set<String> FROM_FUNCTIONS = Set.of("generate_series", "unnest", "string_to_array");
    private static final Set<String> KEYWORDS = Set.of(
            "select",
            "distinct",
            "from",
            "where",
            "and",
            "or",
            "not",
            "on",
            "in",
            "when",
            "then",
            "else",
            "case",
            "by",
            "join",
            "left",
            "inner",
            "cross",
            "order",
            "group",
            "limit",
            "union",
            "like",
            "having");

    private final List<Token> tokens;
    private final List<Argument> arguments;
    private final Set<String> forbiddenNames;
    private int index;

    private CatalogTranslator(CatalogQuery query, Set<String> forbiddenNames) {
        this.tokens = Lexer.tokenize(query.sql());
        this.arguments = query.arguments();
        this.forbiddenNames = forbiddenNames;
    }

    /** Throws UNDEFINED_OBJECT if the query uses one of forbiddenNames. A missing argument is NULL. */
    static String translateQuery(CatalogQuery query, Set<String> forbiddenNames) {
        return String.join(" ", new CatalogTranslator(query, forbiddenNames).readGroup(0));
    }

    /** Reads items up to the closing parenthesis of the current group, or to the end at depth 0. */
    private List<String> readGroup(int depth) {
        if (depth > MAX_DEPTH) {
            throw new CarpoolException(
                    ErrorCode.STATEMENT_TOO_COMPLEX, "a catalog query can nest %d levels deep".formatted(MAX_DEPTH));
        }
        List<String> items = new ArrayList<>();
        while (index < tokens.size()) {
            Token token = tokens.get(index++);
            if (token.is(")") && depth > 0) {
                return items;
            } else if (token.is("(")) {
                addGroup(items, readGroup(depth + 1));
            } else if (token.is("::")) {
                addCast(items, readTypeName());
            } else if (token.is("collate")) {
                readTypeName(); // All text is in the C collation.
            } else if (token.isIdentifier() && token.text().equals("pg_catalog") && isNext(".")) {
                index++;
            } else {
                items.add(formatToken(token));
            }
        }
        if (depth > 0) {
            throw new CarpoolException(ErrorCode.SYNTAX_ERROR, "syntax error at end of input");
        }
        return items;
    }

    private void addGroup(List<String> items, List<String> group) {
        String name = items.isEmpty() ? "" : items.getLast();
        String previous = items.size() < 2 ? "" : items.get(items.size() - 2);
        String arrayOperator = ARRAY_OPERATORS.get(previous + " " + name);
        String text = "(" + String.join(" ", group) + ")";
        int asIndex = group.lastIndexOf("as");
        if (name.equals("operator")) {
            items.set(items.size() - 1, String.join("", group));
        } else if (name.equals("cast") && asIndex > 0) {
            items.set(
                    items.size() - 1,
                    formatCast(
                            String.join(" ", group.subList(0, asIndex)),
                            String.join(" ", group.subList(asIndex + 1, group.size()))));
        } else if (arrayOperator != null
                && !group.isEmpty()
                && !group.getFirst().equals("select")) {
            // DuckDB turns ANY and ALL into a subquery, which it does not allow in the condition of an outer join.
            items.removeLast();
            items.set(items.size() - 1, arrayOperator);
            items.add(text);
        } else if (FROM_FUNCTIONS.contains(name)
                && List.of("from", "join", ",").contains(previous)
                && items.lastIndexOf("from") > items.lastIndexOf("select")) {
            if (name.equals("string_to_array")) {
                items.set(items.size() - 1, "unnest");
                text = "([" + name + text + "])";
            }
            items.add(text);
            addColumnAlias(items);
        } else {
            items.add(text);
        }
    }

    /** In PostgreSQL the table alias of a function in FROM also names its column. */
    private void addColumnAlias(List<String> items) {
        int aliasIndex = isNext("as") ? index + 1 : index;
        if (aliasIndex < tokens.size()
                && tokens.get(aliasIndex).isIdentifier()
                && !KEYWORDS.contains(tokens.get(aliasIndex).text())
                && !tokens.get(aliasIndex).is("with")
                && (aliasIndex + 1 == tokens.size()
                        || !tokens.get(aliasIndex + 1).is("("))) {
            String alias = formatToken(tokens.get(aliasIndex));
            items.add("AS %s(%s)".formatted(alias, alias));
            index = aliasIndex + 1;
        }
    }

    private void addCast(List<String> items, String typeName) {
        if (!OBJECT_ID_TYPES.contains(typeName) || items.isEmpty()) {
            String operand = items.isEmpty() ? "" : items.removeLast();
            items.add(operand + "::" + TYPE_NAMES.getOrDefault(typeName, typeName));
            return;
        }
        int start = items.size() - 1;
        if (items.get(start).startsWith("(")
                && start > 0
                && items.get(start - 1).matches("\\w+")
                && !KEYWORDS.contains(items.get(start - 1))) {
            start--;
        }
        while (start > 1 && items.get(start - 1).equals(".")) {
            start -= 2;
        }
        List<String> operand = items.subList(start, items.size());
        String cast = formatCast(String.join(" ", operand), typeName);
        operand.clear();
        items.add(cast);
    }

    private static String formatCast(String operand, String typeName) {
        return OBJECT_ID_TYPES.contains(typeName)
                ? "%s(%s)".formatted(typeName, operand)
                : "CAST(%s AS %s)".formatted(operand, TYPE_NAMES.getOrDefault(typeName, typeName));
    }

    private String readTypeName() {
        if (isNext("pg_catalog")) {
            index += 2;
        }
        if (index >= tokens.size()) {
            throw new CarpoolException(ErrorCode.SYNTAX_ERROR, "syntax error at end of input");
        }
        return formatToken(tokens.get(index++));
    }

    private String formatToken(Token token) {
        if (token.isIdentifier() && forbiddenNames.contains(token.text().toLowerCase(Locale.ROOT))) {
            throw new CarpoolException(
                    ErrorCode.UNDEFINED_OBJECT, "\"%s\" is not available in a catalog query".formatted(token.text()));
        }
        return switch (token.type()) {
            case WORD -> RENAMED_WORDS.getOrDefault(token.text(), token.text());
            case QUOTED_NAME -> quoteIdentifier(RENAMED_WORDS.getOrDefault(token.text(), token.text()));
            case STRING -> formatArgument(new Argument(token.text(), null));
            case PARAMETER -> {
                int number = CatalogQuery.parseParameterNumber(token);
                yield formatArgument(number <= arguments.size() ? arguments.get(number - 1) : new Argument(null, null));
            }
            case NUMBER, OPERATOR, PUNCTUATION, END -> token.text();
        };
    }

    private static String formatArgument(Argument argument) {
        String text = argument.text();
        WireType type = argument.declaredType();
        boolean isArray = type == null ? text != null && text.matches("\\{[^{}:]*}") : type.isArray();
        String literal = text != null && isArray
                ? ((List<?>) Values.parseInput(text, WireType.TEXT_ARRAY.toSqlType(), ZoneOffset.UTC))
                        .stream().map(CatalogTranslator::formatLiteral).collect(Collectors.joining(", ", "[", "]"))
                : formatLiteral(text);
        if (type == null || (type.scalar().getCategory() == 'S' && text != null)) {
            return literal;
        }
        String typeName = type.scalar() == ScalarType.NUMERIC
                ? "DOUBLE"
                : SqlType.of(type.scalar().getKind()).getDuckDbType();
        return "CAST(%s AS %s%s)".formatted(literal, typeName, isArray ? "[]" : "");
    }

    private static String formatLiteral(@Nullable Object value) {
        return value == null ? "NULL" : quoteLiteral(value.toString());
    }

    private boolean isNext(String word) {
        return index < tokens.size() && tokens.get(index).is(word);
    }
}
