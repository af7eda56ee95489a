package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import dev.carpool.storage.value.ValueParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Translates partition constraints, as {@link PartitionBounds} writes them, to DuckDB's SQL. */
final class PartitionConditions {
    private static final Pattern RANGE =
            Pattern.compile("\\(\\(([^()]+) IS NOT NULL\\) AND \\(\\1 >= ([^()]+)\\) AND \\(\\1 < ([^()]+)\\)\\)");

    private PartitionConditions() {}

    /**
     * Returns a condition for the stored rows that satisfy any of the constraints. It is empty if the site cannot
     * evaluate one as PostgreSQL does: a range of text, or a column that the site lacks.
     */
    static Optional<String> translate(SourceTable table, List<String> constraints) {
        String sql = String.join(" OR ", mergeAdjacentRanges(constraints));
        Lexer lexer = new Lexer(sql);
        TokenCursor tokens = new TokenCursor(
                sql,
                Stream.generate(lexer::readToken)
                        .takeWhile(token -> token.type() != Token.Type.END)
                        .toList());
        try {
            return Optional.of(constraints.isEmpty() ? "false" : translateTokens(table, tokens));
        } catch (CarpoolException e) {
            return Optional.empty();
        }
    }

    /** Years of daily partitions become one range, which zone maps can prune with. */
    private static List<String> mergeAdjacentRanges(List<String> constraints) {
        List<String> merged = new ArrayList<>();
        Map<String, String> upperBounds = new TreeMap<>();
        String column = "";
        for (String constraint : constraints) {
            // Only the root's own partitions match, so the column is the same in all of them.
            Matcher range = RANGE.matcher(constraint);
            if (range.matches()) {
                column = range.group(1);
                upperBounds.put(range.group(2), range.group(3));
            } else {
                merged.add(constraint);
            }
        }
        for (String lower : upperBounds.keySet()) {
            if (!upperBounds.containsValue(lower)) {
                String upper = lower;
                while (upperBounds.containsKey(upper)) {
                    upper = upperBounds.get(upper);
                }
                merged.add("(%1$s IS NOT NULL AND %1$s >= %2$s AND %1$s < %3$s)".formatted(column, lower, upper));
            }
        }
        return merged;
    }

    /** Each operator and literal belongs to the last column before it. */
    private static String translateTokens(SourceTable table, TokenCursor tokens) {
        StringJoiner sql = new StringJoiner(" ");
        ColumnSchema column = null;
        while (!tokens.isAtEnd()) {
            if (tokens.peek().isAnyOf("(", ")", "and", "or", "not", "is", "null")
                    || (column == null && tokens.peek().is("true"))) {
                sql.add(tokens.next().text());
            } else if (column != null && tokens.accept("=", "any", "(", "array", "[")) {
                SqlType type = column.type();
                sql.add("IN (" + String.join(", ", tokens.parseList(() -> readLiteral(tokens, type))));
                tokens.expect("]");
            } else if (column != null
                    && (tokens.peek().is("=")
                            || (tokens.peek().isAnyOf("<", "<=", ">", ">=") && hasSameOrder(table, column)))) {
                sql.add(tokens.next().text()).add(readLiteral(tokens, column.type()));
            } else {
                column = table.schema()
                        .findDeclaredColumn(tokens.expectLabel())
                        .filter(found ->
                                !tokens.peek().is("(") && (hasSameOrder(table, found) || isPlainText(table, found)))
                        .orElseThrow(tokens::createSyntaxError);
                sql.add(SqlText.quoteIdentifier(column.name()));
            }
        }
        return sql.toString();
    }

    private static String readLiteral(TokenCursor tokens, SqlType type) {
        return "CAST(%s AS %s)"
                .formatted(SqlText.quoteLiteral(ValueParser.parse(tokens.next().text(), type)), type.getDuckDbType());
    }

    private static boolean hasSameOrder(SourceTable table, ColumnSchema column) {
        SqlType type = column.type();
        return table.findColumn(column)
                .filter(source -> switch (source.category()) {
                    case 'N' -> type.isExactNumber();
                    case 'D' -> Set.of("DATE", "TIMESTAMP").contains(type.getDuckDbType());
                    case 'B' -> type.equals(SqlType.BOOLEAN);
                    default -> false;
                })
                .isPresent();
    }

    /** Another declared type, such as char(n) or jsonb, can convert different texts to one value. */
    private static boolean isPlainText(SourceTable table, ColumnSchema column) {
        SqlType type = column.type();
        return ((type.isString() && !type.isBlankPadded())
                        || type.findEnumLabels().isPresent())
                && table.findColumn(column)
                        .filter(source ->
                                source.isEnum() || Set.of("text", "varchar").contains(source.baseType()))
                        .isPresent();
    }
}
