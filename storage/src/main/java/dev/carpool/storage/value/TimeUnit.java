package dev.carpool.storage.value;

import static dev.carpool.core.ErrorCode.FEATURE_NOT_SUPPORTED;
import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;

import dev.carpool.core.CarpoolException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The units of {@code extract}, {@code date_trunc} and interval input, with PostgreSQL's spellings. */
public enum TimeUnit {
    MICROSECOND("microseconds us usec usecs useconds"),
    MILLISECOND("milliseconds ms msec msecs mseconds"),
    SECOND("seconds s sec secs"),
    MINUTE("minutes m min mins"),
    HOUR("hours h hr hrs"),
    DAY("days d"),
    WEEK("weeks w"),
    MONTH("months mon mons"),
    QUARTER("qtr"),
    YEAR("years y yr yrs"),
    DECADE("decades dec decs"),
    CENTURY("centuries c cent"),
    MILLENNIUM("millennia mil mils"),
    DOW(""),
    ISODOW(""),
    DOY(""),
    ISOYEAR(""),
    EPOCH(""),
    JULIAN("j"),
    TIMEZONE(""),
    TIMEZONE_HOUR(""),
    TIMEZONE_MINUTE("");

    private static final Map<String, TimeUnit> BY_NAME = new HashMap<>();

    static {
        for (TimeUnit unit : values()) {
            (unit.getName() + " " + unit.aliases)
                    .strip()
                    .lines()
                    .flatMap(names -> Arrays.stream(names.split(" ", -1)))
                    .forEach(name -> BY_NAME.put(name, unit));
        }
    }

    private final String aliases;

    TimeUnit(String aliases) {
        this.aliases = aliases;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether this unit is a part of the time of day. */
    public boolean isTimeOfDay() {
        return compareTo(HOUR) <= 0;
    }

    public static Optional<TimeUnit> find(String name) {
        return Optional.ofNullable(BY_NAME.get(InputText.toLowerCase(name)));
    }

    public static TimeUnit parse(String name) {
        return find(name)
                .orElseThrow(() ->
                        new CarpoolException(INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized".formatted(name)));
    }

    public CarpoolException createUnsupportedError(String typeName) {
        return new CarpoolException(
                FEATURE_NOT_SUPPORTED, "unit \"%s\" not supported for type %s".formatted(getName(), typeName));
    }
}
