package dev.carpool.transport.rpc;

import dev.carpool.core.catalog.CatalogSnapshot;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks a hub for the newest signed catalog of its sites, if that is above the given version. */
public record FindSiteCatalog(long version) {
    public static final RpcMethod<FindSiteCatalog, Reply> METHOD =
            new RpcMethod<>(MethodId.FIND_SITE_CATALOG, FindSiteCatalog.class, Reply.class, Priority.DELTA);

    /** The catalog is null unless the caller was restored from before a schema change. */
    public record Reply(@Nullable CatalogSnapshot catalog) {}

    public static void register(RpcHandlers handlers, Supplier<Stream<CatalogSnapshot>> catalogs) {
        handlers.register(
                METHOD,
                (request, _) -> new Reply(catalogs.get()
                        .filter(catalog -> catalog.version() > request.version())
                        .max(Comparator.comparingLong(CatalogSnapshot::version))
                        .orElse(null)));
    }
}
