package dev.carpool.bench;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** Checks of command options. */
public final class Arguments {
    private Arguments() {}

    public static void checkRange(String name, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw createError(
                    "%s=%s must be from %s to %s".formatted(name, format(value), format(minimum), format(maximum)));
        }
    }

    public static CarpoolException createError(String message) {
        return new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, message);
    }

    private static String format(double value) {
        return Double.isFinite(value)
                ? java.math.BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : String.valueOf(value);
    }
}
