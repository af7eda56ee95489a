package dev.carpool.transport.http;

import dev.carpool.core.config.User;

/** Who may use a route. An operator may use every route that accepts users. */
public enum Access {
    /** Needs no token. */
    PUBLIC,
    /** Any user that is not limited to some sites, since metrics and ledgers show the volume of every site. */
    AUTHENTICATED,
    /** Analysts. */
    QUERY,
    /** The sources of the serving site. */
    WRITE,
    OPERATOR,
    /** The holder of the certificate authority's key, and no user. See {@link Routes#setAuthorityCheck}. */
    AUTHORITY;

    boolean isGranted(User user, int siteId) {
        return user.role() == User.UserRole.OPERATOR
                || switch (this) {
                    case PUBLIC -> true;
                    case AUTHENTICATED -> user.privileges().sites() == null;
                    case QUERY -> user.role() == User.UserRole.ANALYST;
                    case WRITE -> user.role() == User.UserRole.SOURCE && user.siteId() == siteId;
                    case OPERATOR, AUTHORITY -> false;
                };
    }
}
