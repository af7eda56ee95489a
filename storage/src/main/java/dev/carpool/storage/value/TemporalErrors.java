package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;

/** PostgreSQL's errors for date and time input. */
public final class TemporalErrors {
    private TemporalErrors() {}

    public static CarpoolException createSyntaxError(String text, SqlType type) {
        return new CarpoolException(
                ErrorCode.INVALID_DATETIME_FORMAT,
                "invalid input syntax for type %s: %s".formatted(type.getPostgresName(), ValueParser.quote(text)));
    }

    public static CarpoolException createOverflowError(String text) {
        return new CarpoolException(
                ErrorCode.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: " + ValueParser.quote(text));
    }
}
