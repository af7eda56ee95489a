package dev.carpool.hub.link;

import java.util.concurrent.CompletableFuture;

/** A hub's versioned copy of the reference tables, in the hub's database. Site 0 sends each change over its link once. */
public interface ReferenceStore {
    /**
     * Brings the copy up to a version, closing that version at site 0. Calls for one version share the work. It fails
     * with {@link SitesUnavailableException} if site 0 is unreachable and no hub's copy has reached the version.
     */
    CompletableFuture<ReferenceSnapshot> open(long version);

    /** The reference tables at one version. */
    interface ReferenceSnapshot {
        /** Returns a relation, valid after FROM and before an alias, with the table's columns. */
        String getRelationSql(String table);

        /** Returns the last version, at most this snapshot's, that changed the column or the table's set of keys. */
        long getLastChangeVersion(String table, String column);

        /** Returns site 0's confirmation of this version. */
        Freshness getFreshness();
    }
}
