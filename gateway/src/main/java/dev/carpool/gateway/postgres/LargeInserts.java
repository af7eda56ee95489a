package dev.carpool.gateway.postgres;

import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.session.Result;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.session.SessionStatement;
import dev.carpool.gateway.session.StatementParser;
import dev.carpool.gateway.session.StatementSource;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Runs the INSERTs that exceed {@link QueryRequest#MAX_SQL_LENGTH}, few at a time. Their values are outside the sessions' memory
 * accounts. No permit is held while a session waits for its client or for a site.
 */
final class LargeInserts {
    /** The tokens and values of the largest message can take 300 MiB. */
    static final Semaphore PERMITS =
            new Semaphore(Math.toIntExact(1 + (Runtime.getRuntime().maxMemory() >> 31)), true);

    private static final long POLL_INTERVAL_MS = 100;
    private static final Pattern INSERT_KEYWORD = Pattern.compile("(?i)insert\\s+into");
    private static final Pattern QUERY_KEYWORD = Pattern.compile("(?i)\\b(select|table)\\b");

    private LargeInserts() {}

    /** Throws the error of a query's length unless sql may be an INSERT. */
    static String checkInsert(String sql) {
        if (!INSERT_KEYWORD.matcher(sql).find()) {
            QueryRequest.checkSqlLength(sql);
        }
        return sql;
    }

    /**
     * Waits for a permit, until the statement's timeout or cancellation, and runs the statement without committing it.
     *
     * @param uncountedBytes the memory of the text that {@code readSql} returns, unless the session has counted it
     */
    static Result executeInsert(Session session, Supplier<String> readSql, long uncountedBytes) {
        StatementSource source;
        acquirePermit(session);
        try {
            source = StatementParser.parseLargeInsert(readSql.get());
            session.startStatement(source);
            if (!mayWaitForSites(source.statement())) {
                return session.executeStatement(source.statement(), List.of());
            }
        } finally {
            PERMITS.release();
        }
        long byteCount = uncountedBytes + source.estimateParsedBytes();
        session.addMemory(byteCount);
        try {
            return session.executeStatement(source.statement(), List.of());
        } finally {
            session.addMemory(-byteCount);
        }
    }

    private static void acquirePermit(Session session) {
        long startNanos = System.nanoTime();
        try {
            while (!PERMITS.tryAcquire(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                session.checkInterruption(startNanos, ": it waited for other INSERTs of over 1 MiB");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The node is stopping", e);
        }
    }

    /** Only a subquery reads a site, and it makes one query of all values, which must have a query's length. */
    private static boolean mayWaitForSites(SessionStatement statement) {
        List<List<String>> rows = ((SessionStatement.Insert) statement).rows();
        return rows.stream().flatMap(List::stream).mapToLong(String::length).sum() <= QueryRequest.MAX_SQL_LENGTH
                && rows.stream().flatMap(List::stream).anyMatch(QUERY_KEYWORD.asPredicate());
    }
}
