package dev.carpool.coordinator.table;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds duplicate keys in the tables without {@link SavedTable#isKeyTrusted}. No commit adds one, so a clean table is read once. */
public final class StoredKeyCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StoredKeyCheck.class);
    private static final int MAX_CACHED_REVISION_COUNT = 10_000;

    private final TableFileService fileService;
    private final Supplier<ViewState> states;
    private final Map<String, Long> firstCleanVersionsById = new ConcurrentHashMap<>();
    private final AsyncCache<RevisionKey, Optional<String>> violations = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_REVISION_COUNT)
            .executor(Thread::startVirtualThread)
            .buildAsync();

    private record RevisionKey(String tableId, long version) {}

    /** {@code message} has the table's name and a key, so it is for the table's owner only. */
    public record Violation(View table, String message) {}

    /** A namespace without the keys that do not hold. */
    public record CheckedNamespace(Namespace namespace, List<Violation> violations) {}

    public StoredKeyCheck(TableFileService fileService, Supplier<ViewState> states) {
        this.fileService = fileService;
        this.states = states;
    }

    /** Checks the tables of a query that reads snapshotVersion, or the namespace's rows if that is 0. */
    public CheckedNamespace checkNamespace(Namespace namespace, long snapshotVersion) {
        List<Violation> found = new ArrayList<>();
        for (View table : namespace.views().values()) {
            if (needsCheck(table) && !table.isTemporary()) {
                findViolation(findRevision(table, snapshotVersion))
                        .ifPresent(message -> found.add(new Violation(table, message)));
            }
        }
        if (found.isEmpty()) {
            return new CheckedNamespace(namespace, found);
        }
        Map<String, View> views = new HashMap<>(namespace.views());
        found.stream()
                .map(Violation::table)
                .forEach(table ->
                        views.put(table.name(), table.withTable(table.getTable().withoutKey())));
        return new CheckedNamespace(namespace.withViews(namespace.viewVersion(), views), found);
    }

    /** Checks the latest rows of every table, so that the node's log names a violation before any query does. */
    public void checkAllTables() {
        for (View table : states.get().viewsByName().values()) {
            try {
                var _ = needsCheck(table) && findViolation(table).isPresent();
            } catch (CarpoolException e) {
                LOG.debug("Cannot check the key of table {}: {}", table.name(), e.getMessage());
            }
        }
    }

    private static boolean needsCheck(View table) {
        return table.isTable()
                && !table.getTable().isKeyTrusted()
                && !table.getTable().keyIndexes().isEmpty();
    }

    /** Returns the committed rows on which the query's table builds. */
    private View findRevision(View table, long snapshotVersion) {
        long version = snapshotVersion == 0 ? table.getTable().version() : snapshotVersion;
        return states.get()
                .findById(table)
                .flatMap(committed -> committed.getTable().findRevision(version))
                .map(table::withTable)
                .orElse(table.withTable(table.getTable().withUncommittedFiles(table.getFiles())));
    }

    private Optional<String> findViolation(View table) {
        long version = table.getTable().version();
        if (version >= firstCleanVersionsById.getOrDefault(table.id(), Long.MAX_VALUE)
                || table.getFiles().isEmpty()) {
            return Optional.empty();
        }
        if (version == 0) {
            return readKeys(table);
        }
        Optional<String> violation = CarpoolException.joinOrThrow(
                violations.get(new RevisionKey(table.id(), version), _ -> readKeys(table)));
        if (violation.isEmpty()) {
            recordClean(table);
        }
        return violation;
    }

    /** An earlier release may have added a duplicate after a past revision, so only the latest one vouches for its successors. */
    private void recordClean(View table) {
        long version = table.getTable().version();
        if (states.get()
                .findById(table)
                .filter(latest -> latest.getTable().version() == version)
                .isPresent()) {
            firstCleanVersionsById.merge(table.id(), version, Math::min);
        }
    }

    private Optional<String> readKeys(View table) {
        try {
            PrimaryKeyCheck.checkKeys(
                    new StagedFiles(fileService, table.ownerName()), table, table.getFiles(), List.of());
            return Optional.empty();
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.UNIQUE_VIOLATION) {
                throw e;
            }
            LOG.warn("A saved table holds a primary key twice: table={}, owner={}", table.name(), table.ownerName());
            return Optional.of(
                    "table \"%s\" has rows from an earlier release with a %s. Delete them, and insert the right one; until then, GROUP BY cannot rely on the key"
                            .formatted(table.name(), e.getMessage().replace(" violates unique constraint", " in")));
        }
    }
}
