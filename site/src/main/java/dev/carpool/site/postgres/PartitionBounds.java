package dev.carpool.site.postgres;

import dev.carpool.core.SqlText;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the constraints of partitions from their bounds. Unlike {@code pg_get_partition_constraintdef}, it locks none. */
final class PartitionBounds {
    /** The bound of each partition and of its ancestors below the root, with the plain columns of the parent's key. */
    private static final String BOUNDS_SQL = """
            WITH RECURSIVE lineage (oid, member) AS (
                SELECT oid, oid::oid FROM unnest(?::bigint[]) oid
                UNION ALL SELECT oid, inhparent FROM lineage JOIN pg_inherits ON inhrelid = member WHERE member <> ?::bigint::oid)
            SELECT l.oid, pg_get_expr(relpartbound, 0), partnatts, ARRAY(
                SELECT quote_ident(attname)
                FROM unnest(partattrs::int2[], partclass::oid[], partcollation::oid[]) WITH ORDINALITY k (number, class, collation_oid, index)
                JOIN pg_attribute ON attrelid = partrelid AND attnum = number AND attcollation = collation_oid
                JOIN pg_opclass o ON o.oid = class AND opcdefault
                WHERE NOT EXISTS (SELECT FROM pg_collation WHERE oid = collation_oid AND NOT collisdeterministic)
                ORDER BY index)
            FROM lineage l JOIN pg_class c ON c.oid = member JOIN pg_inherits ON inhrelid = member
            JOIN pg_partitioned_table ON partrelid = inhparent WHERE member <> ?::bigint::oid""";

    private PartitionBounds() {}

    /**
     * Returns the constraints of those of {@code oids} whose bounds are ranges or lists of columns, in the syntax of
     * {@link PartitionConditions}. That of the table itself is {@code true}.
     */
    static Map<Long, String> readConstraints(Connection source, SourceTable table, Set<Long> oids) throws SQLException {
        long rootOid = table.relation().oid();
        Map<Long, List<Optional<String>>> conditionsByOid = new HashMap<>();
        oids.forEach(oid -> conditionsByOid.put(oid, new ArrayList<>()));
        Database.query(
                        source,
                        BOUNDS_SQL,
                        row -> {
                            List<String> columns =
                                    List.of((String[]) row.getArray(4).getArray());
                            return Map.entry(
                                    row.getLong(1),
                                    columns.size() == row.getInt(3)
                                            ? parseBound(row.getString(2), columns)
                                            : Optional.<String>empty());
                        },
                        oids.toArray(Long[]::new),
                        rootOid,
                        rootOid)
                .forEach(entry -> conditionsByOid
                        .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                        .add(entry.getValue()));
        Map<Long, String> constraints = new HashMap<>();
        conditionsByOid.forEach((oid, conditions) -> {
            if (oid == rootOid) {
                constraints.put(oid, "true");
            } else if (!conditions.isEmpty() && conditions.stream().allMatch(Optional::isPresent)) {
                constraints.put(
                        oid,
                        joinConditions(
                                "AND",
                                conditions.stream().flatMap(Optional::stream).toList()));
            }
        });
        return constraints;
    }

    /** Returns nothing for a hash or default partition. */
    private static Optional<String> parseBound(String boundSql, List<String> columns) {
        Lexer lexer = new Lexer(boundSql);
        TokenCursor tokens = new TokenCursor(
                boundSql,
                Stream.generate(lexer::readToken)
                        .takeWhile(token -> token.type() != Token.Type.END)
                        .toList());
        if (tokens.accept("for", "values", "in")) {
            return Optional.of(formatList(columns.getFirst(), tokens.parseParenthesizedList(tokens::next)));
        }
        if (!tokens.accept("for", "values", "from")) {
            return Optional.empty();
        }
        List<Token> lower = tokens.parseParenthesizedList(tokens::next);
        tokens.expect("to");
        List<Token> upper = tokens.parseParenthesizedList(tokens::next);
        return Optional.of(joinConditions(
                "AND",
                Stream.concat(
                                columns.stream().map("(%s IS NOT NULL)"::formatted),
                                Stream.of(formatLimit(columns, lower, true), formatLimit(columns, upper, false)))
                        .toList()));
    }

    private static String formatList(String column, List<Token> values) {
        String literals = values.stream()
                .filter(value -> !value.is("null"))
                .map(PartitionBounds::formatLiteral)
                .collect(Collectors.joining(", "));
        List<String> conditions = new ArrayList<>();
        if (values.stream().anyMatch(value -> value.is("null"))) {
            conditions.add("(%s IS NULL)".formatted(column));
        }
        if (!literals.isEmpty()) {
            conditions.add("((%1$s IS NOT NULL) AND (%1$s = ANY (ARRAY[%2$s])))".formatted(column, literals));
        }
        return joinConditions("OR", conditions);
    }

    /** Compares the columns with a bound in lexicographic order. A lower bound is inclusive. */
    private static String formatLimit(List<String> columns, List<Token> values, boolean isLower) {
        String column = columns.getFirst();
        Token value = values.getFirst();
        if (value.isAnyOf("minvalue", "maxvalue")) {
            return (value.is("minvalue") == isLower ? "(%s IS NOT NULL)" : "(%s IS NULL)").formatted(column);
        }
        if (columns.size() == 1) {
            return "(%s %s %s)".formatted(column, isLower ? ">=" : "<", formatLiteral(value));
        }
        return "((%1$s %2$s %3$s) OR ((%1$s = %3$s) AND %4$s))"
                .formatted(
                        column,
                        isLower ? ">" : "<",
                        formatLiteral(value),
                        formatLimit(columns.subList(1, columns.size()), values.subList(1, values.size()), isLower));
    }

    private static String formatLiteral(Token value) {
        return SqlText.quoteLiteral(value.text());
    }

    private static String joinConditions(String operator, List<String> conditions) {
        return conditions.size() == 1
                ? conditions.getFirst()
                : "(" + String.join(" " + operator + " ", conditions) + ")";
    }
}
