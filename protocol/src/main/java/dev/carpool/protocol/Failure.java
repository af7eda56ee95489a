package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.MergedVersionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An error, with what the scheduler needs to recover from it.
 *
 * @param unavailableSites the unreachable sites that prevent reading the version; empty for any other error
 * @param readableVersion the newest older version at which the hub holds the unavailable sites' data, or 0
 * @param merge the interval of a site that contains the version; null for any other error
 * @param fragmentIndex the window's fragment whose read failed, or {@link #NO_FRAGMENT}
 */
public record Failure(
        ErrorCode code,
        String message,
        IntRanges unavailableSites,
        long readableVersion,
        MergeIntervals.@Nullable Interval merge,
        int fragmentIndex) {
    public static final int NO_FRAGMENT = -1;

    /** Data exceptions, constraint violations, errors in generated SQL, and internal errors. */
    private static final Pattern EVALUATION_SQL_STATES = Pattern.compile("2[123]...|42601|42846|42883|0A000|XX000");

    public static Failure from(Throwable error) {
        CarpoolException exception = CarpoolException.from(error);
        MergeIntervals.Interval merge =
                exception instanceof MergedVersionException merged ? merged.getInterval() : null;
        return new Failure(exception.getCode(), exception.getMessage(), IntRanges.EMPTY, 0, merge, NO_FRAGMENT);
    }

    public static Failure of(ErrorCode code, String message) {
        return new Failure(code, message, IntRanges.EMPTY, 0, null, NO_FRAGMENT);
    }

    public static Failure ofUnavailableSites(IntRanges sites, long readableVersion) {
        String message =
                "Sites are unreachable: site_ids=" + sites.stream().boxed().toList();
        return new Failure(ErrorCode.CONNECTION_FAILURE, message, sites, readableVersion, null, NO_FRAGMENT);
    }

    /**
     * Returns this failure as every query that reads the fragment's shared aggregate receives it. An error from
     * evaluating a shared aggregate can quote its expressions and rows, which may be another user's, so such a message
     * is replaced.
     */
    public Failure withFragmentIndex(int index) {
        boolean canQuoteSharedAggregate =
                EVALUATION_SQL_STATES.matcher(code.getSqlState()).matches();
        return new Failure(
                code,
                canQuoteSharedAggregate ? "A shared transfer failed; the hub's log has the cause" : message,
                unavailableSites,
                readableVersion,
                merge,
                index);
    }

    public CarpoolException toException() {
        return new CarpoolException(code, message);
    }
}
