package dev.carpool.storage.value;

import dev.carpool.core.catalog.SqlType;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The fields of PostgreSQL's date and time input, under {@code DateStyle = ISO, MDY}.
 *
 * @param date the epoch if the text is only a time
 * @param isYearFirst whether the date starts with a year of at least four digits, and so has one meaning in every locale
 * @param hasTime whether the text has a time of day
 * @param micros the time of day, rounded, up to and including 24:00:00
 * @param isRounded whether the text has a nonzero digit beyond microseconds
 * @param offset the ISO 8601 offset; null if the text has none
 * @param zoneName any other zone, in lower case. The caller must validate it.
 */
public record DateTimeLiteral(
        LocalDate date,
        boolean isYearFirst,
        boolean hasTime,
        long micros,
        boolean isRounded,
        @Nullable ZoneOffset offset,
        @Nullable String zoneName) {
    /** Parses a date, time, timestamp or timestamptz. It accepts no text that PostgreSQL refuses or reads differently. */
    public static DateTimeLiteral parse(String text, SqlType type) {
        return new DateTimeDecoder(text, type).decodeFields();
    }
}
