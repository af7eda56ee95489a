package dev.carpool.sql.function;

import dev.carpool.core.CarpoolException;
import dev.carpool.sql.value.Values;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** Makes the Java implementations of PostgreSQL's functions callable from generated DuckDB SQL. */
public final class PostgresFunctions {
    private PostgresFunctions() {}

    /** Registers {@code pg_call(id, arguments...)} for all connections of the database. Call it once per database. */
    public static void install(Connection connection) throws SQLException {
        try (DuckDBLogicalType text = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
                DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(JavaCall.SQL_FUNCTION_NAME)
                    .withParameter(text)
                    .withVarArgs(text)
                    .withReturnType(text)
                    .withVectorizedFunction(PostgresFunctions::evaluateChunk)
                    .register(connection);
        }
    }

    private static void evaluateChunk(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        int rowCount = Math.toIntExact(input.rowCount());
        if (rowCount == 0) {
            return;
        }
        JavaCall javaCall = JavaCall.parseId(input.vector(0).getString(0));
        List<DuckDBReadableVector> vectors = IntStream.range(1, Math.toIntExact(input.columnCount()))
                .mapToObj(input::vector)
                .toList();
        @Nullable String[] results = new String[rowCount];
        List<@Nullable String> previous = null;
        try {
            for (int row = 0; row < rowCount; row++) {
                List<@Nullable String> texts = new ArrayList<>(vectors.size());
                for (DuckDBReadableVector vector : vectors) {
                    texts.add(vector.isNull(row) ? null : vector.getString(row));
                }
                // Scans are clustered, so that runs of equal arguments are common.
                if (texts.equals(previous)) {
                    results[row] = results[row - 1];
                } else {
                    Object value = javaCall.evaluate(texts);
                    results[row] = value == null ? null : Values.formatStored(value, javaCall.resultType());
                }
                previous = texts;
            }
        } catch (CarpoolException exception) {
            // Only the message passes through DuckDB.
            throw new IllegalArgumentException(
                    exception.getCode().getSqlState() + ": " + exception.getMessage(), exception);
        }
        output.setStrings(0, results);
    }
}
