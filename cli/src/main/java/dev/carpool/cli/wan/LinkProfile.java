package dev.carpool.cli.wan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The conditions of one site's link. The bandwidth and the loss apply in each direction. */
public record LinkProfile(double bandwidthMbit, double roundTripMs, double lossPercent) {
    public static final String SYNTAX = "bodega (20 to 200 Mbit/s, 10 to 80 ms and up to 0.5%% loss, by site id), "
            + "or one link for all, such as 20mbit,40ms,0.5%%.";
    public static final LinkProfile UNSHAPED = new LinkProfile(1000, 0, 0);

    private static final Pattern EXPLICIT =
            Pattern.compile("(\\d+(?:\\.\\d+)?)mbit(?:,(\\d+(?:\\.\\d+)?)ms)?(?:,(\\d+(?:\\.\\d+)?)%)?");

    public static LinkProfile parse(String profile, int siteId) {
        if (profile.equals("bodega")) {
            SplittableRandom random = new SplittableRandom(siteId);
            return new LinkProfile(
                    Math.rint(20 * Math.pow(10, random.nextDouble())),
                    random.nextInt(10, 81),
                    random.nextInt(51) / 100.0);
        }
        Matcher match = EXPLICIT.matcher(profile);
        if (!match.matches() || parseGroup(match, 1) <= 0 || parseGroup(match, 3) > 100) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "Link profile " + profile + " is not " + SYNTAX.replace("%%", "%"));
        }
        return new LinkProfile(parseGroup(match, 1), parseGroup(match, 2), parseGroup(match, 3));
    }

    private static double parseGroup(Matcher match, int group) {
        return Double.parseDouble(Objects.requireNonNullElse(match.group(group), "0"));
    }
}
