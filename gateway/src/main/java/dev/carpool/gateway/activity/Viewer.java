package dev.carpool.gateway.activity;

import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import org.jspecify.annotations.Nullable;

/**
 * Whose queries and sessions a client may see: an operator's are everybody's, and another user's its own. After SET ROLE
 * they are only the user's own with that role.
 *
 * @param roleName null without SET ROLE
 */
public record Viewer(String userName, @Nullable String roleName, boolean seesAll) {
    public static Viewer of(User user, String roleName) {
        boolean hasOwnRole = roleName.equals(user.name());
        return new Viewer(user.name(), hasOwnRole ? null : roleName, hasOwnRole && user.role() == UserRole.OPERATOR);
    }

    boolean maySee(String otherUserName, String otherRoleName) {
        return seesAll || (userName.equals(otherUserName) && (roleName == null || roleName.equals(otherRoleName)));
    }
}
