package dev.carpool.core.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One immutable version of the catalog.
 *
 * @param version 0 for the schema with which the cluster was created; each change adds 1
 * @param droppedTables every table that an earlier version had, and this one lacks
 * @param tableNames the names of the current and dropped tables. Later versions only append, so an index identifies a
 *     table in messages.
 * @param ancestors the identifiers of all earlier versions
 * @param dropVersions by {@link #getDropKey}, the version that last dropped a table or column; none for an older release's drop
 */
@JsonIgnoreProperties("change_times_micros")
public record CatalogSnapshot(
        long version,
        List<TableSchema> tables,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<TableSchema> droppedTables,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> tableNames,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Id> ancestors,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> dropVersions)
        implements Catalog {
    /** Identifies a version by its tables and its history, so that two schemas with the same number differ. */
    public record Id(long version, UUID digest) {}

    public CatalogSnapshot {
        List<TableSchema> givenTables = tables;
        tables = SchemaNames.truncateNames(
                tables, droppedTables, TableSchema::declaredName, TableSchema::withDeclaredName);
        droppedTables = SchemaNames.truncateNames(
                droppedTables, givenTables, TableSchema::declaredName, TableSchema::withDeclaredName);
        tableNames = Stream.concat(
                        tableNames.stream(),
                        tables.stream().map(TableSchema::name).sorted())
                .distinct()
                .toList();
        ancestors = List.copyOf(ancestors);
        dropVersions = Collections.unmodifiableMap(new TreeMap<>(dropVersions));
    }

    public CatalogSnapshot(long version, List<TableSchema> tables, List<TableSchema> droppedTables) {
        this(version, tables, droppedTables, List.of(), List.of(), Map.of());
    }

    public static String getDropKey(TableSchema table) {
        return SqlText.quoteIdentifier(table.declaredName());
    }

    public static String getDropKey(TableSchema table, ColumnSchema column) {
        return getDropKey(table) + "." + SqlText.quoteIdentifier(column.declaredName());
    }

    /** The digest is stored in {@link #ancestors}, so its input is a stored format. */
    public Id computeId() {
        List<List<Object>> description = tables.stream()
                .sorted(Comparator.comparing(TableSchema::name))
                .map(table -> List.<Object>of(
                        table.name(),
                        table.primaryKey(),
                        String.valueOf(table.siteColumn()),
                        table.columns().stream()
                                .map(column -> List.of(
                                        column.name(), Widenings.describeType(column.type()), column.isNullable()))
                                .toList()))
                .toList();
        Stream<List<String>> dateKeys = tables.stream()
                .sorted(Comparator.comparing(TableSchema::name))
                .flatMap(table -> Stream.ofNullable(table.dateKey()).map(key -> List.of(table.name(), key)));
        return new Id(
                version,
                Json.computeDigest(Stream.concat(Stream.of(description, ancestors), dateKeys)
                        .toList()));
    }

    /** Returns a catalog under which the compiler leaves the conditions on date keys in the fragments' predicates. */
    public CatalogSnapshot withoutDateKeys() {
        return new CatalogSnapshot(
                version,
                tables.stream().map(CatalogSnapshot::removeDateKey).toList(),
                droppedTables,
                tableNames,
                ancestors,
                dropVersions);
    }

    /** Returns whether a version above earlierVersion has dropped a table or column. */
    public boolean hasDropAfter(long earlierVersion) {
        return dropVersions.values().stream().anyMatch(dropVersion -> dropVersion > earlierVersion);
    }

    /** Returns whether an earlier table with the same declared name was dropped before {@code table} was added. */
    public boolean isAddedAgain(TableSchema table) {
        return droppedTables.stream()
                .anyMatch(dropped -> dropped.declaredName().equals(table.declaredName())
                        && dropped.addedVersion() < table.addedVersion());
    }

    /** Returns whether this is the given version, or was derived from it. */
    public boolean descendsFrom(Id id) {
        return ancestors.contains(id) || computeId().equals(id);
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

    /** A table keeps its key if another column would become its date column, since sites know only the one. */
    private static TableSchema removeDateKey(TableSchema table) {
        TableSchema undated = table.withDateKey(null);
        return undated.findDateColumn().isEmpty() ? undated : table;
    }
}
