package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.version.VersionedStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the tables of a session. An added table that the site cannot read yet is left out, so that only its own queries fail. */
final class AddedTables {
    private final List<TableSchema> schemas;
    private final String publication;

    private final Predicate<TableSchema> isOptional;
    private final SourceState state;
    private final boolean isFenced;
    private final ColumnStates columnStates;

    /** The catalog of the tables that the site can follow, and why it cannot follow the others. */
    record Selection(SourceCatalog catalog, @Nullable String error) {}

    AddedTables(List<TableSchema> schemas, String publication, VersionedStore store, SourceState state) {
        Optional<String> position = store.getApplier().getSourcePosition();
        this.schemas = schemas;
        this.publication = publication;
        this.isOptional = table ->
                position.map(json -> !SourcePosition.hasTable(json, table)).orElse(table.addedVersion() > 0);
        this.state = state;
        this.isFenced = store.getHealth().findUnavailableReason().isPresent();
        this.columnStates = store.getColumnStates();
    }

    /** Publishes what it can, and throws if the server or a table that may not be left out has a defect. */
    Selection selectTables(Connection source) throws SQLException, InterruptedException {
        List<TableSchema> selected = new ArrayList<>(schemas);
        List<String> errors = new ArrayList<>();
        SourceCatalog complete = SourceCatalog.read(source, schemas, publication);
        for (TableSchema table : schemas) {
            if (isOptional.test(table) && complete.hasTable(table)) {
                findDefect(source, table).ifPresent(error -> {
                    selected.remove(table);
                    errors.add(error);
                });
            }
        }
        SourceCatalog catalog = Preflight.prepare(source, selected, publication);
        if (catalog.findTable(table -> !complete.hasTable(table.schema())).isPresent()) {
            throw new SessionRestartException("A table was created during the preflight check");
        }
        return new Selection(catalog, errors.isEmpty() ? null : String.join("; ", errors));
    }

    /** Returns why the site cannot begin to follow a table. */
    Optional<String> findDefect(Connection source, TableSchema schema) throws SQLException, InterruptedException {
        SourceCatalog catalog;
        try {
            catalog = Preflight.prepare(source, List.of(schema), publication);
        } catch (CarpoolException e) {
            state.unpublishedWriters.remove(schema.name());
            return Optional.of(String.valueOf(e.getMessage()));
        }
        if (isFenced) {
            // Creating the slot waits for open transactions.
            return Optional.empty();
        }
        // The stream omits what a transaction wrote before the table was published, so the repair's snapshot must
        // contain it.
        SourceTable table = catalog.tables().getFirst();
        TableBlock writers = state.unpublishedWriters.get(schema.name());
        if (writers == null) {
            writers = TableBlock.findWriters(
                    source,
                    table.relation().leaves().keySet(),
                    "the first read of %s waits for an open transaction that has written it"
                            .formatted(table.getSqlName()));
            state.unpublishedWriters.put(schema.name(), writers);
        }
        if (writers.awaitEnd(source)) {
            return Optional.empty();
        }
        if (columnStates.getState(schema.name(), ColumnStates.ROWS).firstVersion() != ColumnStates.NO_VERSION) {
            // The site has served the table as absent. Refusing its queries would make hubs discard all that they hold
            // of
            // the site.
            throw new BlockedTablesException(Map.of(schema.name(), writers));
        }
        return Optional.of(writers.reason());
    }
}
