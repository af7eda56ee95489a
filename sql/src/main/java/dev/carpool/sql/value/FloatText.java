package dev.carpool.sql.value;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** PostgreSQL's output of real and double precision: the shortest digits that identify the value. */
final class FloatText {
    private FloatText() {}

    static String format(double value, boolean isReal) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        if (value == 0) {
            return 1 / value < 0 ? "-0" : "0";
        }
        BigDecimal shortest = findShortest(value, isReal);
        int exponent = shortest.precision() - shortest.scale() - 1;
        if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
            return shortest.toPlainString();
        }
        return shortest.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + DateTimes.padNumber(Math.abs(exponent), 2);
    }

    /** Unlike Java, PostgreSQL never chooses digits that lie exactly halfway to the neighbouring value. */
    private static BigDecimal findShortest(double value, boolean isReal) {
        BigDecimal shortest = new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value));
        double unit = isReal ? Math.ulp((float) value) : Math.ulp(value);
        if (Math.abs(value) < 100 * unit) {
            // Java prints at least two digits, but one can identify a small denormal value.
            BigDecimal digit = new BigDecimal(value).round(new MathContext(1, RoundingMode.HALF_EVEN));
            shortest = (isReal ? digit.floatValue() : digit.doubleValue()) == value ? digit : shortest;
        } else if (unit >= 1) {
            BigDecimal exact = new BigDecimal(value);
            BigDecimal halfUnit = new BigDecimal(unit / 2);
            int digitCount = shortest.stripTrailingZeros().precision();
            while (shortest.subtract(exact).abs().compareTo(halfUnit) >= 0) {
                shortest = exact.round(new MathContext(++digitCount, RoundingMode.HALF_EVEN));
            }
        }
        return shortest.stripTrailingZeros();
    }
}
