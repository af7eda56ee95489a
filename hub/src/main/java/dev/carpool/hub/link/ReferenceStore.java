package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.storage.columnar.LookupTables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A hub's versioned copy of the reference tables, in the hub's database. Site 0 sends each change over its link once. */
public interface ReferenceStore {
    /**
     * Brings the copy up to a version, closing that version at site 0. Calls for one version share the work. It fails
     * with {@link SitesUnavailableException} if site 0 is unreachable and no hub's copy has reached the version.
     */
    CompletableFuture<ReferenceSnapshot> open(long version);

    /** Returns the tables at a version, if the copy has them. It calls no other node. */
    default Optional<ReferenceSnapshot> findHeldSnapshot(long version) {
        return Optional.empty();
    }

    /** Keeps the history back to an offline site's last version, or to none for Long.MAX_VALUE. */
    default void holdVersion(long version) {}

    /** Returns the newest version of the copy, or 0. */
    default long getHeadVersion() {
        return 0;
    }

    /** The reference tables at one version. */
    interface ReferenceSnapshot extends LookupTables {
        /** Returns site 0's confirmation of this version. */
        Freshness getFreshness();

        /** Throws if site 0 lacks one of the columns at this version. The relations have placeholders for their values. */
        default void checkReadable(Map<String, ? extends Collection<String>> columnsByTable) {}

        @Override
        default boolean hasColumn(String table, String column) {
            try {
                checkReadable(Map.of(table, List.of(column)));
                // It throws if a schema change has added the column since the copy.
                var _ = getLastChangeVersion(table, column);
                return true;
            } catch (CarpoolException e) {
                return false;
            }
        }
    }
}
