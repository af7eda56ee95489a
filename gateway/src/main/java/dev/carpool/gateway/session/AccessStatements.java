package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.coordinator.access.AccessChange;
import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.roles.RoleChange;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Turns the statements on roles, grants and owners into changes. It parses them when they run, since it resolves names. */
public final class AccessStatements {
    private final StatementCursor cursor;
    private final RelationSet relations;
    private final RoleNames roleNames;

    /** A statement's command tag and its change. */
    public record Parsed(String tag, ViewChange.ChangeAccess change) {}

    private AccessStatements(String sql, RelationSet relations) {
        cursor = new StatementCursor(sql, Lexer.tokenize(sql));
        this.relations = relations;
        roleNames = new RoleNames(
                cursor,
                relations.getRights().getRoleName(),
                relations.getRequester().user().name());
    }

    /** Returns whether the tokens are those of a statement that this class parses. */
    static boolean matches(List<Token> tokens) {
        Token first = tokens.getFirst();
        int count = tokens.size();
        return first.isAnyOf("grant", "revoke", "reassign")
                || (count > 1
                        && first.isAnyOf("create", "alter", "drop")
                        && tokens.get(1).isAnyOf("role", "user", "group", "owned", "default"))
                || (count > 5
                        && first.is("alter")
                        && tokens.get(count - 3).is("owner")
                        && tokens.get(count - 2).is("to")
                        && !tokens.get(count - 4).isAnyOf("rename", "column"));
    }

    public static Parsed parse(SessionStatement.ChangeAccess statement, RelationSet relations) {
        AccessStatements parser = new AccessStatements(statement.sql(), relations);
        List<AccessChange> changes = new ArrayList<>();
        String tag = parser.parseStatement(changes);
        if (!parser.cursor.isAtEnd()) {
            throw parser.cursor.createSyntaxError();
        }
        return new Parsed(tag, new ViewChange.ChangeAccess(changes, removePassword(statement.sql())));
    }

    /** Returns the statement without its comments and without the string that follows PASSWORD. */
    private static String removePassword(String sql) {
        List<Token> tokens = Lexer.tokenize(sql);
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            boolean isPassword = index > 0
                    && token.type() == Token.Type.STRING
                    && tokens.get(index - 1).is("password");
            text.append(index > 0 && tokens.get(index - 1).end() < token.start() ? " " : "")
                    .append(isPassword ? "'********'" : sql.substring(token.start(), token.end()));
        }
        return text.toString();
    }

    private String parseStatement(List<AccessChange> changes) {
        Token first = cursor.next();
        Consumer<RoleChange> roleChanges = change -> changes.add(new AccessChange.OfRoles(change));
        if (first.isAnyOf("grant", "revoke")) {
            return new GrantParser(cursor, relations, roleNames, first.is("grant")).parse(roleChanges);
        }
        if (first.is("reassign")) {
            cursor.expect("owned", "by");
            List<String> oldNames = roleNames.readNames();
            cursor.expect("to");
            changes.add(new AccessChange.ReassignOwned(oldNames, roleNames.readName()));
            return "REASSIGN OWNED";
        }
        if (first.is("drop") && cursor.accept("owned", "by")) {
            changes.add(new AccessChange.DropOwned(
                    roleNames.readNames(), !cursor.accept("restrict") && cursor.accept("cascade")));
            return "DROP OWNED";
        }
        if (cursor.peek().isAnyOf("role", "user", "group")) {
            return new RoleParser(cursor, roleNames).parseAfter(first, roleChanges);
        }
        if (!first.is("alter")) {
            throw cursor.createSyntaxError();
        }
        return parseOwnerChange(changes);
    }

    private String parseOwnerChange(List<AccessChange> changes) {
        if (cursor.accept("schema")) {
            String name = cursor.expectLabel();
            cursor.expect("owner", "to");
            changes.add(new AccessChange.SchemaOwner(name, roleNames.readName()));
            return "ALTER SCHEMA";
        }
        Token kind = cursor.next();
        if (!kind.isAnyOf("table", "view")) {
            throw unsupported(
                    kind.is("default")
                            ? "ALTER DEFAULT PRIVILEGES"
                            : "ALTER " + kind.text().toUpperCase(Locale.ROOT));
        }
        boolean allowsMissing = cursor.accept("if", "exists");
        cursor.accept("only");
        RelationName name = GrantParser.readRelationName(cursor);
        cursor.expect("owner", "to");
        String ownerName = roleNames.readName();
        View view = relations.findRelation(name).orElse(null);
        if (view != null && kind.is("view") && view.isTable()) {
            throw fail(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is not a view", name);
        } else if (view != null) {
            changes.add(new AccessChange.RelationOwner(AmbiguousNames.requireUnambiguous(relations, view), ownerName));
        } else if (relations.isSourceTable(name)) {
            throw fail(
                    ErrorCode.INSUFFICIENT_PRIVILEGE, "must be owner of table %s, which belongs to its sources", name);
        } else if (!allowsMissing) {
            throw fail(ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
        }
        return kind.is("view") ? "ALTER VIEW" : "ALTER TABLE";
    }
}
