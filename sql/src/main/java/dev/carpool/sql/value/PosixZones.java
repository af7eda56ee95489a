package dev.carpool.sql.value;

import dev.carpool.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * POSIX time zones, whose offsets count west of Greenwich: fixed ones, and those with daylight saving rules of the form
 * {@code Mmonth.week.day[/time]}. One with rules is registered under an id that encodes its text.
 */
final class PosixZones {
    private static final String ID_PREFIX = "Posix/";
    /** A registered zone cannot be removed. */
    private static final int MAX_ZONE_COUNT = 1000;

    private static final int FIRST_YEAR = -5000;
    private static final int DAY_SECONDS = 86_400;
    private static final String NAME = "(?:[a-z]{1,10}|<[^>]{1,10}>)";

    /** Up to 167 hours, 59 minutes and 60 seconds. */
    private static final String DURATION =
            "([-+]?0*(?:1[0-5]\\d|16[0-7]|\\d\\d?)(?::0*[0-5]?\\d(?::0*(?:[0-5]?\\d|60))?)?)";

    private static final String RULE = ",m(\\d{1,2})\\.([1-5])\\.([0-6])(?:/" + DURATION + ")?";
    private static final Pattern FIXED_ZONE = Pattern.compile("(?:(?:systemv/)?[a-z]*+|<[^>]*+>)" + DURATION);
    private static final Pattern RULE_ZONE = Pattern.compile(NAME + DURATION + NAME + DURATION + "?" + RULE + RULE);

    /** An offset that looks like ISO 8601's hours and minutes, but of which PostgreSQL reads all digits as hours. */
    private static final Pattern OFFSET_WITHOUT_COLON = Pattern.compile("[-+]?(?![0:]+$)\\d{3}.*");

    private static final Set<String> REGISTERED_IDS = new HashSet<>();

    private PosixZones() {}

    /** Returns the zone with a {@link ZoneId#getId}, also in a process that has not registered it yet. */
    static Optional<ZoneId> findZoneById(String id) {
        return id.startsWith(ID_PREFIX)
                ? findZone(
                        new String(HexFormat.of().parseHex(id.substring(ID_PREFIX.length())), StandardCharsets.UTF_8))
                : Optional.empty();
    }

    /** Returns whether PostgreSQL accepts the text as a fixed zone, even if {@link #findZone} does not support its offset. */
    static boolean isFixedZone(String lowerCaseText) {
        return FIXED_ZONE.matcher(lowerCaseText).matches();
    }

    /** Returns the zone, or nothing for other text. It throws FEATURE_NOT_SUPPORTED for an unsupported offset. */
    static Optional<ZoneId> findZone(String lowerCaseText) {
        Matcher fixed = FIXED_ZONE.matcher(lowerCaseText);
        if (fixed.matches()) {
            return Optional.of(parseOffset(fixed.group(1)));
        }
        try {
            List<ZoneOffsetTransitionRule> rules = parseRecurringRules(lowerCaseText);
            return rules.isEmpty() ? Optional.empty() : Optional.of(registerZone(lowerCaseText, rules));
        } catch (DateTimeException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Returns a zone's two daylight saving rules in the order of the year; empty if it has none. */
    static List<ZoneOffsetTransitionRule> parseRecurringRules(String lowerCaseText) {
        Matcher zone = RULE_ZONE.matcher(lowerCaseText);
        if (!zone.matches()) {
            return List.of();
        }
        ZoneOffset standard = parseOffset(zone.group(1));
        ZoneOffset daylight = zone.group(2) == null
                ? ZoneOffset.ofTotalSeconds(standard.getTotalSeconds() + 3600)
                : parseOffset(zone.group(2));
        return Stream.of(
                        createRule(zone, 3, standard, standard, daylight),
                        createRule(zone, 7, standard, daylight, standard))
                .sorted(Comparator.comparing(rule -> rule.createTransition(FIRST_YEAR)))
                .toList();
    }

    /** Converts the seconds east of Greenwich that PostgreSQL reads in text to a supported offset. */
    static ZoneOffset toOffset(String text, int seconds) {
        if (OFFSET_WITHOUT_COLON.matcher(text).matches()) {
            throw SqlErrors.unsupported(
                    "the time zone offset \"%s\", which has no colon after its hours,".formatted(text));
        }
        if (Math.abs(seconds) >= 16 * 3600) {
            throw SqlErrors.unsupported("the time zone offset \"%s\", which has 16 hours or more,".formatted(text));
        }
        return ZoneOffset.ofTotalSeconds(seconds);
    }

    private static ZoneOffset parseOffset(String text) {
        return toOffset(text, -parseSeconds(text));
    }

    private static int parseSeconds(String duration) {
        String[] fields = duration.split(":", -1);
        int seconds = 0;
        for (int index = 0; index < 3; index++) {
            seconds = seconds * 60 + (index < fields.length ? Math.abs(Integer.parseInt(fields[index])) : 0);
        }
        return duration.startsWith("-") ? -seconds : seconds;
    }

    /** Week 5 is the last one, day 0 is Sunday, and the default time is 02:00. The time can lie on another day. */
    private static ZoneOffsetTransitionRule createRule(
            Matcher zone, int firstGroup, ZoneOffset standard, ZoneOffset before, ZoneOffset after) {
        Month month = Month.of(Integer.parseInt(zone.group(firstGroup)));
        int week = Integer.parseInt(zone.group(firstGroup + 1));
        String time = zone.group(firstGroup + 3);
        int seconds = time == null ? 2 * 3600 : parseSeconds(time);
        boolean isEndOfDay = seconds == DAY_SECONDS;
        int dayShift = isEndOfDay ? 0 : Math.floorDiv(seconds, DAY_SECONDS);
        // A negative day counts from the end of the month.
        int dayOfMonth = (week == 5 ? -1 : 7 * week - 6) + dayShift;
        if ((dayOfMonth < 0) != (week == 5)) {
            throw new DateTimeException("The time %s can move a transition out of its month".formatted(time));
        }
        return ZoneOffsetTransitionRule.of(
                month,
                dayOfMonth,
                DayOfWeek.SUNDAY.plus(Long.parseLong(zone.group(firstGroup + 2)) + dayShift),
                LocalTime.ofSecondOfDay(Math.floorMod(seconds, DAY_SECONDS)),
                isEndOfDay,
                ZoneOffsetTransitionRule.TimeDefinition.WALL,
                standard,
                before,
                after);
    }

    private static synchronized ZoneId registerZone(String text, List<ZoneOffsetTransitionRule> rules) {
        String id = ID_PREFIX + HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
        if (REGISTERED_IDS.size() == MAX_ZONE_COUNT && !REGISTERED_IDS.contains(id)) {
            throw SqlErrors.fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a node knows at most %d POSIX time zones with rules; use an IANA name",
                    MAX_ZONE_COUNT);
        }
        // The recurring rules apply only after a listed transition.
        ZoneId zone = RegisteredZones.registerZone(
                id,
                () -> ZoneRules.of(
                        rules.getFirst().getStandardOffset(),
                        rules.getFirst().getOffsetBefore(),
                        List.of(),
                        rules.stream()
                                .map(rule -> rule.createTransition(FIRST_YEAR))
                                .toList(),
                        rules));
        REGISTERED_IDS.add(id);
        return zone;
    }
}
