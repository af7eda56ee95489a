package dev.carpool.sql.parser;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The types, functions and views that only queries on the system catalog can use. The binder inlines them.
 *
 * @param domains the name of each domain's base type
 */
public record SystemObjects(
        Map<String, String> domains, Map<String, InlineFunction> functions, Map<String, Query> views) {
    /** A function without declared types. The defaults belong to its last parameters. */
    public record InlineFunction(List<String> parameters, List<Node> defaults, Node body) {}

    /**
     * Parses statements of the forms {@code CREATE DOMAIN name AS type;}, {@code CREATE VIEW name AS query;} and
     * {@code CREATE FUNCTION name(parameter [DEFAULT value], ...) RETURN expression;}.
     */
    public static SystemObjects parse(String script) {
        SystemObjects objects = new SystemObjects(new HashMap<>(), new HashMap<>(), new HashMap<>());
        SqlParser parser = new SqlParser(script);
        TokenStream tokens = parser.tokens;
        while (!tokens.isAtEnd()) {
            tokens.expect("create");
            String kind = tokens.expectLabel();
            String name = tokens.expectLabel();
            if (kind.equals("function")) {
                objects.functions.put(name, parseFunction(tokens, parser.expressions));
            } else if (kind.equals("view")) {
                tokens.expect("as");
                objects.views.put(name, parser.parseQuery());
            } else {
                tokens.expect("as");
                objects.domains.put(name, tokens.expectLabel());
            }
            tokens.expect(";");
        }
        return objects;
    }

    /** Looks up a built-in type, a type of the catalog or a domain. */
    public Optional<SqlType> findType(String name) {
        String baseName = domains.getOrDefault(name, name);
        return Types.findByName(baseName).or(() -> SystemTypes.findByName(baseName));
    }

    private static InlineFunction parseFunction(TokenStream tokens, ExpressionParser expressions) {
        List<Node> defaults = new ArrayList<>();
        List<String> parameters = tokens.accept("(", ")")
                ? List.of()
                : tokens.parseParenthesizedList(() -> {
                    String parameter = tokens.expectLabel();
                    if (tokens.accept("default")) {
                        defaults.add(expressions.parseExpression());
                    }
                    return parameter;
                });
        tokens.expect("return");
        return new InlineFunction(parameters, defaults, expressions.parseExpression());
    }
}
