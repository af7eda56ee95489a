package dev.carpool.site.source;

import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Routes;
import java.util.Optional;

/** Where a site's transactions come from. A source owns the store that it writes to. */
public interface SiteSource extends AutoCloseable {
    VersionedStore getStore();

    /** Returns why the site cannot serve current data, and what an operator can do about it. */
    Optional<String> findUnavailableReason();

    void addRoutes(Routes routes);

    @Override
    void close();
}
