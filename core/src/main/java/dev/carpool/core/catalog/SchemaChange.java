package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the next catalog from the tables of a schema file. Tables and columns correspond by their declared names. */
public final class SchemaChange {
    private final CatalogSnapshot current;
    private final long version;
    private final List<String> newDropKeys = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    /**
     * The outcome of a change.
     *
     * @param catalog the current catalog if nothing differs
     * @param steps one line for each difference
     */
    public record Result(CatalogSnapshot catalog, List<String> steps) {}

    private SchemaChange(CatalogSnapshot current) {
        this.current = current;
        this.version = current.version() + 1;
    }

    /** Throws FEATURE_NOT_SUPPORTED with every difference that cannot be applied. */
    public static Result derive(CatalogSnapshot current, List<TableSchema> declaredTables) {
        SchemaNames.checkNewNames(current.tables(), declaredTables);
        return new SchemaChange(current).deriveCatalog(declaredTables);
    }

    /** Gives each table that qualifies a hidden date, and with it a new name. Hubs then drop what they hold of it. */
    public static Result addHiddenDates(CatalogSnapshot current) {
        SchemaChange change = new SchemaChange(current);
        return change.createResult(
                current.tables().stream().map(change::addHiddenDate).toList());
    }

    private TableSchema addHiddenDate(TableSchema table) {
        TableSchema dated = DateKeys.assignTimestamp(table);
        if (dated.equals(table)) {
            return table;
        }
        steps.add("partition table %s by the day of %s".formatted(table.declaredName(), dated.dateKey()));
        return dated.withName(createName(table.declaredName(), current.tableNames()));
    }

    private Result deriveCatalog(List<TableSchema> declaredTables) {
        List<TableSchema> tables = new ArrayList<>();
        for (TableSchema declared : declaredTables) {
            tables.add(current.findDeclaredTable(declared.name())
                    .or(() -> current.findDeclaredTable(declared.declaredName()))
                    .map(old -> alterTable(old, declared))
                    .orElseGet(() -> addTable(declared)));
        }
        current.tables().stream()
                .filter(old -> tables.stream().noneMatch(old::isSameTable))
                .forEach(old -> {
                    steps.add("drop table " + old.declaredName());
                    newDropKeys.add(CatalogSnapshot.getDropKey(old));
                });
        if (!problems.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "The schema change is refused, and nothing was altered:\n" + String.join("\n", problems));
        }
        return createResult(tables);
    }

    private Result createResult(List<TableSchema> tables) {
        if (tables.equals(current.tables())) {
            return new Result(current, List.of());
        }
        Map<String, Long> dropVersions = new HashMap<>(current.dropVersions());
        newDropKeys.forEach(key -> dropVersions.put(key, version));
        return new Result(
                new CatalogSnapshot(
                        version,
                        tables,
                        addDropped(current.droppedTables(), current.tables(), tables, TableSchema::name),
                        current.tableNames(),
                        Stream.concat(current.ancestors().stream(), Stream.of(current.computeId()))
                                .toList(),
                        dropVersions),
                steps.isEmpty() ? List.of("reorder tables or columns") : steps);
    }

    private TableSchema addTable(TableSchema declared) {
        steps.add("add table %s as %s".formatted(declared.name(), describeKind(declared.siteColumn())));
        return new TableSchema(
                createName(declared.name(), current.tableNames()),
                declared.columns(),
                declared.primaryKey(),
                declared.siteColumn(),
                declared.declaredName(),
                List.of(),
                declared.namespace(),
                version,
                declared.dateKey());
    }

    private TableSchema alterTable(TableSchema old, TableSchema declared) {
        List<String> oldKey = getDeclaredKey(old);
        String oldSiteColumn = getDeclaredSiteColumn(old);
        if (!Objects.equals(oldSiteColumn, getDeclaredSiteColumn(declared))) {
            problems.add("table %s is %s, and cannot become %s"
                    .formatted(declared.name(), describeKind(oldSiteColumn), describeKind(declared.siteColumn())));
        } else if (!oldKey.equals(getDeclaredKey(declared))) {
            problems.add("the primary key of table %s cannot change from %s to %s"
                    .formatted(declared.name(), oldKey, declared.primaryKey()));
        }
        if (!Objects.equals(old.namespace(), declared.namespace())) {
            steps.add("read table %s from %s"
                    .formatted(
                            declared.name(),
                            declared.namespace() == null ? "the search path" : "schema " + declared.namespace()));
        }
        List<ColumnSchema> columns = new ArrayList<>();
        declared.columns().forEach(column -> columns.add(deriveColumn(old, column)));
        old.columns().stream()
                .filter(column -> columns.stream().noneMatch(column::isSameColumn))
                .forEach(column -> {
                    steps.add("drop column %s.%s".formatted(declared.name(), column.declaredName()));
                    newDropKeys.add(CatalogSnapshot.getDropKey(old, column));
                });

        Function<String, String> getName =
                declaredName -> columns.get(declared.columns().indexOf(declared.getColumn(declaredName)))
                        .name();
        String dateKey = deriveDateKey(old, declared, columns);
        Function<String, TableSchema> createTable = name -> new TableSchema(
                name,
                columns,
                declared.primaryKey().stream().map(getName).toList(),
                declared.siteColumn() == null ? null : getName.apply(declared.siteColumn()),
                old.declaredName(),
                addDropped(old.droppedColumns(), old.columns(), columns, ColumnSchema::name),
                declared.namespace(),
                old.addedVersion(),
                dateKey);
        TableSchema table = createTable.apply(old.name());
        boolean keepsName = table.primaryKey().equals(old.primaryKey())
                && Objects.equals(table.siteColumn(), old.siteColumn())
                && table.findDateSource()
                        .map(ColumnSchema::name)
                        .equals(old.findDateSource().map(ColumnSchema::name));
        return keepsName ? table : createTable.apply(createName(declared.name(), current.tableNames()));
    }

    private static List<String> getDeclaredKey(TableSchema table) {
        return table.primaryKey().stream()
                .map(name -> table.getColumn(name).declaredName())
                .toList();
    }

    private static @Nullable String getDeclaredSiteColumn(TableSchema table) {
        return table.siteColumn() == null
                ? null
                : table.getColumn(table.siteColumn()).declaredName();
    }

    /** A table keeps its date column while that exists, also if it becomes nullable. Only {@link #addHiddenDates} adds a hidden one. */
    private @Nullable String deriveDateKey(TableSchema old, TableSchema declared, List<ColumnSchema> columns) {
        Optional<ColumnSchema> kept = old.findDateSource()
                .flatMap(date -> columns.stream().filter(date::isSameColumn).findFirst())
                .filter(date -> date.type().isInteger()
                        || date.type().equals(SqlType.DATE)
                        || old.findDateTimestamp().isPresent());
        if (kept.isPresent()) {
            return (old.dateKey() != null || kept.get().isNullable())
                    ? kept.get().name()
                    : null;
        }
        Optional<ColumnSchema> key = columns.stream()
                .filter(column ->
                        column.addedVersion() == 0 && column.declaredName().equals(declared.dateKey()))
                .filter(column -> !column.type().isTimestamp())
                .findFirst();
        key.ifPresent(
                column -> steps.add("make %s.%s the date column".formatted(declared.name(), column.declaredName())));
        return key.map(ColumnSchema::name).orElse(null);
    }

    private ColumnSchema deriveColumn(TableSchema table, ColumnSchema declared) {
        String label = table.declaredName() + "." + declared.name();
        String newName = createName(
                declared.name(),
                Stream.concat(table.columns().stream(), table.droppedColumns().stream())
                        .map(ColumnSchema::name)
                        .toList());
        Optional<ColumnSchema> existing =
                table.findDeclaredColumn(declared.name()).or(() -> table.findDeclaredColumn(declared.declaredName()));
        if (existing.isEmpty()) {
            steps.add("add column %s %s".formatted(label, describeColumn(declared)));
            return new ColumnSchema(
                    newName,
                    declared.type(),
                    declared.isNullable(),
                    declared.declaredName(),
                    declared.defaultValue(),
                    version,
                    declared.defaultValue(),
                    declared.timePrecision(),
                    declared.defaultError());
        }
        ColumnSchema old = existing.get();
        boolean keepsName = old.type().equals(declared.type()) && old.isNullable() == declared.isNullable();
        String change = "column %s from %s to %s".formatted(label, describeColumn(old), describeColumn(declared));
        if (!Widenings.isWidening(old.type(), declared.type()) || (old.isNullable() && !declared.isNullable())) {
            problems.add("cannot change %s, which is not a widening".formatted(change));
        } else if (!keepsName) {
            steps.add("widen " + change);
        }
        if (!Objects.equals(old.defaultValue(), declared.defaultValue())
                || !Objects.equals(old.defaultError(), declared.defaultError())) {
            steps.add("change the default of column " + label);
        }
        if (!Objects.equals(old.timePrecision(), declared.timePrecision())) {
            steps.add("change the precision of new values of column " + label);
        }
        return new ColumnSchema(
                keepsName ? old.name() : newName,
                declared.type(),
                declared.isNullable(),
                old.declaredName(),
                declared.defaultValue(),
                old.addedVersion(),
                old.initialValue(),
                declared.timePrecision(),
                declared.defaultError());
    }

    /** DuckDB's names ignore case. The version makes a suffix unique, since each name changes once in a version. */
    private String createName(String declaredName, List<String> usedNames) {
        return usedNames.stream().anyMatch(declaredName::equalsIgnoreCase)
                ? createName(declaredName + "#" + version, usedNames)
                : declaredName;
    }

    private static <T> List<T> addDropped(List<T> dropped, List<T> before, List<T> after, Function<T, String> getName) {
        List<String> names = after.stream().map(getName).toList();
        return Stream.concat(dropped.stream(), before.stream().filter(item -> !names.contains(getName.apply(item))))
                .toList();
    }

    private static String describeKind(@Nullable String siteColumn) {
        return siteColumn == null ? "a reference table" : "a site table with the site column " + siteColumn;
    }

    private static String describeColumn(ColumnSchema column) {
        return Widenings.describeType(column.type()) + (column.isNullable() ? "" : " NOT NULL");
    }
}
