package dev.carpool.hub.store;

import java.util.function.Function;

/** The tables that can serve the fragments of one cover. */
final class DerivedRollups {
    private final StoreContext store;
    private final StoredAggregate cover;

    DerivedRollups(StoreContext store, StoredAggregate cover) {
        this.store = store;
        this.cover = cover;
    }

    CellTable getCoverTable() {
        return cover.table;
    }

    long estimateRows(FragmentScan scan) {
        return scan.estimateRows();
    }

    <T> T scan(FragmentScan scan, Function<String, T> executor) {
        return executor.apply(scan.toSql(store.catalog));
    }

    long estimateBytes() {
        return 0;
    }

    void dropAll() {}
}
