package dev.carpool.transport.protocol;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The columns of the reference tables, and which of them have no values at site 0. Signed rows continue a copy only if
 * both have the same layout, because a backfill changes rows without a commit.
 */
public record ReferenceLayout(long columnsDigest, ColumnStates states) {
    private static final List<ColumnStates.Status> STATUSES = List.of(ColumnStates.Status.values());

    public static ReferenceLayout of(Catalog catalog, ColumnStates states) {
        return new ReferenceLayout(computeDigest(catalog), states);
    }

    public static long computeDigest(Catalog catalog) {
        return Json.computeDigest(getColumns(catalog)).getLeastSignificantBits();
    }

    /** Returns the names of the reference tables' columns, by table name. */
    public static Map<String, List<String>> getColumns(Catalog catalog) {
        Map<String, List<String>> columns = new TreeMap<>();
        catalog.tables().stream()
                .filter(TableSchema::isReference)
                .forEach(table -> columns.put(
                        table.name(),
                        table.columns().stream().map(ColumnSchema::name).toList()));
        return columns;
    }

    void write(WireWriter output) {
        output.writeSigned(columnsDigest);
        output.writeList(states.states(), (out, state) -> {
            out.writeString(state.table());
            out.writeString(state.column());
            out.writeElement(STATUSES, state.status());
            out.writeUnsigned(state.firstVersion());
        });
    }

    static ReferenceLayout read(WireReader input) {
        return new ReferenceLayout(
                input.readSigned(),
                new ColumnStates(input.readList(in -> new ColumnStates.State(
                        in.readString(), in.readString(), in.readElement(STATUSES), in.readUnsigned()))));
    }
}
