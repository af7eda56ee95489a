package dev.carpool.gateway.session;

import dev.carpool.core.syntax.Token;
import org.jspecify.annotations.Nullable;

/**
 * What a session is doing, under the names of pg_stat_activity.
 *
 * @param query the text of the current or last statement
 */
public record SessionActivity(
        String state,
        String applicationName,
        String roleName,
        String query,
        @Nullable Long xactStartMs,
        @Nullable Long queryStartMs,
        long stateChangeMs) {
    private static final String ACTIVE = "active";

    /** PostgreSQL's default of track_activity_query_size. */
    private static final int MAX_QUERY_LENGTH = 1024;

    static SessionActivity createIdle(SessionSettings settings) {
        return new SessionActivity(
                "idle",
                getApplicationName(settings),
                settings.getRoleName(),
                "",
                null,
                null,
                System.currentTimeMillis());
    }

    SessionActivity startStatement(SessionSettings settings, String sql) {
        long nowMs = System.currentTimeMillis();
        String text =
                sql.length() <= MAX_QUERY_LENGTH ? sql : sql.substring(0, sql.offsetByCodePoints(MAX_QUERY_LENGTH, -1));
        return new SessionActivity(
                ACTIVE,
                getApplicationName(settings),
                settings.getRoleName(),
                text,
                xactStartMs == null ? nowMs : xactStartMs,
                nowMs,
                nowMs);
    }

    SessionActivity awaitClient(SessionSettings settings, Session.TransactionStatus status) {
        String nextState = switch (status) {
            case IDLE -> "idle";
            case IN_TRANSACTION -> "idle in transaction";
            case FAILED -> "idle in transaction (aborted)";
        };
        return new SessionActivity(
                nextState,
                getApplicationName(settings),
                settings.getRoleName(),
                query,
                status == Session.TransactionStatus.IDLE ? null : xactStartMs,
                queryStartMs,
                System.currentTimeMillis());
    }

    private static String getApplicationName(SessionSettings settings) {
        return Token.truncateIdentifier(settings.getValue("application_name"));
    }
}
