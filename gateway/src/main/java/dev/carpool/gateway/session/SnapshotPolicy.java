package dev.carpool.gateway.session;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.sql.QueryDescription;
import java.util.function.Supplier;

/**
 * Applies a session's settings on incomplete and old answers. BI tools hide warnings, so the client gets such an answer only if it
 * has asked for it, or if a column shows it. A query's description is computed only where that matters.
 */
record SnapshotPolicy(SessionSettings settings, SessionTransaction transaction) {
    static final String AS_OF_VERSION = "carpool.as_of_version";

    private static final String UNAVAILABLE_SITES = "carpool.unavailable_sites";

    /** Returns the version that replaces the transaction's snapshot, or 0. */
    long getAsOfVersion() {
        return Long.parseLong(settings.getValue(AS_OF_VERSION));
    }

    /** Throws if the transaction's snapshot leaves out sites, and the query may not. {@code isSaved} is true if a table receives its rows. */
    SiteExclusion chooseExclusion(boolean isSaved, Supplier<QueryDescription> description) {
        if (transaction.getPinnedVersion() == 0 || getAsOfVersion() != 0) {
            return !isSaved && allowsExclusion(description) ? SiteExclusion.UNAVAILABLE : SiteExclusion.NONE;
        }
        if (transaction.isPinnedSnapshotPartial()
                && (isSaved || !allowsExclusion(description))
                && !description.get().inputs().isEmpty()) {
            throw createPinnedError(isSaved);
        }
        return SiteExclusion.ofSites(transaction.getPinnedExcludedSites());
    }

    /** Throws if an answer lacks sites that were removed since its version. A table could not show that. */
    void checkSavedAnswer(QueryOutcome answer, Supplier<QueryDescription> description) {
        if (!answer.excludedSites().isEmpty() && !description.get().inputs().isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "an offline site holds the snapshot at version %d, before the removal of sites %s. Its answers cannot be saved in a table"
                            .formatted(
                                    answer.snapshotVersion(),
                                    answer.excludedSites().stream().boxed().toList()));
        }
    }

    /** Returns whether the user's defaults left out sites from an answer that has no row to show them. */
    boolean hidesExcludedSites(QueryOutcome answer, SiteExclusion exclusion, Supplier<QueryDescription> description) {
        return !answer.excludedSites().isEmpty()
                && (exclusion.isAutomatic() || transaction.isPinnedSnapshotPartial())
                && answer.result().rowCount() == 0
                && settings.isUserDefault(UNAVAILABLE_SITES)
                && !description.get().inputs().isEmpty();
    }

    /** Throws if the transaction's snapshot leaves out sites. */
    SiteExclusion chooseNoExclusion() {
        if (transaction.isPinnedSnapshotPartial() && getAsOfVersion() == 0) {
            throw createPinnedError(false);
        }
        return SiteExclusion.NONE;
    }

    /** Returns the leader's figure, unless the session's bound of the age is past a limit that it is not. */
    long chooseAge(long reportedMs, long boundMs) {
        return isStale(reportedMs) == isStale(boundMs)
                        && exceedsMaxStaleness(reportedMs) == exceedsMaxStaleness(boundMs)
                ? reportedMs
                : boundMs;
    }

    boolean isStale(long ageMs) {
        return getAsOfVersion() == 0 && (ageMs > Outcome.Succeeded.MAX_FRESH_AGE_MS || exceedsMaxStaleness(ageMs));
    }

    private boolean exceedsMaxStaleness(long ageMs) {
        return ageMs
                > DurationText.parseMilliseconds(settings.getValue("carpool.max_staleness"))
                        .orElseThrow();
    }

    private boolean refusesAge(long ageMs, Supplier<QueryDescription> description) {
        return exceedsMaxStaleness(ageMs)
                && settings.getValue("carpool.on_stale").equals("error")
                && !description.get().selectsSnapshot();
    }

    /** Returns whether the session refuses a stale answer that no site has held back, so that another run can be fresh. */
    boolean refusesForDelay(QueryOutcome answer, long ageMs, Supplier<QueryDescription> description) {
        return ageMs > Outcome.Succeeded.MAX_FRESH_AGE_MS
                && answer.laggingSites().isEmpty()
                && refusesAge(ageMs, description);
    }

    /** Throws SNAPSHOT_TOO_OLD with {@code message} unless the session accepts the answer's age. */
    void checkStaleness(long ageMs, String message, Supplier<QueryDescription> description) {
        if (refusesAge(ageMs, description)) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    message
                            + ". To accept it, select snapshot_time() too, raise carpool.max_staleness, or SET carpool.on_stale = 'warning'."
                            + " To leave offline sites out, SET carpool.unavailable_sites = 'exclude' and select excluded_sites()");
        }
    }

    private CarpoolException createPinnedError(boolean isSaved) {
        return new CarpoolException(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the transaction's snapshot excludes sites %s. %s"
                        .formatted(
                                transaction.getPinnedExcludedSites().stream()
                                        .boxed()
                                        .toList(),
                                isSaved
                                        ? "Its answers cannot be saved in a table"
                                        : "SET carpool.unavailable_sites = 'exclude', or start a new transaction"));
    }

    /** A query that names no table loses no rows, and must not keep its transaction from leaving out sites. */
    private boolean allowsExclusion(Supplier<QueryDescription> description) {
        if (!settings.getValue(UNAVAILABLE_SITES).equals("exclude")) {
            return false;
        }
        if (!settings.isUserDefault(UNAVAILABLE_SITES)) {
            return true;
        }
        QueryDescription query = description.get();
        return query.selectsExcludedSites() || query.inputs().isEmpty();
    }
}
