package dev.carpool.sql.value;

import dev.carpool.core.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The bundled IANA time zone database, which {@code bin/update-time-zones} generates. Rules are identified by their
 * digest, so a result that was computed with another version of a zone never matches one of this version.
 */
public final class ZoneDatabase {
    private static final String ID_PREFIX = "Iana/";

    /** Separates a zone's name from its digest in a {@link ZoneId}, which allows few other characters. */
    private static final char DIGEST_SEPARATOR = '~';

    private static final int DIGEST_BYTES = 6;
    private static final int LAST_COMPARED_YEAR = 2150;
    private static final Map<String, Zone> ZONES_BY_LOWER_CASE_NAME = new HashMap<>();
    private static final Map<String, Zone> ZONES_BY_ID = new HashMap<>();
    private static final Set<String> ZONE_DIGESTS = new HashSet<>();
    private static final String DIGEST;

    private static final class Zone {
        private final String name;
        private final byte[] content;
        private final String digest;
        private final String id;

        Zone(String name, byte[] content) {
            this.name = name;
            this.content = content;
            this.digest = computeDigest(content);
            this.id = ID_PREFIX + name + DIGEST_SEPARATOR + digest;
        }

        ZoneId toZoneId() {
            return RegisteredZones.registerZone(id, () -> ZoneFile.parseRules(content));
        }
    }

    static {
        StringBuilder ids = new StringBuilder();
        try (ZipInputStream archive =
                new ZipInputStream(Objects.requireNonNull(ZoneDatabase.class.getResourceAsStream("tzdata.zip")))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (!entry.getName().equals("NOTICE")) {
                    Zone zone = new Zone(entry.getName(), archive.readAllBytes());
                    ZONES_BY_LOWER_CASE_NAME.put(zone.name.toLowerCase(Locale.ROOT), zone);
                    ZONES_BY_ID.put(zone.id, zone);
                    ZONE_DIGESTS.add(zone.digest);
                    ids.append(zone.id);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        DIGEST = computeDigest(ids.toString().getBytes(StandardCharsets.UTF_8));
    }

    private ZoneDatabase() {}

    /** Returns the digest of all zones. */
    public static String getDigest() {
        return DIGEST;
    }

    /** Returns whether digest is that of one bundled zone, or of all. */
    public static boolean hasDigest(String digest) {
        return DIGEST.equals(digest) || ZONE_DIGESTS.contains(digest);
    }

    /** Returns the digest of a bundled zone; empty for a fixed offset or a POSIX zone. */
    public static Optional<String> findDigest(ZoneId zone) {
        return findById(zone.getId()).map(bundled -> bundled.digest);
    }

    /** Returns the IANA name of a bundled zone; empty for a fixed offset or a POSIX zone. */
    public static Optional<String> findName(ZoneId zone) {
        return findById(zone.getId()).map(bundled -> bundled.name);
    }

    /** Returns the bundled zone with a name, if the JDK's zone of that name has the same offset at every instant. */
    public static Optional<ZoneId> findEqualToJdkZone(String name) {
        return findZone(name.toLowerCase(Locale.ROOT))
                .filter(zone -> ZoneId.getAvailableZoneIds().contains(name)
                        && listTransitions(zone.getRules())
                                .equals(listTransitions(ZoneId.of(name).getRules())));
    }

    /** Returns the first offset, and each transition up to a year in which only recurring rules are left. */
    private static List<Object> listTransitions(ZoneRules rules) {
        List<Object> transitions = new ArrayList<>(List.of(rules.getOffset(Instant.MIN)));
        for (ZoneOffsetTransition next = rules.nextTransition(Instant.MIN);
                next != null && next.getDateTimeBefore().getYear() < LAST_COMPARED_YEAR;
                next = rules.nextTransition(next.getInstant())) {
            transitions.add(next);
        }
        return transitions;
    }

    /** Returns the zone with an IANA name. One without transitions is a fixed offset. */
    static Optional<ZoneId> findZone(String lowerCaseName) {
        return Optional.ofNullable(ZONES_BY_LOWER_CASE_NAME.get(lowerCaseName)).map(Zone::toZoneId);
    }

    /** Returns the zone with a {@link ZoneId#getId}; empty if the id denotes other rules than the bundled ones. */
    static Optional<ZoneId> findZoneById(String id) {
        return findById(id).map(Zone::toZoneId);
    }

    private static Optional<Zone> findById(String id) {
        return Optional.ofNullable(ZONES_BY_ID.get(id));
    }

    private static String computeDigest(byte[] content) {
        return HexFormat.of().formatHex(Checksums.createSha256().digest(content), 0, DIGEST_BYTES);
    }
}
