package dev.carpool.sql.function;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.InterruptibleFunctions;
import dev.carpool.storage.TextLengths;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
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
    /** DuckDB holds the results of a vector outside the heap and outside its own memory limit. */
    private static final long MAX_VECTOR_LENGTH =
            Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 4);

    private static final Duration VALUE_TIMEOUT = Duration.ofSeconds(20);

    /** Results are passed to DuckDB in batches of about this many characters. */
    private static final int BATCH_LENGTH = 1 << 18;

    private PostgresFunctions() {}

    /** Registers {@code pg_call(id, arguments...)} for all connections of the database. Call it once per database. */
    public static void install(Connection connection) throws SQLException {
        try (DuckDBLogicalType text = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
                DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(JavaCall.SQL_FUNCTION_NAME)
                    .withParameter(text)
                    .withVarArgs(text)
                    .withReturnType(text);
            InterruptibleFunctions.registerFunction(connection, builder, PostgresFunctions::evaluateChunk);
        }
    }

    /** Returns what {@code pg_call(id, ...)} computes from the other arguments, without a timeout. */
    public static Function<List<@Nullable String>, @Nullable String> resolveCall(String id) {
        JavaCall javaCall = JavaCall.parseId(id);
        return texts -> evaluateCall(javaCall, texts);
    }

    private static void evaluateChunk(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        if (input.rowCount() == 0) {
            return;
        }
        try {
            EvaluationBudget.call(VALUE_TIMEOUT, () -> {
                evaluateRows(input, output);
                return output;
            });
        } catch (CarpoolException exception) {
            // Only the message passes through DuckDB.
            throw new IllegalArgumentException(
                    exception.getCode().getSqlState() + ": " + exception.getMessage(), exception);
        }
    }

    private static void evaluateRows(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        int rowCount = Math.toIntExact(input.rowCount());
        JavaCall javaCall = JavaCall.parseId(input.vector(0).getString(0));
        List<DuckDBReadableVector> vectors = IntStream.range(1, Math.toIntExact(input.columnCount()))
                .mapToObj(input::vector)
                .toList();
        long[] argumentLengths = TextLengths.getRowLengths(vectors, rowCount);
        @Nullable String[] results = new String[rowCount];
        List<@Nullable String> previous = null;
        int batchStart = 0;
        long batchLength = 0;
        long resultLength = 0;
        for (int row = 0; row < rowCount; row++) {
            EvaluationBudget.reserveText(argumentLengths[row]);
            List<@Nullable String> texts = new ArrayList<>(vectors.size());
            for (DuckDBReadableVector vector : vectors) {
                texts.add(vector.isNull(row) ? null : vector.getString(row));
            }
            // Scans are clustered, so that runs of equal arguments are common.
            String result = texts.equals(previous) ? results[row - 1] : evaluateRow(javaCall, texts);
            results[row] = result;
            previous = texts;
            int length = result == null ? 0 : result.length();
            if (result != null && length > BATCH_LENGTH) {
                EvaluationBudget.reserveText(EvaluationBudget.countBytes(result));
            }
            resultLength += length;
            if (resultLength > MAX_VECTOR_LENGTH) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "the results of %s for %d rows exceed the limit of %d characters"
                                .formatted(javaCall.function().getName(), rowCount, MAX_VECTOR_LENGTH));
            }
            batchLength += length + argumentLengths[row];
            if (batchLength > BATCH_LENGTH || row == rowCount - 1) {
                output.setStrings(batchStart, Arrays.copyOfRange(results, batchStart, row + 1));
                Arrays.fill(results, batchStart, row + 1, null);
                batchStart = row + 1;
                batchLength = 0;
                previous = null;
            }
            EvaluationBudget.releaseMemory();
        }
    }

    private static @Nullable String evaluateRow(JavaCall javaCall, List<@Nullable String> texts) {
        EvaluationBudget.restartTimeout();
        return evaluateCall(javaCall, texts);
    }

    private static @Nullable String evaluateCall(JavaCall javaCall, List<@Nullable String> texts) {
        Object value = javaCall.evaluate(texts);
        return value == null ? null : Values.formatStored(value, javaCall.resultType());
    }
}
