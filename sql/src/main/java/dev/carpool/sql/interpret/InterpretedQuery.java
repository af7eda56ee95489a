package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A residual query that runs in Java, with DuckDB's values and error codes but without its milliseconds of planning. The
 * plan is made from the same SQL that DuckDB would run, so a construct that is not known here stays with DuckDB. Thread-safe.
 */
public final class InterpretedQuery {
    private static final Logger LOG = LoggerFactory.getLogger(InterpretedQuery.class);

    private static final int MAX_SQL_LENGTH = 1 << 16;
    private static final int MAX_NESTING_DEPTH = 100;

    /** Each join of a chain deepens the stack like a parenthesis. */
    private static final int MAX_JOIN_COUNT = 100;

    /** The budget of a run: at most about 64 MiB of heap, and a tenth of a second. */
    private static final long MAX_VALUE_COUNT = 2_000_000;

    private final Operator root;

    private InterpretedQuery(Operator root) {
        this.root = root;
    }

    /**
     * Plans a SELECT of text columns, or returns nothing if only DuckDB can run it.
     *
     * @param tables the columns of each table that sql may read
     */
    public static Optional<InterpretedQuery> planQuery(String sql, Map<String, List<Column>> tables) {
        try {
            require(sql.length() <= MAX_SQL_LENGTH, "a long statement");
            List<Token> tokens = Lexer.tokenize(sql);
            checkNesting(tokens);
            SqlCursor cursor = new SqlCursor(tokens);
            Plan plan = new SelectPlanner(cursor, tables).planQuery();
            cursor.expectEnd();
            require(
                    plan.fields().stream().allMatch(field -> SqlType.TEXT.equals(field.type())),
                    "a result that is not text");
            return Optional.of(new InterpretedQuery(plan.operator()));
        } catch (CarpoolException e) {
            LOG.debug("A residual needs DuckDB for {}", e.getMessage());
            return Optional.empty();
        }
    }

    private static void checkNesting(List<Token> tokens) {
        int depth = 0;
        int joinCount = 0;
        for (Token token : tokens) {
            depth += SqlCursor.getDepthChange(token);
            joinCount += token.is("join") ? 1 : 0;
            require(depth <= MAX_NESTING_DEPTH && joinCount <= MAX_JOIN_COUNT, "deep nesting");
        }
    }

    /**
     * Returns the result, or nothing if an intermediate result is too large to run in Java. Throws the query's errors.
     *
     * @param tables the rows of each table, with the columns that were given to {@link #planQuery}
     */
    public Optional<List<List<@Nullable String>>> execute(Map<String, Rows> tables) {
        try {
            Execution execution = new Execution(tables, MAX_VALUE_COUNT);
            Rows rows = root.execute(execution);
            execution.reserveValues((long) rows.rowCount() * rows.columns().size());
            List<@Nullable Object[]> columns = new ArrayList<>();
            rows.columns().forEach(column -> columns.add(column.getValues()));
            List<List<@Nullable String>> result = new ArrayList<>(rows.rowCount());
            for (int row = 0; row < rows.rowCount(); row++) {
                List<@Nullable String> texts = new ArrayList<>(columns.size());
                for (@Nullable Object[] values : columns) {
                    texts.add((String) values[row]);
                }
                result.add(texts);
            }
            return Optional.of(result);
        } catch (Execution.BudgetExceededException _) {
            return Optional.empty();
        }
    }
}
