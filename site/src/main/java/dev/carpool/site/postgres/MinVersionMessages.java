package dev.carpool.site.postgres;

import dev.carpool.storage.value.ValueParser;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the lower bound that writers have set on the next version. A bound that the site cannot honour stalls it. */
final class MinVersionMessages {
    private static final Logger LOGGER = LoggerFactory.getLogger(MinVersionMessages.class);
    private static final String PREFIX = "carpool.min_version";

    /** A message with this prefix replaces the earlier ones that stall the site. */
    private static final String CORRECTION_PREFIX = "carpool.min_version_correction";

    private static final String REMEDY =
            "run SELECT pg_logical_emit_message(true, '%s', 'VERSION') in its database, with the intended version"
                    .formatted(CORRECTION_PREFIX);

    private final LongPredicate isPlausibleVersion;
    private long plausibleVersion;
    /** The highest version that was too far ahead of the site's clock when it arrived. */
    private long futureVersion;

    private boolean hasMalformedMessage;

    MinVersionMessages(LongPredicate isPlausibleVersion) {
        this.isPlausibleVersion = isPlausibleVersion;
    }

    /** Adds a message of the stream. One with another prefix is ignored. */
    void addMessage(PgOutput.Message message) {
        boolean isCorrection = message.prefix().equals(CORRECTION_PREFIX);
        if (!isCorrection && !message.prefix().equals(PREFIX)) {
            return;
        }
        OptionalLong version = parseVersion(message.content().strip());
        if (version.isEmpty()) {
            LOGGER.error(
                    "Stalling at message {}={}, which is not a version",
                    message.prefix(),
                    ValueParser.quote(message.content()));
            hasMalformedMessage = true;
            return;
        }
        if (isCorrection) {
            hasMalformedMessage = false;
            futureVersion = isPlausibleVersion.test(futureVersion) ? futureVersion : 0;
        }
        if (isPlausibleVersion.test(version.getAsLong())) {
            plausibleVersion = Math.max(plausibleVersion, version.getAsLong());
        } else {
            futureVersion = Math.max(futureVersion, version.getAsLong());
        }
    }

    /** Returns the version that the next one must exceed, or 0. */
    long getMinVersion() {
        return Math.max(plausibleVersion, futureVersion);
    }

    Optional<String> findStallReason() {
        if (hasMalformedMessage) {
            return Optional.of(
                    "a transaction has a %s that is not a version; to continue, %s".formatted(PREFIX, REMEDY));
        }
        return isPlausibleVersion.test(futureVersion)
                ? Optional.empty()
                : Optional.of(
                        "a transaction has %s=%d, more than site.max_clock_skew_s ahead of the site's clock; wait for that time, or %s"
                                .formatted(PREFIX, futureVersion, REMEDY));
    }

    /** Forgets the messages, once their transactions have a version. */
    void clear() {
        plausibleVersion = 0;
        futureVersion = 0;
    }

    /** Applications also pass a version through double precision or numeric. A double holds it exactly until the year 2255. */
    private static OptionalLong parseVersion(String text) {
        try {
            BigDecimal number = new BigDecimal(text);
            return number.signum() < 0 ? OptionalLong.empty() : OptionalLong.of((long) Math.ceil(number.doubleValue()));
        } catch (NumberFormatException _) {
            return OptionalLong.empty();
        }
    }
}
