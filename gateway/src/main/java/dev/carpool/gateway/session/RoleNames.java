package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.roles.Permission;
import dev.carpool.core.ErrorCode;
import java.util.List;

/** Reads the roles that a statement names, including CURRENT_USER and SESSION_USER. */
record RoleNames(StatementCursor cursor, String currentUser, String sessionUser) {
    String readName() {
        if (cursor.accept("current_user") || cursor.accept("current_role")) {
            return requireNotPublic(currentUser);
        }
        if (cursor.accept("session_user")) {
            return requireNotPublic(sessionUser);
        }
        if (cursor.peek().isAnyOf("to", "from", "with", "on", "in", "user", "all", "select", "table", "group")) {
            throw cursor.createSyntaxError();
        }
        String name = cursor.expectLabel();
        if (name.equals("none")) {
            throw fail(ErrorCode.RESERVED_NAME, "role name \"none\" is reserved");
        }
        return name;
    }

    List<String> readNames() {
        return cursor.parseList(this::readName);
    }

    /** An earlier release accepted a defined user of this name, which as a grantee stands for every role. */
    private static String requireNotPublic(String userName) {
        if (userName.equals(Permission.PUBLIC)) {
            throw fail(
                    ErrorCode.RESERVED_NAME,
                    "user \"public\" cannot be named as a role; define a user of another name");
        }
        return userName;
    }
}
