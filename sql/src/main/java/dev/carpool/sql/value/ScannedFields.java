package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.JulianFields;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that {@link DateTimeScanner} has read, by field. As in PostgreSQL, a value of 0 counts as absent. */
final class ScannedFields {
    private static final int MAX_OFFSET_HOURS = 15;

    private final Map<String, Integer> values = new HashMap<>();
    private @Nullable Boolean isIsoCalendar;
    private int yearWidth;

    /** 0 if the text has no offset. */
    private int offsetSign;

    int getValue(String field) {
        return values.getOrDefault(field, 0);
    }

    void setValue(String field, int value) {
        if (getValue(field) != 0 && getValue(field) != value) {
            throw fail(INVALID_DATETIME_FORMAT, "conflicting values for \"%s\" field in formatting string", field);
        }
        values.put(field, value);
    }

    /** As in PostgreSQL, a repeated field conflicts unless its value equals the earlier convertedValue. */
    void setConvertedValue(String field, int value, int convertedValue) {
        setValue(field, value);
        values.put(field, convertedValue);
    }

    /** Completes a year of under four digits towards 2020, unless its field has the width 4. */
    void setYear(int year, int fieldWidth, int textLength) {
        int addend = year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
        setConvertedValue("YYYY", year, year + (fieldWidth < 4 && textLength < 4 ? addend : 0));
        yearWidth = fieldWidth;
    }

    /** Monday is 1, and Sunday 0 or 7. The field D counts from Sunday as 1. */
    void setWeekday(int weekday) {
        setConvertedValue("D", weekday, weekday >= 7 ? 1 : weekday + 1);
    }

    void setCalendar(boolean isIso) {
        if (isIsoCalendar != null && isIsoCalendar != isIso) {
            throw fail(INVALID_DATETIME_FORMAT, "invalid combination of date conventions");
        }
        isIsoCalendar = isIso;
    }

    int getOffsetSign() {
        return offsetSign;
    }

    void setOffsetSign(int sign) {
        offsetSign = sign;
    }

    /** Throws DateTimeException for a value out of range. */
    ZonedDateTime toDateTime(ZoneId sessionZone) {
        LocalTime time = toTime();
        ZonedDateTime result = toDate().atTime(time)
                .atZone(offsetSign == 0 ? sessionZone : toOffset())
                .withLaterOffsetAtOverlap();
        if (getValue("FF") == 0) {
            return result;
        }
        // Timestamps round away from the year 2000.
        long unitNanos = Math.powExact(10L, 9 - getValue("FF"));
        long remainder = result.getNano() % unitNanos;
        boolean isEarly = result.toEpochSecond() < DateTimes.POSTGRES_EPOCH.toEpochSecond(ZoneOffset.UTC);
        return result.plusNanos((2 * remainder + (isEarly ? 0 : 1) > unitNanos ? unitNanos : 0) - remainder);
    }

    private int getValue(String field, int defaultValue) {
        return getValue(field) == 0 ? defaultValue : getValue(field);
    }

    private ZoneOffset toOffset() {
        if (getValue("TZH") < 0 || getValue("TZH") > MAX_OFFSET_HOURS || getValue("TZM") < 0) {
            throw new DateTimeException("time zone displacement out of range");
        }
        return ZoneOffset.ofHoursMinutes(offsetSign * getValue("TZH"), offsetSign * getValue("TZM"));
    }

    private LocalTime toTime() {
        int secondOfDay = getValue("SSSS");
        int hour = getValue("HH24", secondOfDay / 3600);
        if (getValue("HH12") != 0) {
            if (hour < 1 || hour > 12) {
                throw fail(INVALID_DATETIME_FORMAT, "hour \"%d\" is invalid for the 12-hour clock", hour);
            }
            hour = hour % 12 + 12 * getValue("PM");
        }
        return LocalTime.of(hour, getValue("MI", secondOfDay / 60 % 60), getValue("SS", secondOfDay % 60))
                .with(ChronoField.MICRO_OF_SECOND, getValue("MS") * 1000L + getValue("US"));
    }

    /** Returns the year of the ISO calendar, in which 1 BC is 0. */
    private int toYear() {
        int sign = getValue("BC") == 0 ? 1 : -1;
        int year = getValue("YYYY");
        long century = sign * (long) getValue("CC");
        if (century == 0 || (year != 0 && yearWidth > 2)) {
            return sign * year + (sign * year < 0 ? 1 : 0);
        }
        if (century < 0) {
            throw unsupported("a century BC");
        }
        return Math.toIntExact((century - 1) * 100 + (year == 0 ? 1 : Math.floorMod(year - 1, 100) + 1));
    }

    private LocalDate toDate() {
        boolean isIso = Boolean.TRUE.equals(isIsoCalendar);
        LocalDate base = LocalDate.of(toYear(), 1, 1);
        base = getValue("J") == 0 ? base : base.with(JulianFields.JULIAN_DAY, getValue("J"));
        int week = getValue("WW");
        if (isIso && week != 0) {
            int weekday = getValue("D", 2);
            base = getIsoYearStart(base.getYear()).plusWeeks(week - 1L).plusDays(weekday > 1 ? weekday - 2 : 6);
        }
        int month = getValue("MM", base.getMonthValue());
        int day = getValue("W") == 0 ? getValue("DD", base.getDayOfMonth()) : getFirstDay(getValue("W"));
        int dayOfYear = isIso || week == 0 ? getValue("DDD") : getFirstDay(week);
        if (dayOfYear == 0 || (month > 1 && day > 1)) {
            return LocalDate.of(base.getYear(), month, day);
        }
        if (base.getYear() == 0 && getValue("BC") == 0) {
            throw fail(INVALID_DATETIME_FORMAT, "cannot calculate day of year without year information");
        }
        if (isIso) {
            return getIsoYearStart(base.getYear()).plusDays(dayOfYear - 1L);
        }
        // PostgreSQL checks only the month or the day that it takes from dayOfYear.
        if (month > 1 && dayOfYear > base.lengthOfYear()) {
            return LocalDate.of(base.getYear(), month, dayOfYear - base.lengthOfYear());
        }
        LocalDate date = LocalDate.ofYearDay(base.getYear(), day > 1 ? Math.max(1, dayOfYear) : dayOfYear);
        return LocalDate.of(
                date.getYear(), month > 1 ? month : date.getMonthValue(), day > 1 ? day : date.getDayOfMonth());
    }

    private static int getFirstDay(int weekNumber) {
        return Math.toIntExact((weekNumber - 1L) * 7 + 1);
    }

    private static LocalDate getIsoYearStart(int year) {
        return LocalDate.of(year, 1, 4).with(DayOfWeek.MONDAY);
    }
}
