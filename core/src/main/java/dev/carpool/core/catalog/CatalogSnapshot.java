package dev.carpool.core.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One immutable version of the catalog.
 *
 * @param version 0 for the schema with which the cluster was created; it grows with every change
 * @param droppedTables every table that an earlier version had, and this one lacks
 */
public record CatalogSnapshot(
        long version,
        List<TableSchema> tables,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<TableSchema> droppedTables) implements Catalog {
    public CatalogSnapshot {
        tables = List.copyOf(tables);
        droppedTables = List.copyOf(droppedTables);
    }

    @Override
    public CatalogSnapshot getSnapshot() {
        return this;
    }

    @Override
    public void subscribe(Consumer<CatalogSnapshot> listener) {
        listener.accept(this);
    }

    @Override
    public Optional<TableSchema> findTable(String name) {
        for (TableSchema table : tables) {
            if (table.name().equals(name)) {
                return Optional.of(table);
            }
        }
        return droppedTables.stream().filter(table -> table.name().equals(name)).findFirst();
    }
}
