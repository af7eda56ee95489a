package dev.carpool.storage.version;

import static dev.carpool.storage.version.VersionedStore.IMPORT_VERSION;

import dev.carpool.core.ImportSummary;
import dev.carpool.core.SourceCopy;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreState.Incarnation;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a store's history with what was recorded of it elsewhere, and fences it if they differ. It is thread-safe. */
public final class HistoryVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryVerifier.class);

    private final Database database;
    private final StoreTables tables;
    private final CommitQueue queue;
    private final StoreWriter writer;
    private final ImportRecord importRecord;
    private final Runnable incarnationListener;
    private volatile boolean hasSeenImport;
    private volatile boolean hasSeenIncarnation;
    private volatile boolean hasSeenCommits;
    private volatile boolean hasSeenImportedRows;

    HistoryVerifier(
            Database database,
            StoreTables tables,
            CommitQueue queue,
            StoreWriter writer,
            ImportRecord importRecord,
            Runnable incarnationListener) {
        this.database = database;
        this.tables = tables;
        this.queue = queue;
        this.writer = writer;
        this.importRecord = importRecord;
        this.incarnationListener = incarnationListener;
    }

    /** Fences the store if it lacks a commit that another node has seen, in the given incarnation. */
    public void verifyCommit(long seenIncarnation, long seenCommitVersion) {
        writer.observeIncarnation(seenIncarnation);
        if (seenIncarnation > 0) {
            hasSeenIncarnation = true;
        }
        if (seenCommitVersion > IMPORT_VERSION) {
            hasSeenCommits = true;
        }
        Incarnation own = tables.getState().incarnation();
        boolean hasLostCommits = own.hasHadNumber(seenIncarnation)
                ? queue.isLostVersion(seenCommitVersion)
                : seenIncarnation > own.number() || !own.isAuthoritative();
        if (seenCommitVersion > IMPORT_VERSION && hasLostCommits) {
            writer.fence(
                    "The cluster has seen commit_version=%d of incarnation=%d, which this store (incarnation=%d) lacks."
                            .formatted(seenCommitVersion, seenIncarnation, own.number()));
        }
    }

    /**
     * Makes the hubs discard their data of this site if it may omit a commit. That is so if the store was rolled back, and
     * has since committed at or below a version that it had closed. Call it after {@link #verifyCommit} for every node.
     *
     * @param seenCommitVersion the latest commit that the node knew of when it saw {@code seenClosedVersion}
     */
    public void verifyClosedVersion(long seenIncarnation, long seenCommitVersion, long seenClosedVersion) {
        long number = tables.getState().incarnation().number();
        if (seenIncarnation == number) {
            queue.restoreClock(seenClosedVersion);
        }
        if (writer.isFenced()
                || seenIncarnation < number
                || (seenIncarnation == number && !queue.hasCommitBetween(seenCommitVersion, seenClosedVersion))) {
            return;
        }
        writer.runLocked(() -> {
            writer.flush();
            Incarnation own = tables.getState().incarnation();
            saveIncarnation(own.withNumber(Math.max(own.number(), seenIncarnation + 1)));
            writer.publishMark();
        });
        LOGGER.warn(
                "The hubs discard their data of incarnation={}, which does not match this store up to version={}",
                seenIncarnation,
                seenClosedVersion);
        incarnationListener.run();
    }

    /** Fences the store if it has imported other rows than the history that it claims to continue. */
    public void verifyImport(ImportSummary seen) {
        hasSeenImport = true;
        if (hasRows(seen)) {
            hasSeenImportedRows = true;
        }
        Incarnation own = tables.getState().incarnation();
        if (own.isProvisional() || own.hasHadNumber(seen.incarnation())) {
            getImportSummary().findDifference(seen).ifPresent(writer::fence);
        }
    }

    /** Lets the store serve an import that nothing has contradicted. It does nothing if the store is fenced. */
    public void confirmImport() {
        if (isProvisional()) {
            writer.runLocked(() -> {
                if (isProvisional() && !writer.isFenced()) {
                    importRecord.save(database, getImportSummary());
                    saveIncarnation(tables.getState().incarnation().withConfirmation());
                    writer.publishMark();
                }
            });
        }
    }

    /** Returns whether another node has said that this site has served data before. */
    public boolean hasSeenIncarnation() {
        return hasSeenIncarnation;
    }

    /** Returns whether another node has said that this site has had a commit or a recovery. */
    boolean hasSeenCommits() {
        return hasSeenCommits;
    }

    /** Returns whether the import record, or another node, lists a table with imported rows. */
    boolean hasImportedRows() {
        return hasSeenImportedRows
                || importRecord.findSummary().filter(HistoryVerifier::hasRows).isPresent();
    }

    private static boolean hasRows(ImportSummary summary) {
        return summary.tables().values().stream().anyMatch(table -> table.rowCount() > 0);
    }

    public boolean isProvisional() {
        return tables.getState().incarnation().isProvisional();
    }

    /** Returns whether nobody can have read the store's import, or an earlier one. */
    boolean isFirstImport() {
        return isProvisional()
                && !writer.isFenced()
                && !hasSeenImport
                && importRecord.findSummary().isEmpty();
    }

    /** Only the wall clock dates a copy by an earlier process. That copy is omitted if the clock is now behind it. */
    public Optional<SourceCopy> findSourceCopy() {
        Incarnation own = tables.getState().incarnation();
        OptionalLong reloadedAtNanos = writer.getReloadedAtNanos();
        long ageNanos = reloadedAtNanos.isPresent()
                ? System.nanoTime() - reloadedAtNanos.getAsLong()
                : TimeUnit.MICROSECONDS.toNanos(queue.getWallVersion() - own.firstNumber());
        return own.reloadVersion() > IMPORT_VERSION && ageNanos >= 0
                ? Optional.of(new SourceCopy(own.reloadVersion(), ageNanos))
                : Optional.empty();
    }

    public ImportSummary getImportSummary() {
        Incarnation own = tables.getState().incarnation();
        return new ImportSummary(own.number(), own.importedTables());
    }

    /** Summarizes an embedded store's imported tables, and compares them with the record before it replaces that. */
    void updateImportSummary() {
        writer.runLocked(() -> {
            Map<String, ImportSummary.Table> summaries = ImportRecord.summarizeTables(database, tables);
            if (!summaries.equals(getImportSummary().tables())) {
                saveIncarnation(tables.getState().incarnation().withImportedTables(summaries));
            }
            importRecord.findSummary().ifPresent(this::verifyImport);
            if (!writer.isFenced() && !isProvisional()) {
                importRecord.save(database, getImportSummary());
            }
        });
    }

    private void saveIncarnation(Incarnation incarnation) {
        tables.saveState(tables.getState().withChangedIncarnation(incarnation));
    }
}
