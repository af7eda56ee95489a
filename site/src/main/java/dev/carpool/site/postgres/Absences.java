package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.ColumnStates.Status;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SourceSettings;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables and columns that the site's database lacks. Queries that need one fail unless it is <i>allowed</i>: declared
 * in absent_tables, or one of the {@link AwaitedAdditions} before its deadline. It is thread-safe.
 */
final class Absences {
    private final StoreOptions options;
    private final VersionedStore store;
    private final AwaitedAdditions additions;
    private final Duration rolloutTimeout;
    private Set<String> declaredNames;
    /** The deadlines that had not passed at the last update. */
    private Map<String, Instant> deadlinesByName = Map.of();

    private Set<String> missingNames = Set.of();
    private Set<String> presentNames = Set.of();
    private Map<String, String> namesakes = Map.of();

    Absences(StoreOptions options, VersionedStore store, Settings settings) {
        this.options = options;
        this.store = store;
        this.additions = new AwaitedAdditions(
                options.withCatalog(store.getCatalog()), store.getApplier().getSourcePosition());
        this.rolloutTimeout = settings.get(SourceSettings.SCHEMA_ROLLOUT_TIMEOUT);
        this.declaredNames = AbsentTables.getNames(settings, options.siteId());
    }

    synchronized boolean isDeclared(String name) {
        return declaredNames.contains(name);
    }

    synchronized boolean isAllowed(String name) {
        return isDeclared(name) || deadlinesByName.containsKey(name);
    }

    /** Records what the database has at the start of a session. */
    synchronized void updateNames(SourceCatalog catalog) {
        Set<String> missing = new TreeSet<>();
        Set<String> present = new HashSet<>();
        for (TableSchema table : catalog.schemas()) {
            (catalog.hasTable(table) || catalog.isUnlogged(table) ? present : missing).add(table.declaredName());
        }
        for (SourceTable table : catalog.tables()) {
            List<ColumnSchema> missingColumns = table.getMissingColumns();
            for (ColumnSchema column : table.schema().columns()) {
                (missingColumns.contains(column) ? missing : present).add(AbsentTables.getName(table.schema(), column));
            }
        }
        // A name with a namesake has arrived, but the site cannot tell whether its values are those that the schema
        // means.
        updateDeadlines(Stream.concat(present.stream(), catalog.namesakes().keySet().stream())
                .collect(Collectors.toSet()));
        namesakes = catalog.namesakes();
        missingNames = missing;
        presentNames = present;
    }

    /** Returns whether a deadline has passed since the last update. */
    synchronized boolean hasPassedDeadline() {
        return !deadlinesByName.values().stream().allMatch(options.clock().instant()::isBefore);
    }

    /**
     * Makes the store refuse what it serves as absent but may not, whereupon the hubs discard their copies. It needs no
     * connection to the database, and must not run during a session.
     */
    synchronized void revokeDisallowedAbsences() {
        if (store.getHealth().findUnavailableReason().isPresent()) {
            return;
        }
        updateDeadlines(Set.of());
        String positionJson = store.getApplier().getSourcePosition().orElseThrow();
        for (TableSchema table : options.withCatalog(store.getCatalog()).getTables()) {
            if (!SourcePosition.hasTable(positionJson, table)) {
                revokeUnlessAllowed(store.getColumnStates().getState(table.name(), ColumnStates.ROWS));
            }
        }
        store.getColumnStates().getStates(Status.DEFAULTED).forEach(this::revokeUnlessAllowed);
    }

    /** Replaces the declaration between two sessions. Queries that need a declared name wait for the next session. */
    synchronized void setDeclaredNames(Set<String> names) {
        declaredNames = names;
        revokeDisallowedAbsences();
        for (ColumnStates.State state : store.getColumnStates().getStates(Status.MISSING)) {
            if (names.contains(state.describe(store.getCatalog()))
                    && store.getHealth().findUnavailableReason().isEmpty()) {
                store.createColumnFiller().setStatus(state.table(), state.column(), Status.PENDING);
            }
        }
    }

    /** Returns the names whose queries fail for lack of a declaration. */
    synchronized List<String> getUndeclaredNames() {
        return missingNames.stream().filter(name -> !isAllowed(name)).toList();
    }

    synchronized List<String> getWarnings() {
        String key = AbsentTables.getKey(options.siteId());
        List<String> warnings = new ArrayList<>();
        if (!getUndeclaredNames().isEmpty()) {
            warnings.add(("PostgreSQL lacks %s, so queries that need it fail: correct the name or the search path,"
                            + " or declare it in %s with carpool cluster declare-absent")
                    .formatted(String.join(", ", getUndeclaredNames()), key));
        }
        getUndeclaredNames().stream()
                .filter(namesakes::containsKey)
                .forEach(name -> warnings.add("PostgreSQL has %s, but the schema's name %s does not refer to it"
                        .formatted(namesakes.get(name), name)));
        deadlinesByName.forEach((name, deadline) -> {
            if (missingNames.contains(name) && !declaredNames.contains(name)) {
                warnings.add("PostgreSQL does not have the added %s yet: create it by %s, or declare it in %s"
                        .formatted(name, deadline, key));
            }
        });
        declaredNames.stream()
                .filter(presentNames::contains)
                .forEach(name -> warnings.add(
                        "PostgreSQL has %s, and the site follows it: remove it from %s, which would hide its loss"
                                .formatted(name, key)));
        return warnings;
    }

    private void revokeUnlessAllowed(ColumnStates.State state) {
        if (state.firstVersion() != ColumnStates.NO_VERSION && !isAllowed(state.describe(store.getCatalog()))) {
            store.createColumnFiller().setStatus(state.table(), state.column(), Status.MISSING);
        }
    }

    private void updateDeadlines(Set<String> arrivedNames) {
        additions.recordAdditions(options.withCatalog(store.getCatalog()));
        additions.removeNames(arrivedNames);
        Map<String, Instant> deadlines = new TreeMap<>();
        additions
                .getStartMillisByName()
                .forEach((name, millis) ->
                        deadlines.put(name, Instant.ofEpochMilli(millis).plus(rolloutTimeout)));
        deadlines.values().removeIf(deadline -> !options.clock().instant().isBefore(deadline));
        deadlinesByName = deadlines;
    }
}
