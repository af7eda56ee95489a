package dev.carpool.core.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The newest catalog that a node has received. */
public final class LiveCatalog implements Catalog {
    private final List<Consumer<CatalogSnapshot>> listeners = new ArrayList<>();
    private volatile CatalogSnapshot current;

    public LiveCatalog(CatalogSnapshot initial) {
        current = initial;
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

    /** Adopts a catalog if it is newer than the current one. */
    public synchronized void update(CatalogSnapshot received) {
        if (received.version() > current.version()) {
            current = received;
            listeners.forEach(listener -> listener.accept(received));
        }
    }
}
