package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.Json;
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
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * For each name whose relation or column was dropped or replaced, the first snapshot version after that. An answer at an earlier
 * version may have read something else under the name.
 *
 * @param minVersion applies to every name. It covers the entries that were forgotten, and what a restore has lost.
 * @param versionsByName by {@link View#name}, by declared table name, or by {@link #toColumnName}
 * @param droppedViewsByName the names whose last change dropped a view, and that have had no other definition since
 */
public record Redefinitions(
        long minVersion,
        Map<String, Long> versionsByName,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, DroppedView> droppedViewsByName) {
    static final Redefinitions INITIAL = new Redefinitions(0, Map.of());

    static final int MAX_NAME_COUNT = 20_000;

    /** The digest of a view's definition, and the {@link #getDefinitionVersion} that its name had. */
    public record DroppedView(UUID digest, long definitionVersion) {}

    public Redefinitions {
        droppedViewsByName = Objects.requireNonNullElse(droppedViewsByName, Map.of());
    }

    Redefinitions(long minVersion, Map<String, Long> versionsByName) {
        this(minVersion, versionsByName, Map.of());
    }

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

    /** Like {@link #getVersion}, but ignores the drop of a view that has only been created again unchanged. */
    public long getDefinitionVersion(String name) {
        DroppedView dropped = droppedViewsByName.get(name);
        return dropped == null ? getVersion(name) : dropped.definitionVersion();
    }

    /** Returns the latest {@link #getDefinitionVersion} among the names of the saved {@code relations}, or 0. */
    public long findLatestVersion(Collection<View> relations) {
        return relations.stream()
                .filter(view -> !view.isTemporary())
                .mapToLong(view -> getDefinitionVersion(view.name()))
                .max()
                .orElse(0);
    }

    Redefinitions raiseMinVersion(long version) {
        Map<String, Long> remaining = new TreeMap<>(versionsByName);
        remaining.values().removeIf(nameVersion -> nameVersion <= version);
        Map<String, DroppedView> dropped = new TreeMap<>(droppedViewsByName);
        dropped.keySet().retainAll(remaining.keySet());
        return new Redefinitions(Math.max(minVersion, version), remaining, dropped);
    }

    /** A table is identified by its id, and a view by its definition, so a view that is created again unchanged does not count. */
    Redefinitions addViewChanges(ViewState previous, ViewState next, long version) {
        List<View> replaced = previous.viewsByName().values().stream()
                .filter(view -> isReplaced(view, next))
                .toList();
        Redefinitions added = addNames(replaced.stream().map(View::name), version);
        Map<String, DroppedView> dropped = new TreeMap<>(added.droppedViewsByName);
        for (View view : replaced) {
            if (!view.isTable() && !next.viewsByName().containsKey(view.name()) && added.getVersion(view.name()) != 0) {
                dropped.put(view.name(), new DroppedView(computeDigest(view), getDefinitionVersion(view.name())));
            }
        }
        dropped.entrySet().removeIf(entry -> {
            View created = previous.viewsByName().containsKey(entry.getKey())
                    ? null
                    : next.viewsByName().get(entry.getKey());
            return created != null
                    && !computeDigest(created).equals(entry.getValue().digest());
        });
        return new Redefinitions(added.minVersion, added.versionsByName, dropped);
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
        Map<String, DroppedView> dropped = new TreeMap<>(droppedViewsByName);
        names.forEach(name -> {
            versions.put(name, version);
            dropped.remove(name);
        });
        Redefinitions added = new Redefinitions(minVersion, versions, dropped);
        return versions.size() <= MAX_NAME_COUNT
                ? added
                : added.raiseMinVersion(
                        versions.values().stream().sorted().toList().get(versions.size() - MAX_NAME_COUNT));
    }

    private static boolean isReplaced(View view, ViewState state) {
        View current = state.viewsByName().get(view.name());
        return current == null || !getIdentity(current).equals(getIdentity(view));
    }

    private static UUID computeDigest(View view) {
        return Json.computeDigest(getIdentity(view));
    }

    /** The same text means another query once its relations have swapped names, or it uses other columns of them. */
    private static Map<String, List<?>> describeInputs(View view) {
        Map<String, List<?>> descriptions = new TreeMap<>();
        view.inputs()
                .forEach((name, input) -> descriptions.put(
                        name, List.of(new TreeSet<>(input.writtenNames()), new TreeSet<>(input.usedColumnNames()))));
        return descriptions;
    }

    private static List<?> getIdentity(View view) {
        return view.isTable()
                ? List.of(view.id(), view.getColumnNames())
                : List.of(
                        view.sql(),
                        view.columns(),
                        Objects.toString(view.timeZone()),
                        describeInputs(view),
                        // These literals stand for the time of the view's creation.
                        view.sql().matches("(?is).*'\\s*(now|today|tomorrow|yesterday).*") ? view.creationMicros() : 0);
    }
}
