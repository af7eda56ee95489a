package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The most that Carpool may use of a site's link, by time of day, as in {@code 20 08:00-22:00=2 Europe/Berlin}.
 *
 * @param text the limit outside the periods, then the periods, of which the first match applies, then their time zone
 */
public record LinkLimit(@JsonValue String text, double defaultMbit, List<Period> periods, ZoneId zone) {
    public static final LinkLimit NONE = parse("none");

    /** Less would not carry a connection's pings beside one batch of other messages. */
    private static final double MIN_MBIT = 0.1;

    /** It includes its start, and passes midnight if its end is earlier. */
    public record Period(LocalTime start, LocalTime end, double mbit) {
        private static final Pattern SYNTAX = Pattern.compile("(\\d\\d:\\d\\d)-(\\d\\d:\\d\\d)=(.+)");

        boolean contains(LocalTime time) {
            return start.isBefore(end)
                    ? !time.isBefore(start) && time.isBefore(end)
                    : !time.isBefore(start) || time.isBefore(end);
        }
    }

    /** Throws IllegalArgumentException for an invalid text. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static LinkLimit parse(String text) {
        List<String> words = List.of(text.strip().split("\\s+"));
        List<Period> periods = new ArrayList<>();
        ZoneId zone = ZoneOffset.UTC;
        try {
            for (int index = 1; index < words.size(); index++) {
                Matcher period = Period.SYNTAX.matcher(words.get(index));
                if (period.matches() && !period.group(1).equals(period.group(2))) {
                    periods.add(new Period(
                            LocalTime.parse(period.group(1)),
                            LocalTime.parse(period.group(2)),
                            parseMbit(period.group(3))));
                } else if (index == words.size() - 1 && !periods.isEmpty()) {
                    zone = ZoneId.of(words.get(index));
                } else {
                    throw new IllegalArgumentException("Not a period: text=" + words.get(index));
                }
            }
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(e);
        }
        return new LinkLimit(String.join(" ", words), parseMbit(words.getFirst()), List.copyOf(periods), zone);
    }

    /** Returns infinity while there is no limit. */
    public double getMbit(Instant instant) {
        return periods.stream()
                .filter(period -> period.contains(LocalTime.ofInstant(instant, zone)))
                .mapToDouble(Period::mbit)
                .findFirst()
                .orElse(defaultMbit);
    }

    /** Returns the lowest limit of the day. */
    public double getLowestMbit() {
        return periods.stream().mapToDouble(Period::mbit).reduce(defaultMbit, Math::min);
    }

    private static double parseMbit(String word) {
        if (word.equals("none")) {
            return Double.POSITIVE_INFINITY;
        }
        if (!word.matches("\\d{1,9}(\\.\\d+)?") || Double.parseDouble(word) < MIN_MBIT) {
            throw new IllegalArgumentException("Not a rate of at least %s Mbit/s: text=%s".formatted(MIN_MBIT, word));
        }
        return Double.parseDouble(word);
    }
}
