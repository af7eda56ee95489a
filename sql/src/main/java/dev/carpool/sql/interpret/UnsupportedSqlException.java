package dev.carpool.sql.interpret;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** Ends the planning of a statement that is outside the interpreted subset of DuckDB's SQL. */
final class UnsupportedSqlException extends CarpoolException {
    private static final long serialVersionUID = 1;

    UnsupportedSqlException(String construct) {
        super(ErrorCode.FEATURE_NOT_SUPPORTED, construct);
    }

    static void require(boolean isSupported, String construct) {
        if (!isSupported) {
            throw new UnsupportedSqlException(construct);
        }
    }
}
