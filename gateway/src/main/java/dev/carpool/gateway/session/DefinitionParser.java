package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.session.SessionStatement.AlterRelation;
import dev.carpool.gateway.session.SessionStatement.ChangeSchemas;
import dev.carpool.gateway.session.SessionStatement.ColumnDefinition;
import dev.carpool.gateway.session.SessionStatement.CommitAction;
import dev.carpool.gateway.session.SessionStatement.CreateIndex;
import dev.carpool.gateway.session.SessionStatement.CreateTable;
import dev.carpool.gateway.session.SessionStatement.CreateView;
import dev.carpool.gateway.session.SessionStatement.DropRelations;
import dev.carpool.gateway.session.SessionStatement.NoOperation;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.RelationKind;
import dev.carpool.gateway.session.SessionStatement.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/** Parses CREATE, ALTER, COMMENT and DROP of views, tables and schemas. */
final class DefinitionParser {
    private final StatementCursor cursor;

    DefinitionParser(StatementCursor cursor) {
        this.cursor = cursor;
    }

    /** Returns an empty value for any other statement. */
    Optional<SessionStatement> parseAfter(Token first) {
        if (first.is("create")) {
            return Optional.of(parseCreate());
        }
        if (first.is("comment") && cursor.accept("on")) {
            return Optional.of(parseComment());
        }
        if (first.is("drop") && cursor.accept("index", "if", "exists")) {
            cursor.parseList(cursor::readRelationName);
            readCascade();
            return Optional.of(new NoOperation("DROP INDEX"));
        }
        if (!first.isAnyOf("drop", "alter") || !cursor.peek().isAnyOf("view", "table", "schema")) {
            return Optional.empty();
        }
        String kindName = cursor.next().text().toUpperCase(Locale.ROOT);
        return Optional.of(first.is("drop") ? parseDrop(kindName) : parseAlter(kindName));
    }

    private SessionStatement parseCreate() {
        boolean allowsReplacement = cursor.accept("or", "replace");
        if (!cursor.accept("local")) {
            cursor.accept("global");
        }
        boolean isTemporary = cursor.accept("temp") || cursor.accept("temporary");
        if (cursor.accept("view")) {
            RelationName name = readNewName(isTemporary);
            List<String> columnNames = cursor.readColumnNames();
            cursor.expect("as");
            return new CreateView(name, columnNames, cursor.readQueryFrom(cursor.readToken()), allowsReplacement);
        }
        if (allowsReplacement && cursor.peek().is("table")) {
            throw cursor.createSyntaxError();
        }
        if (cursor.accept("table") || cursor.accept("unlogged", "table")) {
            return parseCreateTable(isTemporary);
        }
        if (cursor.accept("schema")) {
            boolean allowsExisting = cursor.accept("if", "not", "exists");
            String name = cursor.readLabel();
            return new ChangeSchemas(
                    "CREATE SCHEMA",
                    ownerName -> new ViewChange.CreateSchema(
                            new Schema(UUID.randomUUID().toString(), name, ownerName, null), allowsExisting));
        }
        if (cursor.accept("index")) {
            return parseCreateIndex();
        }
        throw unsupported("CREATE " + cursor.readToken().text().toUpperCase(Locale.ROOT)
                + (cursor.peek().isAnyOf("view", "index")
                        ? " " + cursor.next().text().toUpperCase(Locale.ROOT)
                        : ""));
    }

    private CreateIndex parseCreateIndex() {
        cursor.accept("if", "not", "exists");
        if (!cursor.accept("on")) {
            cursor.readLabel();
            cursor.expect("on");
        }
        RelationName tableName = cursor.readRelationName();
        if (cursor.accept("using")) {
            cursor.readLabel();
        }
        return new CreateIndex(tableName, cursor.parseParenthesizedList(() -> {
            String name = cursor.readLabel();
            var _ = cursor.accept("asc") || cursor.accept("desc");
            return name;
        }));
    }

    private CreateTable parseCreateTable(boolean isTemporary) {
        boolean allowsExisting = cursor.accept("if", "not", "exists");
        RelationName name = readNewName(isTemporary);
        List<ColumnDefinition> columns = new ArrayList<>();
        List<List<String>> primaryKeys = new ArrayList<>();
        if (cursor.accept("(", ")")) {
            throw unsupported("a table without columns");
        }
        boolean hasTypes = cursor.peek().is("(") && !cursor.peek(2).isAnyOf(",", ")");
        if (hasTypes) {
            cursor.parseParenthesizedList(() -> acceptPrimaryKey()
                    ? primaryKeys.add(cursor.parseParenthesizedList(cursor::expectLabel))
                    : columns.add(parseColumn(primaryKeys)));
        } else {
            cursor.readColumnNames().forEach(columnName -> columns.add(new ColumnDefinition(columnName, "", true)));
        }
        if (primaryKeys.size() > 1) {
            throw fail(
                    ErrorCode.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"%s\" are not allowed",
                    name.localName());
        }
        if (cursor.peek().is("on") && !RelationName.TEMPORARY_SCHEMA.equals(name.schemaName())) {
            throw fail(ErrorCode.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        CommitAction action = parseCommitAction();
        if (hasTypes) {
            return new CreateTable(
                    name,
                    allowsExisting,
                    columns,
                    primaryKeys.isEmpty() ? List.of() : primaryKeys.getFirst(),
                    action,
                    null,
                    false);
        }
        cursor.expect("as");
        Token first = cursor.readToken();
        while (!cursor.isAtEnd() && !isAtDataOption()) {
            cursor.next();
        }
        Query query = new Query(cursor.getSourceFrom(first));
        boolean hasData = cursor.accept("with", "data") || !cursor.accept("with", "no", "data");
        return new CreateTable(name, allowsExisting, columns, List.of(), action, query, hasData);
    }

    private boolean isAtDataOption() {
        int length = cursor.peek(1).is("no") ? 3 : 2;
        return cursor.peek().is("with")
                && cursor.peek(length - 1).is("data")
                && cursor.peek(length).type() == Token.Type.END;
    }

    private ColumnDefinition parseColumn(List<List<String>> primaryKeys) {
        String name = cursor.readLabel();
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
        if (typeSql.matches("(?i)(small|big)?serial[248]?")) {
            throw unsupported("the type " + typeSql + ", which needs a sequence,");
        }
        boolean isNullable = true;
        while (!cursor.peek().isAnyOf(",", ")")) {
            if (acceptPrimaryKey()) {
                primaryKeys.add(List.of(name));
            } else {
                isNullable &= !cursor.accept("not");
                cursor.expect("null");
            }
        }
        return new ColumnDefinition(name, typeSql, isNullable);
    }

    /** Skips the name of a constraint, and throws for one that tables lack. */
    private boolean acceptPrimaryKey() {
        if (cursor.accept("constraint")) {
            cursor.readLabel();
        }
        if (cursor.peek().isAnyOf("unique", "default", "check", "references", "foreign", "collate", "like")
                || (cursor.peek().is("generated") && cursor.peek(1).isAnyOf("always", "by"))) {
            throw unsupported(cursor.peek().text().toUpperCase(Locale.ROOT) + " in CREATE TABLE");
        }
        return cursor.accept("primary", "key");
    }

    private CommitAction parseCommitAction() {
        if (cursor.accept("on", "commit", "drop")) {
            return CommitAction.DROP;
        }
        return !cursor.accept("on", "commit", "preserve", "rows") && cursor.accept("on", "commit", "delete", "rows")
                ? CommitAction.DELETE_ROWS
                : CommitAction.PRESERVE_ROWS;
    }

    private SessionStatement parseDrop(String kindName) {
        String tag = "DROP " + kindName;
        boolean allowsMissing = cursor.accept("if", "exists");
        if (kindName.equals("SCHEMA")) {
            ViewChange change =
                    new ViewChange.DropSchemas(cursor.parseList(cursor::readLabel), allowsMissing, readCascade());
            return new ChangeSchemas(tag, _ -> change);
        }
        return new DropRelations(
                tag,
                cursor.parseList(
                        () -> new Target(RelationKind.valueOf(kindName), cursor.readRelationName(), allowsMissing)),
                readCascade());
    }

    private boolean readCascade() {
        return !cursor.accept("restrict") && cursor.accept("cascade");
    }

    private SessionStatement parseAlter(String kindName) {
        String tag = "ALTER " + kindName;
        if (kindName.equals("SCHEMA")) {
            String oldName = cursor.readLabel();
            cursor.expect("rename", "to");
            ViewChange change = new ViewChange.RenameSchema(oldName, cursor.readLabel());
            return new ChangeSchemas(tag, _ -> change);
        }
        boolean allowsMissing = cursor.accept("if", "exists");
        cursor.accept("only");
        Target target = new Target(
                kindName.equals("VIEW") ? RelationKind.VIEW : RelationKind.ANY,
                cursor.readRelationName(),
                allowsMissing);
        if (cursor.accept("set", "schema")) {
            String schemaName = cursor.readLabel();
            return new AlterRelation(tag, target, view -> new ViewChange.Rename(view, schemaName, view.getLocalName()));
        }
        if (cursor.accept("rename", "to")) {
            String newName = ColumnLists.checkUnreserved(cursor.readLabel());
            return new AlterRelation(tag, target, view -> new ViewChange.Rename(view, view.schemaName(), newName));
        }
        if (!cursor.accept("rename")) {
            throw unsupported(tag + " " + cursor.readToken().text().toUpperCase(Locale.ROOT));
        }
        cursor.accept("column");
        String oldName = cursor.readLabel();
        cursor.expect("to");
        String newName = ColumnLists.checkUnreserved(cursor.readLabel());
        return new AlterRelation(tag, target, view -> new ViewChange.RenameColumn(view, oldName, newName));
    }

    private SessionStatement parseComment() {
        Token kind = cursor.readToken();
        if (!kind.isAnyOf("table", "view", "column", "schema")) {
            throw unsupported("COMMENT ON " + kind.text().toUpperCase(Locale.ROOT));
        }
        List<String> parts = kind.is("schema") ? List.of(cursor.readLabel()) : cursor.readNameParts();
        cursor.expect("is");
        if (!cursor.peek().is("null") && cursor.peek().type() != Token.Type.STRING) {
            throw cursor.createSyntaxError();
        }
        Token value = cursor.next();
        String text = value.is("null") || value.text().isEmpty() ? null : value.text();
        if (kind.is("schema")) {
            return new ChangeSchemas("COMMENT", _ -> new ViewChange.CommentSchema(parts.getFirst(), text));
        }
        if (kind.is("column") && parts.size() == 1) {
            throw fail(ErrorCode.SYNTAX_ERROR, "column name must be qualified");
        }
        String key = kind.is("column") ? parts.removeLast() : View.RELATION_COMMENT_KEY;
        RelationKind targetKind = kind.is("column")
                ? RelationKind.ANY
                : RelationKind.valueOf(kind.text().toUpperCase(Locale.ROOT));
        return new AlterRelation(
                "COMMENT",
                new Target(targetKind, StatementCursor.toRelationName(parts), false),
                view -> new ViewChange.Comment(view, key, text));
    }

    private RelationName readNewName(boolean isTemporary) {
        RelationName name = cursor.readRelationName();
        ColumnLists.checkUnreserved(name.localName());
        if (isTemporary && name.schemaName() != null && !name.schemaName().equals(RelationName.TEMPORARY_SCHEMA)) {
            throw fail(ErrorCode.INVALID_TABLE_DEFINITION, "cannot create temporary relation in non-temporary schema");
        }
        return isTemporary ? new RelationName(RelationName.TEMPORARY_SCHEMA, name.localName()) : name;
    }
}
