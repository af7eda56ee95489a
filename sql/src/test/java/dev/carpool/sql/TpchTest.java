package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.query.CompiledQuery;
import java.io.IOException;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the 22 TPC-H queries with PostgreSQL, with orders and lineitem spread over sites by customer. */
class TpchTest {
    private static TestingDatabases databases;

    @BeforeAll
    static void startDatabases() throws IOException, SQLException {
        databases = TestingTpch.start();
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        databases.close();
    }

    static IntStream getQueryNumbers() {
        return IntStream.rangeClosed(1, TestingTpch.QUERY_COUNT);
    }

    @ParameterizedTest
    @MethodSource("getQueryNumbers")
    void answersQuery(int number) throws IOException {
        String sql = TestingTpch.readQuery(number);
        databases.assertSameRows(sql);
        assertThat(databases.queryPostgres(sql)).isNotEmpty();
    }

    /** The primary key of orders does not include the site column, so the query must equate the sites itself. */
    @Test
    void looksUpOrdersAtTheSiteOfTheLineItem() {
        CompiledQuery query = databases.assertSameRows("""
        SELECT o_orderpriority, sum(l_quantity)
        FROM lineitem l LEFT JOIN orders o ON o_orderkey = l_orderkey AND o_site = l_site
        GROUP BY 1""");
        assertThat(TestingDatabases.describe(query))
                .isEqualTo("lineitem by[orders[l_orderkey].o_orderpriority] measures[SUM(l_quantity)]");
    }
}
