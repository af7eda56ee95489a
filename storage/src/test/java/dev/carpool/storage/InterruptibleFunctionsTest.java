package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.junit.jupiter.api.Test;

class InterruptibleFunctionsTest {
    @Test
    void resultsThatAnAggregateReadsNeedNoMemoryOfTheDatabase() {
        try (Database database = Database.open(new Database.Options(null, 1, 16, null))) {
            database.run(connection -> {
                try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
                    builder.withName("pad_text").withParameter(String.class).withReturnType(String.class);
                    InterruptibleFunctions.registerFunction(connection, builder, (input, output) -> {
                        for (int row = 0; row < input.rowCount(); row++) {
                            output.setString(row, input.vector(0).getString(row) + "x".repeat(30_000));
                        }
                    });
                }
            });

            assertThat(database.query("SELECT min(pad_text(range::text)) FROM range(5, 5000)", row -> row.getString(1)))
                    .containsExactly("1000" + "x".repeat(30_000));
        }
    }
}
