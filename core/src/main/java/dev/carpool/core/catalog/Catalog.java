package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Optional;

/** The user's tables. */
public record Catalog(List<TableSchema> tables) {
    public Catalog {
        tables = List.copyOf(tables);
    }

    public Optional<TableSchema> findTable(String name) {
        for (TableSchema table : tables) {
            if (table.name().equals(name)) {
                return Optional.of(table);
            }
        }
        return Optional.empty();
    }

    public TableSchema getTable(String name) {
        return findTable(name)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name)));
    }
}
