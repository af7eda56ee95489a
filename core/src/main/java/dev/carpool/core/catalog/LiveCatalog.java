package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest catalog that a node has received. Two nodes work together only if the catalog of one descends from that of
 * the other, since a name may otherwise have two meanings.
 */
public final class LiveCatalog implements Catalog {
    private static final Logger LOG = LoggerFactory.getLogger(LiveCatalog.class);

    private final List<Consumer<CatalogSnapshot>> preparers = new ArrayList<>();
    private final List<Consumer<CatalogSnapshot>> listeners = new ArrayList<>();
    private volatile CatalogSnapshot current;
    private volatile @Nullable String mismatch;

    public LiveCatalog(CatalogSnapshot initial) {
        current = initial;
    }

    /**
     * Returns the catalog of a starting node: the saved one, unless that of node.json is newer. A hub with an empty data
     * directory forgets the saved one, which it would otherwise impose on the sites of a restored cluster.
     */
    public static LiveCatalog open(NodeConfig config) {
        NodeStateFile<CatalogSnapshot> file = new NodeStateFile<>(config, "catalog", CatalogSnapshot.class);
        CatalogSnapshot configured = config.catalog().getSnapshot();
        String[] dataFiles = config.dataDirectory().toFile().list((_, name) -> !name.equals("lost+found"));
        if (config.role() == Role.HUB && (dataFiles == null || dataFiles.length == 0)) {
            saveCatalog(file, configured);
        }
        LiveCatalog catalog = new LiveCatalog(file.read()
                .filter(saved -> saved.version() > configured.version())
                .orElse(configured));
        catalog.addPreparer(next -> saveCatalog(file, next));
        return catalog;
    }

    private static void saveCatalog(NodeStateFile<CatalogSnapshot> file, CatalogSnapshot catalog) {
        try {
            file.write(catalog);
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(file, e), e);
        }
    }

    /** Returns the argument itself if it is live. */
    public static LiveCatalog from(Catalog catalog) {
        return catalog instanceof LiveCatalog live ? live : new LiveCatalog(catalog.getSnapshot());
    }

    @Override
    public CatalogSnapshot getSnapshot() {
        return current;
    }

    @Override
    public synchronized void subscribe(Consumer<CatalogSnapshot> listener) {
        listeners.add(listener);
        listener.accept(current);
    }

    /** Registers an idempotent step that must succeed before a new catalog becomes visible. It may block. */
    public synchronized void addPreparer(Consumer<CatalogSnapshot> preparer) {
        preparers.add(preparer);
    }

    /** Registers a check that can refuse a new catalog before it is saved. */
    public synchronized void addCheck(Consumer<CatalogSnapshot> check) {
        preparers.addFirst(check);
    }

    /** Switches to a catalog if it is newer than the current one. */
    public synchronized void update(CatalogSnapshot received) {
        if (received.version() > current.version()) {
            replace(received);
        }
    }

    /** Switches to any catalog. Only a node without derived data may do so. */
    public synchronized void replace(CatalogSnapshot received) {
        if (!received.equals(current)) {
            try {
                preparers.forEach(preparer -> preparer.accept(received));
            } catch (CarpoolException e) {
                LOG.error("Cannot apply catalog_version={}: {}", received.version(), e.getMessage());
                // The message may quote a row, and the reason is public.
                mismatch = "Cannot apply catalog_version=%d: SQLSTATE %s; this node's log has the cause"
                        .formatted(received.version(), e.getCode().getSqlState());
                throw e;
            }
            current = received;
            LOG.info("The schema has changed: catalog_version={}", received.version());
            listeners.forEach(listener -> listener.accept(received));
        }
    }

    /** Records the outcome of a comparison with another node's catalog, and throws CANNOT_CONNECT_NOW if it failed. */
    public void checkRelated(boolean isRelated, String peerName, long peerVersion) {
        String reason =
                ("This node's schema (catalog_version=%d) is not a version of the schema of %s (catalog_version=%d)."
                                + " Start both on a node.json from cluster apply or cluster set-schema, and with an empty data"
                                + " directory if that was filled under another schema. That discards an embedded site's rows, so"
                                + " after a restore of coordinators and hubs, repeat the restore instead")
                        .formatted(current.version(), peerName, peerVersion);
        mismatch = isRelated ? null : reason;
        if (!isRelated) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
        }
    }

    /** Returns why this node refused the last catalog that it received. */
    public Optional<String> findMismatch() {
        return Optional.ofNullable(mismatch);
    }
}
