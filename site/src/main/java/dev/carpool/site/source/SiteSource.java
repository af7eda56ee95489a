package dev.carpool.site.source;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.LiveUsers;
import java.util.List;
import java.util.Optional;

/** Where a site's transactions come from. A source owns the store that it writes to. */
public interface SiteSource extends AutoCloseable {
    VersionedStore getStore();

    /** Returns why the site cannot serve current data, and the remedy. It is public, so it has no row's values. */
    Optional<String> findUnavailableReason();

    /** Returns why the site cannot serve current data of some tables, while it follows the others. */
    default Optional<String> findPartialStallCause() {
        return Optional.empty();
    }

    /** Returns the declared tables that the source does not have. */
    default List<String> getAbsentTables() {
        return List.of();
    }

    /** Returns the tables and columns whose queries fail until they exist or absent_tables names them. */
    default List<String> getUndeclaredAbsences() {
        return List.of();
    }

    /** Returns the settings of the source that an operator should change. */
    default List<String> getWarnings() {
        return List.of();
    }

    /** Alters the store for a newer catalog, between two transactions. */
    void changeCatalog(CatalogSnapshot catalog);

    void addRoutes(Routes routes);

    /** Makes a source that accepts transactions audit those of revoked tokens. */
    default void followUsers(LiveUsers users) {}

    @Override
    void close();
}
