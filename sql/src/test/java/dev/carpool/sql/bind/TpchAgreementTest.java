package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.TestingEngines.Outcome;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the 22 bound TPC-H queries with PostgreSQL, digit for digit. */
final class TpchAgreementTest {
    private static final double SCALE_FACTOR = 0.01;

    @Test
    void allQueriesAgree(@TempDir Path directory) throws SQLException, IOException {
        try (TestingEngines engines = new TestingEngines("tpch.sql")) {
            for (TpchTable<?> table : TpchTable.getTables()) {
                List<String> lines = new ArrayList<>();
                for (TpchEntity row : table.createGenerator(SCALE_FACTOR, 1, 1)) {
                    lines.add(row.toLine().replaceFirst("\\|$", ""));
                }
                engines.loadTable(table.getTableName(), Files.write(directory.resolve(table.getTableName()), lines));
            }
            for (int number = 1; number <= 22; number++) {
                // Query 15 defines a view.
                String sql = TestingEngines.readResource("/io/trino/tpch/queries/q" + number + ".sql")
                        .replaceFirst("CREATE OR REPLACE VIEW (\\w+) AS([^;]*);", "WITH $1 AS ($2)");
                Outcome expected = engines.runInPostgres(sql, "UTC");
                assertThat(expected.errorMessage()).as("query %d", number).isEmpty();
                assertThat(engines.runInDuckDb(sql, new QueryContext(0, "UTC", List.of())))
                        .as("query %d", number)
                        .isEqualTo(expected);
            }
        }
    }
}
