package dev.carpool.sql.function;

import static java.util.Objects.requireNonNull;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The argument values of one evaluation of a {@link ScalarFunction}, as described in {@link Values}. */
record Arguments(List<@Nullable Object> values, List<SqlType> types, SqlType resultType, ZoneId zone) {
    int size() {
        return values.size();
    }

    boolean isNull(int index) {
        return values.get(index) == null;
    }

    Object get(int index) {
        return requireNonNull(values.get(index));
    }

    boolean getBoolean(int index) {
        return (Boolean) get(index);
    }

    long getLong(int index) {
        return (Long) get(index);
    }

    int getInt(int index) {
        return Math.toIntExact(getLong(index));
    }

    double getDouble(int index) {
        return (Double) get(index);
    }

    BigDecimal getNumeric(int index) {
        return (BigDecimal) get(index);
    }

    String getText(int index) {
        return get(index).toString();
    }

    /** Returns an optional trailing text argument. */
    String getText(int index, String defaultValue) {
        return index < size() ? getText(index) : defaultValue;
    }

    /** Returns any argument in its output format. */
    String getOutput(int index) {
        return Values.formatOutput(get(index), types.get(index), zone);
    }

    LocalDate getDate(int index) {
        return (LocalDate) get(index);
    }

    LocalTime getTime(int index) {
        return (LocalTime) get(index);
    }

    LocalDateTime getTimestamp(int index) {
        return (LocalDateTime) get(index);
    }

    Interval getInterval(int index) {
        return (Interval) get(index);
    }

    List<?> getArray(int index) {
        return (List<?>) get(index);
    }
}
