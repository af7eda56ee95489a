package dev.carpool.sql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A site table and a reference table full of NULLs, NaNs and values that are equal but not interchangeable. */
public final class TestingEdgeValues {
    public static final String GRAMMAR_NAME = "edge-values.txt";

    private static final int SITE_COUNT = 3;
    private static final String TABLE_TEMPLATE = """
            CREATE TABLE %s (
                id integer PRIMARY KEY, site_id integer NOT NULL, k integer, v integer,
                f double precision, d interval, n numeric, c char(3), t timestamp,
                e size, j jsonb, a numeric[], b bytea, s json);
            """;

    private TestingEdgeValues() {}

    public static TestingDatabases start(Random random) throws IOException, SQLException {
        TestingDatabases databases = new TestingDatabases(
                "CREATE TYPE size AS ENUM ('small', 'medium', 'it''s large');" + TABLE_TEMPLATE.formatted("facts")
                        + TABLE_TEMPLATE.formatted("notes"),
                Set.of("notes"),
                Map.of(),
                SITE_COUNT);
        // With Memoize, the number of calls of random() in a lateral subquery depends on PostgreSQL's plan.
        databases.executeOnPostgres("SET enable_memoize = off; ALTER DATABASE postgres SET enable_memoize = off");
        TestingGrammar grammar = new TestingGrammar(GRAMMAR_NAME, random);
        databases.insert("facts", generateRows(grammar, 30));
        databases.insert("notes", generateRows(grammar, 12));
        return databases;
    }

    private static List<List<String>> generateRows(TestingGrammar grammar, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(id -> "%d;%d;%s".formatted(id, 1 + id % SITE_COUNT, grammar.generateSql("row")))
                .map(row -> Stream.of(row.split(";", -1))
                        .map(value -> value.equals("NULL") ? null : value)
                        .toList())
                .toList();
    }
}
