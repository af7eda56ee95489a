package dev.carpool.coordinator.schedule;

import dev.carpool.protocol.Failure;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The version at which each query with a key query or a day query was last answered. The keys are part of the definition of its
 * aggregates, so a hub that is asked for other keys cannot tell that it holds all stages at that version.
 */
final class KeyedVersions {
    private static final int MAX_ENTRY_COUNT = 100_000;

    /** The key is a hash of the unrestricted fragments, since a collision only costs one attempt. */
    private final SequencedMap<Integer, Long> versionsByHash = new LinkedHashMap<>();

    void recordAnswer(PendingQuery query, Attempt attempt) {
        if (query.stages.getKeyVersion() != 0
                && !attempt.key.isPast()
                && attempt.key.excludedSites().isEmpty()) {
            int hash = computeHash(query);
            versionsByHash.putLast(hash, Math.max(attempt.key.version(), versionsByHash.getOrDefault(hash, 0L)));
            if (versionsByHash.size() > MAX_ENTRY_COUNT) {
                versionsByHash.pollFirstEntry();
            }
        }
    }

    /** Returns the failure of a restricted stage at {@code version}, with that of the query's last answer if the hub has named none. */
    Failure addReadableVersion(PendingQuery query, long version, Failure failure) {
        if (query.stages.getKeyVersion() == 0
                || failure.unavailableSites().isEmpty()
                || failure.readableVersion() != 0) {
            return failure;
        }
        // Only the query log has the answers of earlier leaders.
        long answeredVersion = Objects.requireNonNullElseGet(
                versionsByHash.get(computeHash(query)), query.request.loggedAnswerVersion()::getAsLong);
        return answeredVersion < version
                ? Failure.ofUnavailableSites(failure.unavailableSites(), answeredVersion)
                : failure;
    }

    private static int computeHash(PendingQuery query) {
        return query.stages.getInitialQuery().fragments().hashCode();
    }
}
