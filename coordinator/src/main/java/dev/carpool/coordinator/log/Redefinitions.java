package dev.carpool.coordinator.log;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.View;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * For each name whose relation or column was dropped or replaced, the first snapshot version after that. An answer at an earlier
 * version may have read something else under the name.
 *
 * @param minVersion applies to every name. It covers the entries that were forgotten, and what a restore has lost.
 * @param versionsByName by {@link View#name}, by declared table name, or by {@link #toColumnName}
 */
public record Redefinitions(long minVersion, Map<String, Long> versionsByName) {
    static final Redefinitions INITIAL = new Redefinitions(0, Map.of());

    static final int MAX_NAME_COUNT = 20_000;

    public static String toColumnName(TableSchema table, ColumnSchema column) {
        return table.declaredName() + "." + column.declaredName();
    }

    public long getVersion(String name) {
        return versionsByName.getOrDefault(name, 0L);
    }

    /** Returns whether a name was dropped or replaced above a snapshot version, even if it has its old definition again. */
    public boolean isRedefinedAfter(String name, long version) {
        return getVersion(name) > version;
    }

    /** Returns the latest replacement among the names of the saved {@code relations}, or 0. */
    public long findLatestVersion(Collection<View> relations) {
        return relations.stream()
                .filter(view -> !view.isTemporary())
                .mapToLong(view -> getVersion(view.name()))
                .max()
                .orElse(0);
    }

    Redefinitions raiseMinVersion(long version) {
        Map<String, Long> remaining = new TreeMap<>(versionsByName);
        remaining.values().removeIf(nameVersion -> nameVersion <= version);
        return new Redefinitions(Math.max(minVersion, version), remaining);
    }

    /** A table is identified by its id, and a view by its definition, so a view that is created again unchanged does not count. */
    Redefinitions addViewChanges(ViewState previous, ViewState next, long version) {
        return addNames(
                previous.viewsByName().values().stream()
                        .filter(view -> isReplaced(view, next))
                        .map(View::name),
                version);
    }

    /** Moves the replacement of each relation that an answer has read above that answer. It happened while the query ran. */
    Redefinitions addAnswer(Namespace namespace, ViewState current, long answerVersion) {
        List<String> names = namespace.views().values().stream()
                .filter(view -> getVersion(view.name()) != 0
                        && getVersion(view.name()) <= answerVersion
                        && isReplaced(view, current))
                .map(View::name)
                .toList();
        return names.isEmpty() ? this : addNames(names.stream(), answerVersion + 1);
    }

    /** The catalog never reuses a stored name, so a table or column whose stored name remains is unchanged. */
    Redefinitions addCatalogChanges(CatalogSnapshot previous, CatalogSnapshot next, long version) {
        return addNames(
                previous.tables().stream()
                        .flatMap(table -> !next.isCurrent(table.name())
                                ? Stream.of(table.declaredName())
                                : table.columns().stream()
                                        .filter(column -> !next.isCurrent(table.name(), column.name()))
                                        .map(column -> toColumnName(table, column))),
                version);
    }

    private Redefinitions addNames(Stream<String> names, long version) {
        Map<String, Long> versions = new TreeMap<>(versionsByName);
        names.forEach(name -> versions.put(name, version));
        Redefinitions added = new Redefinitions(minVersion, versions);
        return versions.size() <= MAX_NAME_COUNT
                ? added
                : added.raiseMinVersion(
                        versions.values().stream().sorted().toList().get(versions.size() - MAX_NAME_COUNT));
    }

    private static boolean isReplaced(View view, ViewState state) {
        View current = state.viewsByName().get(view.name());
        return current == null || !getIdentity(current).equals(getIdentity(view));
    }

    private static List<?> getIdentity(View view) {
        return view.isTable()
                ? List.of(view.id(), view.getColumnNames())
                : List.of(
                        view.sql(),
                        view.columns(),
                        Objects.toString(view.timeZone()),
                        view.inputs().keySet(),
                        // These literals stand for the time of the view's creation.
                        view.sql().matches("(?is).*'\\s*(now|today|tomorrow|yesterday).*") ? view.creationMicros() : 0);
    }
}
