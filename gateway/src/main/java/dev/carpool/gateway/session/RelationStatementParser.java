package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.session.SessionStatement.ColumnDefinition;
import dev.carpool.gateway.session.SessionStatement.CommitAction;
import dev.carpool.gateway.session.SessionStatement.CopyFrom;
import dev.carpool.gateway.session.SessionStatement.CopyTo;
import dev.carpool.gateway.session.SessionStatement.CreateTable;
import dev.carpool.gateway.session.SessionStatement.CreateView;
import dev.carpool.gateway.session.SessionStatement.DropTables;
import dev.carpool.gateway.session.SessionStatement.DropViews;
import dev.carpool.gateway.session.SessionStatement.Insert;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.Truncate;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** Parses COPY, and the statements that change views and temporary tables. */
final class RelationStatementParser {
    private static final int MAX_NAME_BYTES = 63;

    private final StatementCursor cursor;

    RelationStatementParser(StatementCursor cursor) {
        this.cursor = cursor;
    }

    /** Returns an empty value for any other statement, which is left to the compiler. */
    Optional<SessionStatement> parseAfter(Token first) {
        if (first.is("create")) {
            return Optional.of(parseCreate());
        }
        if (first.is("drop") && cursor.peek().isAnyOf("view", "table")) {
            return Optional.of(parseDrop(cursor.next().is("view")));
        }
        if (first.is("truncate")) {
            cursor.accept("table");
            return Optional.of(new Truncate(cursor.parseList(this::readTableName)));
        }
        if (first.is("insert")) {
            return Optional.of(parseInsert());
        }
        return first.is("copy") ? Optional.of(parseCopy()) : Optional.empty();
    }

    private SessionStatement parseCreate() {
        boolean allowsReplacement = cursor.accept("or", "replace");
        if (cursor.accept("view")) {
            String name = readName("public");
            List<String> columnNames = readColumnNames();
            cursor.expect("as");
            return new CreateView(name, columnNames, cursor.readQueryFrom(cursor.readToken()), allowsReplacement);
        }
        if (!cursor.accept("local")) {
            cursor.accept("global");
        }
        if (allowsReplacement || !(cursor.accept("temp", "table") || cursor.accept("temporary", "table"))) {
            throw fail(
                    ErrorCode.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute CREATE, except CREATE VIEW and CREATE TEMPORARY TABLE");
        }
        return parseCreateTable();
    }

    private CreateTable parseCreateTable() {
        boolean allowsExisting = cursor.accept("if", "not", "exists");
        String name = readTableName();
        List<ColumnDefinition> columns = new ArrayList<>();
        List<List<String>> primaryKeys = new ArrayList<>();
        boolean hasTypes = cursor.peek().is("(") && !cursor.peek(2).isAnyOf(",", ")");
        if (hasTypes) {
            cursor.parseParenthesizedList(() -> cursor.accept("primary", "key")
                    ? primaryKeys.add(cursor.parseParenthesizedList(cursor::expectLabel))
                    : columns.add(parseColumn(primaryKeys)));
        } else {
            readColumnNames().forEach(columnName -> columns.add(new ColumnDefinition(columnName, "", true)));
        }
        if (primaryKeys.size() > 1) {
            throw fail(
                    ErrorCode.INVALID_TABLE_DEFINITION, "multiple primary keys for table \"%s\" are not allowed", name);
        }
        CommitAction action = parseCommitAction();
        if (!hasTypes) {
            cursor.expect("as");
        }
        return new CreateTable(
                name,
                allowsExisting,
                columns,
                primaryKeys.isEmpty() ? List.of() : primaryKeys.getFirst(),
                action,
                hasTypes ? null : cursor.readQueryFrom(cursor.readToken()));
    }

    private ColumnDefinition parseColumn(List<List<String>> primaryKeys) {
        checkNoOtherConstraint();
        String name = readLabel();
        String typeSql = cursor.readTextUntil(
                ",",
                "not",
                "null",
                "primary",
                "unique",
                "default",
                "check",
                "references",
                "constraint",
                "collate",
                "generated");
        boolean isNullable = true;
        while (!cursor.peek().isAnyOf(",", ")")) {
            checkNoOtherConstraint();
            if (cursor.accept("primary", "key")) {
                primaryKeys.add(List.of(name));
            } else {
                isNullable &= !cursor.accept("not");
                cursor.expect("null");
            }
        }
        return new ColumnDefinition(name, typeSql, isNullable);
    }

    private void checkNoOtherConstraint() {
        if (cursor.peek()
                .isAnyOf("unique", "default", "check", "references", "foreign", "constraint", "collate", "like")) {
            throw unsupported(cursor.peek().text().toUpperCase(Locale.ROOT) + " in a temporary table");
        }
    }

    private CommitAction parseCommitAction() {
        if (cursor.accept("on", "commit", "drop")) {
            return CommitAction.DROP;
        }
        return !cursor.accept("on", "commit", "preserve", "rows") && cursor.accept("on", "commit", "delete", "rows")
                ? CommitAction.DELETE_ROWS
                : CommitAction.PRESERVE_ROWS;
    }

    private SessionStatement parseDrop(boolean isView) {
        boolean allowsMissing = cursor.accept("if", "exists");
        List<String> names = cursor.parseList(() -> isView ? readName("public") : readTableName());
        boolean isCascade = !cursor.accept("restrict") && cursor.accept("cascade");
        return isView
                ? new DropViews(new ViewChange.Drop(names, allowsMissing, isCascade))
                : new DropTables(names, allowsMissing);
    }

    private Insert parseInsert() {
        cursor.expect("into");
        String name = readTableName();
        List<String> columnNames = cursor.peek(1).isAnyOf("select", "with", "(") ? List.of() : readColumnNames();
        Token first = cursor.readToken();
        List<List<String>> rows = first.is("values")
                ? cursor.parseList(() -> cursor.parseParenthesizedList(
                        () -> cursor.accept("default") ? "NULL" : cursor.readTextUntil(",")))
                : List.of();
        if (cursor.peek().isAnyOf("on", "returning")) {
            throw unsupported("INSERT with ON CONFLICT or RETURNING");
        }
        boolean isPlainList = cursor.isAtEnd();
        return new Insert(name, columnNames, cursor.readQueryFrom(first), isPlainList ? rows : List.of());
    }

    private SessionStatement parseCopy() {
        String sql;
        if (cursor.peek().is("(")) {
            sql = cursor.parseParenthesized(cursor::readTextUntil);
        } else {
            List<String> nameParts = readNameParts();
            List<String> columnNames = readColumnNames();
            if (cursor.accept("from")) {
                expectStream("stdin");
                return new CopyFrom(removeSchema(nameParts, "pg_temp"), columnNames, CopyFormat.parse(cursor));
            }
            sql = "SELECT " + (columnNames.isEmpty() ? "*" : quoteNames(columnNames, ", ")) + " FROM "
                    + quoteNames(nameParts, ".");
        }
        cursor.expect("to");
        expectStream("stdout");
        return new CopyTo(new Query(sql), CopyFormat.parse(cursor));
    }

    private void expectStream(String name) {
        if (!cursor.accept(name)) {
            throw unsupported("COPY with a file or a program instead of " + name.toUpperCase(Locale.ROOT)
                    + " (as in psql's \\copy)");
        }
    }

    private List<String> readColumnNames() {
        return cursor.peek().is("(") ? cursor.parseParenthesizedList(this::readLabel) : List.of();
    }

    private String readTableName() {
        return readName("pg_temp");
    }

    private String readName(String schema) {
        return removeSchema(readNameParts(), schema);
    }

    private List<String> readNameParts() {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(readLabel());
        } while (cursor.accept("."));
        return parts;
    }

    private String readLabel() {
        String name = cursor.expectLabel();
        if (name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED, "the name \"%s\" has more than %d bytes", name, MAX_NAME_BYTES);
        }
        return name;
    }

    private static String removeSchema(List<String> parts, String schema) {
        if (!List.of(List.of(), List.of(schema), List.of("carpool", schema))
                .contains(parts.subList(0, parts.size() - 1))) {
            throw fail(
                    ErrorCode.READ_ONLY_SQL_TRANSACTION,
                    "cannot change \"%s\": only views in schema public and temporary tables can be changed",
                    String.join(".", parts));
        }
        return parts.getLast();
    }

    private static String quoteNames(List<String> names, String separator) {
        return names.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(separator));
    }
}
