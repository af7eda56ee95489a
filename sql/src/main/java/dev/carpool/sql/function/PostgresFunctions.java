package dev.carpool.sql.function;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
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
    /** DuckDB neither counts a vector's text against its memory limit nor interrupts a call. */
    private static final long MAX_VECTOR_LENGTH = 1 << 29;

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
        String result = null;
        long totalLength = 0;
        List<@Nullable String> previous = null;
        try {
            for (int row = 0; row < rowCount; row++) {
                List<@Nullable String> texts = new ArrayList<>(vectors.size());
                for (DuckDBReadableVector vector : vectors) {
                    texts.add(vector.isNull(row) ? null : vector.getString(row));
                }
                // Scans are clustered, so that runs of equal arguments are common.
                if (!texts.equals(previous)) {
                    Object value = javaCall.evaluate(texts);
                    result = value == null ? null : Values.formatStored(value, javaCall.resultType());
                }
                previous = texts;
                if (result == null) {
                    output.setNull(row);
                    continue;
                }
                totalLength += result.length();
                if (totalLength > MAX_VECTOR_LENGTH) {
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "the results of a function for %d rows exceed %d characters"
                                    .formatted(rowCount, MAX_VECTOR_LENGTH));
                }
                output.setString(row, result);
            }
        } catch (CarpoolException exception) {
            // Only the message passes through DuckDB.
            throw new IllegalArgumentException(
                    exception.getCode().getSqlState() + ": " + exception.getMessage(), exception);
        }
    }
}
