package dev.carpool.bench;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Locale;

/** Checks and formats the values of command options. */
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

    /** Returns a constant as options and reports spell it, such as {@code cold-burst}. */
    public static String toLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static String format(double value) {
        return Double.isFinite(value)
                ? java.math.BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : String.valueOf(value);
    }
}
