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
import java.time.zone.ZoneRulesProvider;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * POSIX time zones with daylight saving rules of the form {@code Mmonth.week.day[/time]}. The JDK creates a ZoneId only
 * through a provider, so each zone is registered under an id that encodes its text.
 */
public final class PosixZones {
    private static final String ID_PREFIX = "Posix/";
    /** A provider cannot be removed. */
    private static final int MAX_ZONE_COUNT = 1000;

    private static final int FIRST_YEAR = -5000;
    private static final String NAME = "(?:[a-z]{1,10}|<[^>]{1,10}>)";
    private static final String OFFSET = "([-+]?\\d{1,2}(?::\\d\\d){0,2})";
    private static final String RULE = ",m(\\d{1,2})\\.([1-5])\\.([0-6])(?:/(\\d{1,2})(?::(\\d\\d))?(?::(\\d\\d))?)?";
    private static final Pattern ZONE = Pattern.compile(NAME + OFFSET + NAME + OFFSET + "?" + RULE + RULE);
    private static final Set<String> REGISTERED_IDS = new HashSet<>();

    private PosixZones() {}

    /** The inverse of {@link ZoneId#getId}, also in a process that has not seen a POSIX zone yet. */
    public static ZoneId getZoneById(String id) {
        return id.startsWith(ID_PREFIX)
                ? findZone(new String(
                                HexFormat.of().parseHex(id.substring(ID_PREFIX.length())), StandardCharsets.UTF_8))
                        .orElseThrow()
                : ZoneId.of(id);
    }

    public static boolean isPosixZone(ZoneId zone) {
        return zone.getId().startsWith(ID_PREFIX);
    }

    static Optional<ZoneId> findZone(String lowerCaseText) {
        Matcher zone = ZONE.matcher(lowerCaseText);
        try {
            return zone.matches() ? Optional.of(registerZone(lowerCaseText, createRules(zone))) : Optional.empty();
        } catch (DateTimeException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static ZoneRules createRules(Matcher zone) {
        ZoneOffset standard = parseOffset(zone.group(1));
        ZoneOffset daylight = zone.group(2) == null
                ? ZoneOffset.ofTotalSeconds(standard.getTotalSeconds() + 3600)
                : parseOffset(zone.group(2));
        List<ZoneOffsetTransitionRule> rules = Stream.of(
                        createRule(zone, 3, standard, standard, daylight),
                        createRule(zone, 9, standard, daylight, standard))
                .sorted(Comparator.comparing(rule -> rule.createTransition(FIRST_YEAR)))
                .toList();
        // The recurring rules apply only after a listed transition.
        return ZoneRules.of(
                standard,
                rules.getFirst().getOffsetBefore(),
                List.of(),
                rules.stream().map(rule -> rule.createTransition(FIRST_YEAR)).toList(),
                rules);
    }

    private static ZoneOffset parseOffset(String text) {
        return (ZoneOffset) DateTimes.findOffset(text, -1).orElseThrow(() -> new DateTimeException(text));
    }

    /** Week 5 is the last one, day 0 is Sunday, and the default time is 02:00. */
    private static ZoneOffsetTransitionRule createRule(
            Matcher zone, int firstGroup, ZoneOffset standard, ZoneOffset before, ZoneOffset after) {
        int week = parseGroup(zone, firstGroup + 1, 0);
        int hour = parseGroup(zone, firstGroup + 3, 2);
        return ZoneOffsetTransitionRule.of(
                Month.of(parseGroup(zone, firstGroup, 0)),
                week == 5 ? -1 : 7 * week - 6,
                DayOfWeek.SUNDAY.plus(parseGroup(zone, firstGroup + 2, 0)),
                LocalTime.of(
                        hour == 24 ? 0 : hour,
                        parseGroup(zone, firstGroup + 4, 0),
                        parseGroup(zone, firstGroup + 5, 0)),
                hour == 24,
                ZoneOffsetTransitionRule.TimeDefinition.WALL,
                standard,
                before,
                after);
    }

    private static int parseGroup(Matcher zone, int group, int defaultValue) {
        return zone.group(group) == null ? defaultValue : Integer.parseInt(zone.group(group));
    }

    private static synchronized ZoneId registerZone(String text, ZoneRules rules) {
        String id = ID_PREFIX + HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
        if (!REGISTERED_IDS.contains(id)) {
            if (REGISTERED_IDS.size() == MAX_ZONE_COUNT) {
                throw SqlErrors.fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "a node knows at most %d POSIX time zones with rules; use an IANA name",
                        MAX_ZONE_COUNT);
            }
            ZoneRulesProvider.registerProvider(new Provider(id, rules));
            REGISTERED_IDS.add(id);
        }
        return ZoneId.of(id);
    }

    private static final class Provider extends ZoneRulesProvider {
        private final String id;
        private final ZoneRules rules;

        Provider(String id, ZoneRules rules) {
            this.id = id;
            this.rules = rules;
        }

        @Override
        protected Set<String> provideZoneIds() {
            return Set.of(id);
        }

        @Override
        protected ZoneRules provideRules(String zoneId, boolean forCaching) {
            return rules;
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
            return new TreeMap<>(Map.of("1", rules));
        }
    }
}
