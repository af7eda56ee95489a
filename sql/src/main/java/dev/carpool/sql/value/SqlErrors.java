package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.FEATURE_NOT_SUPPORTED;

import com.google.errorprone.annotations.FormatMethod;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** Shorthands for the errors of the SQL front end. */
public final class SqlErrors {
    private SqlErrors() {}

    /** Returns an error whose message is {@code format} applied to the arguments. */
    @FormatMethod
    public static CarpoolException fail(ErrorCode code, String format, Object... arguments) {
        return new CarpoolException(code, format.formatted(arguments));
    }

    /** Returns the error for valid PostgreSQL that Carpool cannot evaluate exactly. */
    public static CarpoolException unsupported(String feature) {
        return new CarpoolException(FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }
}
