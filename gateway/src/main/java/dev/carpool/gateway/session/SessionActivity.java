package dev.carpool.gateway.session;

import dev.carpool.core.syntax.Token;
import org.jspecify.annotations.Nullable;

/**
 * What a session is doing, under the names of pg_stat_activity.
 *
 * @param query the text of the current or last message
 * @param statement the text of the current or last statement of that message
 * @param statementRoleName the role with which that statement began
 */
public record SessionActivity(
        String state,
        String applicationName,
        String roleName,
        String query,
        String statement,
        String statementRoleName,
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
                "",
                settings.getRoleName(),
                null,
                null,
                System.currentTimeMillis());
    }

    /** Returns what a viewer that is limited to viewerRoleName sees: one message can hold statements of several roles. */
    public SessionActivity restrictToRole(String viewerRoleName) {
        String text = statementRoleName.equals(viewerRoleName) ? statement : "<insufficient privilege>";
        return new SessionActivity(
                state,
                applicationName,
                roleName,
                text,
                text,
                statementRoleName,
                xactStartMs,
                queryStartMs,
                stateChangeMs);
    }

    SessionActivity startStatement(SessionSettings settings, StatementSource source) {
        long nowMs = System.currentTimeMillis();
        return new SessionActivity(
                ACTIVE,
                getApplicationName(settings),
                settings.getRoleName(),
                truncateText(source.messageSql()),
                truncateText(source.statementSql()),
                settings.getRoleName(),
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
                statement,
                statementRoleName,
                status == Session.TransactionStatus.IDLE ? null : xactStartMs,
                queryStartMs,
                System.currentTimeMillis());
    }

    private static String truncateText(String sql) {
        return sql.length() <= MAX_QUERY_LENGTH ? sql : sql.substring(0, sql.offsetByCodePoints(MAX_QUERY_LENGTH, -1));
    }

    private static String getApplicationName(SessionSettings settings) {
        return Token.truncateIdentifier(settings.getValue("application_name"));
    }
}
