package dev.carpool.storage.value;

/**
 * The value of PostgreSQL's interval input: its verbose format, SQL's year-month and day-time formats, or ISO 8601.
 *
 * @param isRounded whether the value lacks a part of a fraction in the text
 */
public record IntervalLiteral(int months, int days, long micros, boolean isRounded) {
    /**
     * Parses text, in which a last number without a unit counts {@code defaultUnit}. It accepts no text that PostgreSQL
     * refuses or reads differently.
     */
    public static IntervalLiteral parse(String text, TimeUnit defaultUnit) {
        return new IntervalDecoder(text).decodeInterval(defaultUnit);
    }
}
