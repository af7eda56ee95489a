package dev.carpool.sql.value;

import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Evaluates an expression for many texts in a real PostgreSQL. */
final class PostgresEvaluator implements AutoCloseable {
    private final TestingPostgres server;

    PostgresEvaluator(TestingPostgres server) {
        this.server = server;
    }

    /** Returns the output of expressionSql with each text as {@code input}; empty where it fails. */
    List<Optional<String>> evaluateAll(String expressionSql, String timeZone, List<String> texts) throws SQLException {
        try (Connection connection = server.connect()) {
            Database.execute(connection, """
                    CREATE FUNCTION pg_temp.evaluate(input text) RETURNS text LANGUAGE plpgsql SET TimeZone = '%s' AS $$
                    BEGIN
                        RETURN format('%%s', %s);
                    EXCEPTION WHEN data_exception OR feature_not_supported OR program_limit_exceeded THEN
                        RETURN NULL;
                    END $$""".formatted(timeZone, expressionSql));
            return Database.query(
                    connection,
                    "SELECT pg_temp.evaluate(input) FROM unnest(?) input",
                    row -> Optional.ofNullable(row.getString(1)),
                    connection.createArrayOf("text", texts.toArray()));
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
