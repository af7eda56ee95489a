package dev.carpool.gateway.types;

import dev.carpool.core.query.ResultColumn;
import java.util.List;

/** A column of a result in the PostgreSQL protocol. */
public record Field(String name, WireType type) {
    public static List<Field> fromColumns(List<ResultColumn> columns) {
        return columns.stream()
                .map(column -> new Field(column.name(), WireType.of(column.type())))
                .toList();
    }
}
