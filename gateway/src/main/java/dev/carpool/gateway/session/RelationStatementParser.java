package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.SqlText;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.session.SessionStatement.CopyFrom;
import dev.carpool.gateway.session.SessionStatement.CopyTo;
import dev.carpool.gateway.session.SessionStatement.Delete;
import dev.carpool.gateway.session.SessionStatement.Insert;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.Truncate;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Parses COPY, and the statements that change views, tables and schemas. */
final class RelationStatementParser {
    private static final int MAX_SHARED_VALUE_LENGTH = 4;

    private final StatementCursor cursor;

    RelationStatementParser(StatementCursor cursor) {
        this.cursor = cursor;
    }

    /** Returns an empty value for any other statement, which is left to the compiler. */
    Optional<SessionStatement> parseAfter(Token first) {
        return switch (first.type() == Token.Type.WORD ? first.text() : "") {
            case "truncate" -> Optional.of(parseTruncate());
            case "insert" -> Optional.of(parseInsert());
            case "delete" -> Optional.of(parseDelete());
            case "update", "merge" ->
                throw unsupported(first.text().toUpperCase(Locale.ROOT) + " (use DELETE and INSERT)");
            case "copy" -> Optional.of(parseCopy());
            default -> new DefinitionParser(cursor).parseAfter(first);
        };
    }

    /** No table has a sequence or a foreign key, so the options have no effect. */
    private Truncate parseTruncate() {
        cursor.accept("table");
        Truncate statement = new Truncate(cursor.parseList(this::readTableName));
        var _ = cursor.accept("restart", "identity") || cursor.accept("continue", "identity");
        var _ = cursor.accept("cascade") || cursor.accept("restrict");
        return statement;
    }

    private Insert parseInsert() {
        cursor.expect("into");
        RelationName name = cursor.readRelationName();
        if (cursor.accept("as")) {
            cursor.readLabel();
        }
        boolean isAtQuery = cursor.peek(1).isAnyOf("select", "with", "table", "(")
                || (cursor.peek(1).is("values") && cursor.peek(2).is("("));
        List<String> columnNames = isAtQuery ? List.of() : cursor.readColumnNames();
        Token first = cursor.readToken();
        List<List<String>> rows = first.is("values") ? parseRows() : List.of();
        boolean isPlainList = cursor.isAtEnd();
        while (!cursor.isAtEnd()) {
            if (cursor.accept("on", "conflict") || cursor.next().is("returning")) {
                throw unsupported("INSERT with ON CONFLICT or RETURNING");
            }
        }
        return new Insert(name, columnNames, cursor.readQueryFrom(first), isPlainList ? rows : List.of());
    }

    /** A large list has millions of values, so its rows have no spare capacity, and equal short values share a string. */
    private List<List<String>> parseRows() {
        Map<String, String> shortValues = new HashMap<>();
        return cursor.parseList(() -> List.copyOf(cursor.parseParenthesizedList(() -> {
            String sql = cursor.accept("default") ? "NULL" : cursor.readTextUntil(",");
            return sql.length() > MAX_SHARED_VALUE_LENGTH ? sql : shortValues.computeIfAbsent(sql, first -> first);
        })));
    }

    private Delete parseDelete() {
        cursor.expect("from");
        RelationName name = readTableName();
        boolean hasAlias =
                cursor.accept("as") || !(cursor.isAtEnd() || cursor.peek().isAnyOf("using", "where", "returning"));
        String alias = hasAlias ? cursor.readLabel() : name.localName();
        String usingSql = cursor.accept("using") ? cursor.readTextUntil("where", "returning") : null;
        String conditionSql = cursor.accept("where") ? cursor.readTextUntil("returning") : null;
        if (cursor.accept("returning")) {
            throw unsupported("DELETE with RETURNING");
        }
        return new Delete(name, alias, usingSql, conditionSql);
    }

    private SessionStatement parseCopy() {
        String sql;
        if (cursor.peek().is("(")) {
            sql = cursor.parseParenthesized(cursor::readTextUntil);
        } else {
            List<String> nameParts = cursor.readNameParts();
            List<String> columnNames = cursor.readColumnNames();
            if (cursor.accept("from")) {
                expectStream("stdin");
                return new CopyFrom(
                        StatementCursor.toRelationName(nameParts), columnNames, CopyFormat.parse(cursor, true));
            }
            sql = "SELECT " + (columnNames.isEmpty() ? "*" : quoteNames(columnNames, ", ")) + " FROM "
                    + quoteNames(nameParts, ".");
        }
        cursor.expect("to");
        expectStream("stdout");
        return new CopyTo(new Query(sql), CopyFormat.parse(cursor, false));
    }

    private void expectStream(String name) {
        if (!cursor.accept(name)) {
            throw unsupported("COPY with a file or a program instead of " + name.toUpperCase(Locale.ROOT)
                    + " (as in psql's \\copy)");
        }
    }

    private RelationName readTableName() {
        cursor.accept("only");
        return cursor.readRelationName();
    }

    private static String quoteNames(List<String> names, String separator) {
        return names.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(separator));
    }
}
