package dev.carpool.gateway.types;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/** PostgreSQL's binary numeric: digit count, weight, sign and display scale, then digits in base 10,000. */
final class BinaryNumeric {
    private static final BigInteger BASE = BigInteger.valueOf(10_000);
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_DIGIT_COUNT = 1000;

    private BinaryNumeric() {}

    static byte[] encode(BigDecimal value) {
        int scale = Math.max(value.scale(), 0);
        int fractionDigitCount = (scale + 3) / 4;
        Deque<Short> digits = new ArrayDeque<>();
        for (BigInteger rest = value.abs().setScale(fractionDigitCount * 4).unscaledValue();
                rest.signum() > 0;
                rest = rest.divide(BASE)) {
            digits.addFirst(rest.mod(BASE).shortValueExact());
        }
        int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigitCount - 1;
        while (!digits.isEmpty() && digits.getLast() == 0) {
            digits.removeLast();
        }
        ByteBuffer buffer = ByteBuffer.allocate(8 + 2 * digits.size())
                .putShort((short) digits.size())
                .putShort((short) weight)
                .putShort((short) (value.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) scale);
        digits.forEach(buffer::putShort);
        return buffer.array();
    }

    static BigDecimal decode(ByteBuffer buffer) {
        int digitCount = Short.toUnsignedInt(buffer.getShort());
        int weight = buffer.getShort();
        int sign = Short.toUnsignedInt(buffer.getShort());
        int scale = Short.toUnsignedInt(buffer.getShort());
        if (digitCount > MAX_DIGIT_COUNT
                || Math.abs(weight) > MAX_DIGIT_COUNT
                || scale > 4 * MAX_DIGIT_COUNT
                || (sign != 0 && sign != NEGATIVE)) {
            throw new IllegalArgumentException("Invalid numeric header, NaN or infinity");
        }
        BigInteger unscaled = BigInteger.ZERO;
        for (int index = 0; index < digitCount; index++) {
            int digit = Objects.checkIndex(buffer.getShort(), BASE.intValue());
            unscaled = unscaled.multiply(BASE).add(BigInteger.valueOf(digit));
        }
        return new BigDecimal(sign == NEGATIVE ? unscaled.negate() : unscaled, 4 * (digitCount - weight - 1))
                .setScale(scale, RoundingMode.DOWN);
    }
}
