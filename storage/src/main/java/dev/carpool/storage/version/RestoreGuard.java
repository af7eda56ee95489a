package dev.carpool.storage.version;

import dev.carpool.core.config.RestoreDetector;
import java.util.Optional;

/**
 * Keeps an embedded store unavailable while it is known to be a copy, and no original marker can show what that copy
 * lacks. The hubs cannot show it either, since a site commits offline. It is thread-safe.
 */
final class RestoreGuard {
    private final int siteId;
    private final RestoreDetector markerDetector;
    private final RestoreDetector dataDetector;
    private final long restoreId;
    private volatile boolean isRestored;

    RestoreGuard(StoreOptions options, StoreState state, StoreMarker.Mark mark) {
        siteId = options.siteId();
        markerDetector = new RestoreDetector(options.markerFile());
        dataDetector = new RestoreDetector(options.logDirectory());
        boolean hasMarker = mark.incarnation() > 0;
        // A replica compares its position with its source's, and a new store has nothing that could be outdated.
        isRestored = !state.identity().isReplica()
                && (state.isLoaded() || hasMarker)
                && (markerDetector.isRestored() || (!hasMarker && dataDetector.isRestored()));
        if (isRestored && !markerDetector.isRestored()) {
            // A marker that this store creates must not vouch for it after a restart.
            markerDetector.markRestored();
        }
        restoreId = isRestored ? markerDetector.readRestoreId() : 0;
    }

    boolean isRestored() {
        return isRestored;
    }

    long getRestoreId() {
        return isRestored ? restoreId : 0;
    }

    Optional<String> findUnavailableReason() {
        return isRestored
                ? Optional.of(
                        ("Site %d was restored from a backup, and may lack later commits. As an operator, POST /v1/recovery with"
                                        + " {\"mode\": \"accept\"} to continue from the data that it has, or with {\"mode\": \"import\"} to load its import directory again.")
                                .formatted(siteId))
                : Optional.empty();
    }

    /** Durably records that an operator, the original marker or a new import has made the store current. */
    void confirmState() {
        dataDetector.confirmState();
        markerDetector.confirmState();
        isRestored = false;
    }

    /** See {@link RestoreDetector#renewStamp}. {@code isComplete} tells whether the store has all that its marker records. */
    void renewStamps(boolean isComplete) {
        if (isComplete && !isRestored && (markerDetector.isRestored() || dataDetector.isRestored())) {
            confirmState();
        } else {
            renewStamps();
        }
    }

    void renewStamps() {
        dataDetector.renewStamp();
        markerDetector.renewStamp();
    }
}
