package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.storage.value.InputText;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Resolves the names of time zones as PostgreSQL does. It never uses the JDK's rules, which differ between nodes. */
public final class TimeZones {
    private static final int MAX_NAME_LENGTH = 255;
    private static final Pattern HOURS = Pattern.compile("[-+]?\\d{1,4}(?:\\.\\d{1,9})?");

    /** Abbreviations denote fixed offsets, in minutes, also where an IANA zone has the same name. */
    private static final Map<String, Integer> ABBREVIATIONS = Map.ofEntries(
            Map.entry("z", 0),
            Map.entry("utc", 0),
            Map.entry("gmt", 0),
            Map.entry("wet", 0),
            Map.entry("bst", 60),
            Map.entry("cet", 60),
            Map.entry("met", 60),
            Map.entry("cest", 120),
            Map.entry("eet", 120),
            Map.entry("eest", 180),
            Map.entry("jst", 540),
            Map.entry("aest", 600),
            Map.entry("edt", -240),
            Map.entry("est", -300),
            Map.entry("cdt", -300),
            Map.entry("cst", -360),
            Map.entry("mdt", -360),
            Map.entry("mst", -420),
            Map.entry("pdt", -420),
            Map.entry("pst", -480),
            Map.entry("hst", -600));

    private TimeZones() {}

    /** Resolves the TimeZone setting, which has no abbreviations, and in which a number counts hours east of Greenwich. */
    public static ZoneId parseSessionZone(String name) {
        if (name.equals("UTC")) {
            return ZoneOffset.UTC;
        }
        if (HOURS.matcher(name).matches()) {
            return PosixZones.toOffset(name, (int) (Double.parseDouble(name) * 3600));
        }
        // PostgreSQL takes an offset with seconds at its epoch for a zone with leap seconds, and refuses it.
        return findFullZone(InputText.toLowerCase(name))
                .filter(zone ->
                        DateTimes.getOffset(DateTimes.POSTGRES_EPOCH, zone).getTotalSeconds() % 60 == 0)
                .orElseThrow(() -> createUnknownZoneError(name));
    }

    /** Resolves an abbreviation, an IANA name, or a POSIX zone. */
    public static ZoneId parseZone(String name) {
        return findZone(name).orElseThrow(() -> createUnknownZoneError(name));
    }

    /** The inverse of {@link ZoneId#getId}. It returns nothing for the id of rules that this release does not bundle. */
    public static Optional<ZoneId> findZoneById(String id) {
        return id.equals("Z") || id.startsWith("+") || id.startsWith("-")
                ? Optional.of(ZoneOffset.of(id))
                : PosixZones.findZoneById(id).or(() -> ZoneDatabase.findZoneById(id));
    }

    static Optional<ZoneId> findZone(String name) {
        String lowerCaseName = InputText.toLowerCase(name);
        return findAbbreviation(lowerCaseName).map(ZoneId.class::cast).or(() -> findFullZone(lowerCaseName));
    }

    static Optional<ZoneOffset> findAbbreviation(String lowerCaseName) {
        return Optional.ofNullable(ABBREVIATIONS.get(lowerCaseName))
                .map(minutes -> ZoneOffset.ofTotalSeconds(minutes * 60));
    }

    private static Optional<ZoneId> findFullZone(String lowerCaseName) {
        return lowerCaseName.length() > MAX_NAME_LENGTH
                ? Optional.empty()
                : ZoneDatabase.findZone(lowerCaseName).or(() -> PosixZones.findZone(lowerCaseName));
    }

    private static CarpoolException createUnknownZoneError(String name) {
        return fail(INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized", name);
    }
}
