package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ConnectionInterrupter;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** When a function that runs in Java stops, and when it must not. */
final class FunctionCancellationTest {
    @Test
    void cancellationStopsARunningFunction() {
        String sql = compileQuery("strpos(repeat('a', 7000000 + n), repeat('a', 3000000) || 'b')");
        try (Database database = openDatabase()) {
            long startNanos = System.nanoTime();
            assertThatThrownBy(() -> CancellationScope.call(
                            FunctionCancellationTest::isSearchRunning,
                            () -> CancellationScope.callDatabase(
                                    database, connection -> Database.query(connection, sql, row -> row.getLong(1)))))
                    .isInstanceOfSatisfying(
                            CarpoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.QUERY_CANCELED));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("the function's own timeout")
                    .isLessThan(Duration.ofSeconds(20));
        }
    }

    @Test
    void interruptAffectsNoOtherConnectionOrDatabase() {
        String sql = compileQuery("length(to_char(n, 'FM000'))");
        try (Database database = openDatabase();
                Database otherDatabase = openDatabase()) {
            database.run(connection -> {
                try (ConnectionInterrupter interrupter = new ConnectionInterrupter(connection)) {
                    interrupter.interruptUntilClosed();
                    assertThat(database.queryLong(sql)).isEqualTo(3);
                    assertThat(otherDatabase.queryLong(sql)).isEqualTo(3);
                }
            });
        }
    }

    @Test
    void timeoutAppliesToEachValue() {
        EvaluationBudget.call(Duration.ofMillis(200), () -> {
            for (int row = 0; row < 20; row++) {
                evaluateValue(Duration.ofMillis(20));
            }
            return assertThatThrownBy(() -> evaluateValue(Duration.ofSeconds(2)))
                    .hasMessageContaining("needs more than");
        });
    }

    private static void evaluateValue(Duration cpuTime) {
        EvaluationBudget.restartTimeout();
        long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + cpuTime.toNanos();
        while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < endNanos) {
            EvaluationBudget.checkDeadline();
        }
    }

    private static boolean isSearchRunning() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getClassName().endsWith(".TextSearch"));
    }

    private static Database openDatabase() {
        Database database = Database.openInMemory();
        database.run(PostgresFunctions::install);
        return database;
    }

    private static String compileQuery(String expression) {
        return new SqlCompiler(SchemaParser.parse("CREATE TABLE sales (id int PRIMARY KEY)", Set.of(), Settings.EMPTY))
                .compile(
                        "SELECT " + expression + " FROM generate_series(1, 1) t(n)",
                        new QueryContext(0, "UTC", List.of()))
                .residualSql();
    }
}
