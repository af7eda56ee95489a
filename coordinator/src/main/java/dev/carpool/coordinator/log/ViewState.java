package dev.carpool.coordinator.log;

import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The views, saved tables and schemas in the query log. The views' inputs form no cycle, and each input that is a
 * {@link View} exists.
 *
 * @param version counts every change
 * @param definitionVersion the version of the last change of anything but rows
 * @param recentNonces those of the last changes, newest first
 * @param recentCommitVersions the first snapshot version with each of the last changes, newest first; 0 for a change of owners
 */
public record ViewState(
        long version,
        Map<String, View> viewsByName,
        Map<String, Schema> schemasByName,
        long definitionVersion,
        List<Long> recentNonces,
        List<Long> recentCommitVersions) {
    static final ViewState INITIAL = new ViewState(1, Map.of(), Map.of(), 1, List.of(), List.of());
    private static final int MAX_NONCE_COUNT = 1024;

    /** Bounds the memory that the past revisions of all tables take, to about 10 MB. */
    static final int MAX_REVISION_COUNT = 100_000;

    /** Entries before version 5 of the log kept this many past revisions of a table, which decided some of their outcomes. */
    private static final int UNDATED_HISTORY_SIZE = 64;

    public ViewState {
        // Snapshots before version 4 of the query log lack these components.
        schemasByName = Objects.requireNonNullElse(schemasByName, Map.of());
        definitionVersion = definitionVersion == 0 ? version : definitionVersion;
        recentNonces = Objects.requireNonNullElse(recentNonces, List.of());
        recentCommitVersions = Objects.requireNonNullElse(recentCommitVersions, List.of());
    }

    /** Returns whether the names in a submission mean what they did when it was compiled. */
    boolean permits(Submission submission, Predicate<String> isSourceTableName) {
        long usedVersion = submission.context().namespace().viewVersion();
        if (usedVersion != 0) {
            return usedVersion == definitionVersion;
        }
        // The query reads no saved relation, but one may since have hidden a site or reference table.
        long resolvedVersion = submission.relationVersions().definitionVersion();
        return resolvedVersion == 0
                || resolvedVersion == definitionVersion
                || viewsByName.values().stream().map(View::getLocalName).noneMatch(isSourceTableName);
    }

    /** Returns whether the name of a relation is now free, or has another definition. */
    public boolean lacksDefinition(View view) {
        View current = viewsByName.get(view.name());
        return current == null || !current.hasSameDefinition(view);
    }

    /** Returns the last snapshot version that an earlier state is known to be right for; nothing if no commit has followed it. */
    public OptionalLong findMaxVersion(long stateVersion) {
        if (version - stateVersion > recentCommitVersions.size()) {
            return OptionalLong.of(SavedTable.BEFORE_CREATION_VERSION);
        }
        return recentCommitVersions.stream()
                .limit(version - stateVersion)
                .filter(commitVersion -> commitVersion != 0)
                .mapToLong(commitVersion -> commitVersion - 1)
                .min();
    }

    /** Returns the first snapshot version that has the rows of every table. */
    public long getTableVersion() {
        return new Namespace(Privileges.ALL, version, viewsByName, Map.of()).getTableVersion();
    }

    /** Returns whether a command that the log has applied took effect, unless too many changes have followed. */
    public Optional<Boolean> findOutcome(Command.ChangeViews change) {
        long index = version - change.expectedVersion() - 1;
        return index < 0 || index >= recentNonces.size()
                ? Optional.empty()
                : Optional.of(recentNonces.get((int) index) == change.nonce());
    }

    /**
     * Returns a namespace with its committed tables as they are at a snapshot version; nothing if that revision of one
     * is no longer known. A dropped table keeps the rows that the namespace has.
     */
    Optional<Namespace> findRevisions(Namespace namespace, long snapshotVersion) {
        if (namespace.getTableVersion() == 0) {
            return Optional.of(namespace);
        }
        Map<String, View> views = new HashMap<>(namespace.views());
        for (View view : namespace.views().values()) {
            View current = view.isTable() && view.getTable().version() != 0
                    ? findById(view).orElse(null)
                    : null;
            if (current != null) {
                Optional<SavedTable> revision = current.getTable().findRevision(snapshotVersion);
                if (revision.isEmpty()) {
                    return Optional.empty();
                }
                views.put(view.name(), view.withTable(revision.get()));
            }
        }
        return Optional.of(namespace.withViews(namespace.viewVersion(), views));
    }

    /** Returns whether a namespace has a committed table that was changed or dropped since. */
    public boolean hasReplacedRows(Namespace namespace) {
        return namespace.views().values().stream()
                .anyMatch(view -> view.isTable()
                        && view.getTable().version() != 0
                        && findById(view)
                                .filter(current -> current.getTable().version()
                                        == view.getTable().version())
                                .isEmpty());
    }

    /** Returns the replaced files that snapshots from minVersion on have: for each owner the newest, up to its maxBytes. */
    public Set<TableFile> selectPastFiles(long minVersion, ToLongFunction<String> getMaxBytes) {
        record ReplacedFiles(String ownerName, long endVersion, List<TableFile> files) {}
        List<ReplacedFiles> revisions = new ArrayList<>();
        Set<TableFile> seenFiles = new HashSet<>();
        for (View view : viewsByName.values()) {
            if (view.isTable()) {
                seenFiles.addAll(view.getFiles());
                long endVersion = view.getTable().version();
                for (SavedTable.Revision revision : view.getTable().history()) {
                    if (endVersion > minVersion) {
                        revisions.add(new ReplacedFiles(view.ownerName(), endVersion, revision.files()));
                    }
                    endVersion = revision.version();
                }
            }
        }
        revisions.sort(Comparator.comparingLong(ReplacedFiles::endVersion).reversed());
        Set<TableFile> selected = new HashSet<>();
        Map<String, Long> bytesByOwner = new HashMap<>();
        for (ReplacedFiles revision : revisions) {
            List<TableFile> files =
                    revision.files().stream().filter(seenFiles::add).toList();
            if (bytesByOwner.merge(revision.ownerName(), TableFile.countBytes(files), Long::sum)
                    <= getMaxBytes.applyAsLong(revision.ownerName())) {
                selected.addAll(files);
            }
        }
        return selected;
    }

    /** Gives newOwnerName each object whose owner is not in remainingNames, so that no later user of that name owns it, or whose ownership is revoked. */
    ViewState reassignViews(Set<String> remainingNames, Predicate<String> isRevokedId, String newOwnerName) {
        Map<String, View> views = new TreeMap<>(viewsByName);
        views.replaceAll((_, view) -> remainingNames.contains(view.ownerName()) && !isRevokedId.test(view.id())
                ? view
                : view.withOwnerName(newOwnerName));
        Map<String, Schema> schemas = new TreeMap<>(schemasByName);
        schemas.replaceAll((_, schema) -> remainingNames.contains(schema.ownerName()) && !isRevokedId.test(schema.id())
                ? schema
                : schema.withOwnerName(newOwnerName));
        return views.equals(viewsByName) && schemas.equals(schemasByName)
                ? this
                : createNext(views, schemas, true, 0, 0);
    }

    /** Changed rows belong to the snapshots from commitVersion on. */
    ViewState apply(Command.ChangeViews change, long commitVersion) {
        if (change.expectedVersion() != version) {
            return this;
        }
        Map<String, View> views = new TreeMap<>(viewsByName);
        change.droppedNames().forEach(views::remove);
        boolean changesOnlyRows = change.droppedNames().isEmpty()
                && change.schemas() == null
                && !change.storedViews().isEmpty();
        for (View view : change.storedViews()) {
            View previous = view.isTable() ? findById(view).orElse(null) : null;
            changesOnlyRows &=
                    previous != null && previous.withTable(view.getTable()).equals(view);
            views.put(
                    view.name(),
                    view.isTable()
                            ? view.withTable(
                                    view.getTable().commitAt(commitVersion, previous == null ? null : previous.table()))
                            : view);
        }
        return createNext(
                views,
                Objects.requireNonNullElse(change.schemas(), schemasByName),
                !changesOnlyRows,
                change.nonce(),
                commitVersion);
    }

    /** Past the limit, the table with the most revisions loses the oldest tenth, so that its writer takes none from other tables. */
    ViewState limitHistories(boolean isEntryDated) {
        List<View> tables = viewsByName.values().stream().filter(View::isTable).toList();
        IntSummaryStatistics sizes = tables.stream()
                .mapToInt(table -> table.getTable().history().size())
                .summaryStatistics();
        if (isEntryDated ? sizes.getSum() <= MAX_REVISION_COUNT : sizes.getMax() <= UNDATED_HISTORY_SIZE) {
            return this;
        }
        int maxSize = isEntryDated ? sizes.getMax() * 9 / 10 : UNDATED_HISTORY_SIZE;
        Map<String, View> views = new TreeMap<>(viewsByName);
        tables.forEach(table ->
                views.put(table.name(), table.withTable(table.getTable().limitHistory(maxSize))));
        return new ViewState(version, views, schemasByName, definitionVersion, recentNonces, recentCommitVersions);
    }

    /** Returns a relation under its present name. */
    public Optional<View> findById(View view) {
        return Stream.concat(Stream.ofNullable(viewsByName.get(view.name())), viewsByName.values().stream())
                .filter(other -> other.id().equals(view.id()))
                .findFirst();
    }

    private ViewState createNext(
            Map<String, View> views,
            Map<String, Schema> schemas,
            boolean changesDefinitions,
            long nonce,
            long commitVersion) {
        return new ViewState(
                version + 1,
                views,
                schemas,
                changesDefinitions ? version + 1 : definitionVersion,
                addRecent(nonce, recentNonces),
                addRecent(commitVersion, recentCommitVersions));
    }

    private static List<Long> addRecent(long value, List<Long> values) {
        return Stream.concat(Stream.of(value), values.stream())
                .limit(MAX_NONCE_COUNT)
                .toList();
    }
}
