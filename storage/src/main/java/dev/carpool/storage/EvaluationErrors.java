package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** Tells the errors of an evaluation from those of the node that runs it. */
public final class EvaluationErrors {
    private static final String DATA_EXCEPTION_CLASS = "22";
    private static final String PROGRAM_LIMIT_CLASS = "54";

    private EvaluationErrors() {}

    /** Returns whether the rows or expressions caused an error, so that evaluating fewer of them may succeed. */
    public static boolean dependsOnInput(CarpoolException error) {
        String sqlState = error.getCode().getSqlState();
        return sqlState.startsWith(DATA_EXCEPTION_CLASS)
                || sqlState.startsWith(PROGRAM_LIMIT_CLASS)
                || error.getCode() == ErrorCode.OUT_OF_MEMORY;
    }
}
