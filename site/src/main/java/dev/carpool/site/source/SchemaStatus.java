package dev.carpool.site.source;

import dev.carpool.core.catalog.ColumnStates.Status;
import dev.carpool.storage.version.VersionedStore;
import java.util.List;

/**
 * How far a site has followed the schema, in declared names.
 *
 * @param pending the tables and columns that it is reading from its source
 * @param missingColumns the columns that it cannot serve, because its source lacks them
 */
public record SchemaStatus(long catalogVersion, List<String> pending, List<String> missingColumns) {
    public static final String ALTERING_REASON = "The site is altering its tables";

    public static SchemaStatus of(VersionedStore store) {
        return new SchemaStatus(
                store.getCatalog().version(), describe(store, Status.PENDING), describe(store, Status.MISSING));
    }

    private static List<String> describe(VersionedStore store, Status status) {
        return store.getColumnStates().getStates(status).stream()
                .map(state -> state.describe(store.getCatalog()))
                .toList();
    }
}
