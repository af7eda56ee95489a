package dev.carpool.storage.version;

import static dev.carpool.storage.version.VersionedStore.IMPORT_VERSION;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.version.StoreState.Incarnation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a store's history with what was recorded of it elsewhere, and fences it if they differ. It is thread-safe. */
public final class HistoryVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryVerifier.class);

    private final StoreTables tables;
    private final CommitQueue queue;
    private final StoreWriter writer;
    private final Runnable incarnationListener;
    private volatile boolean hasSeenIncarnation;
    private final AtomicLong seenCatalogVersion = new AtomicLong();
    private volatile @Nullable String lateCommitWarning;

    HistoryVerifier(StoreTables tables, CommitQueue queue, StoreWriter writer, Runnable incarnationListener) {
        this.tables = tables;
        this.queue = queue;
        this.writer = writer;
        this.incarnationListener = incarnationListener;
    }

    /** Fences the store if it lacks a commit that another node has seen, in the given incarnation. */
    public void verifyCommit(long seenIncarnation, long seenCommitVersion) {
        writer.observeIncarnation(seenIncarnation);
        if (seenIncarnation > 0) {
            hasSeenIncarnation = true;
        }
        Incarnation own = tables.getState().incarnation();
        boolean hasLostCommits = own.hasHadNumber(seenIncarnation)
                ? queue.isLostVersion(seenCommitVersion)
                : seenIncarnation > own.number() || !own.isAuthoritative();
        if (seenCommitVersion > IMPORT_VERSION && hasLostCommits) {
            queue.advanceClock(seenCommitVersion);
            writer.fence(
                    "The cluster has seen commit_version=%d of incarnation=%d, which this store (incarnation=%d) lacks."
                            .formatted(seenCommitVersion, seenIncarnation, own.number()));
        }
        verifyFirstImport(seenIncarnation);
    }

    /** Fences an import that nobody has asked for if the site has had another incarnation, whose rows may have differed. */
    void verifyFirstImport(long seenIncarnation) {
        Incarnation own = tables.getState().incarnation();
        if (own.isProvisional() && seenIncarnation > 0 && !own.hasHadNumber(seenIncarnation)) {
            writer.fence(
                    "Its data directory is new, but it has served incarnation=%d before.".formatted(seenIncarnation));
        }
    }

    /** Records a catalog version that another node has seen this site apply. */
    public void observeCatalogVersion(long version) {
        seenCatalogVersion.accumulateAndGet(version, Math::max);
    }

    /** Fences an embedded store if its next migration adds one of {@code nextTables} that the site has served before. */
    void verifyAddedTables(List<TableSchema> nextTables) {
        for (TableSchema table : nextTables) {
            if (table.addedVersion() > Math.max(0, tables.getCatalog().version())
                    && table.addedVersion() <= seenCatalogVersion.get()) {
                writer.fence("Its data directory lacks table %s, which it has served before."
                        .formatted(table.declaredName()));
            }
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
        // The commit may also be the start of an incarnation that an operator accepted offline.
        boolean hasLateCommit =
                seenIncarnation <= number && queue.hasCommitBetween(seenCommitVersion, seenClosedVersion);
        if (seenIncarnation == number) {
            queue.restoreClock(seenClosedVersion);
        }
        if (hasLateCommit) {
            lateCommitWarning =
                    "The site was rolled back. Earlier answers at versions %d to %d may lack a commit that it has made since"
                            .formatted(seenCommitVersion + 1, seenClosedVersion);
        }
        if (writer.isFenced() || seenIncarnation < number || (seenIncarnation == number && !hasLateCommit)) {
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

    /** Describes the closed versions in which {@link #verifyClosedVersion} has found a later commit. */
    public Optional<String> findLateCommitWarning() {
        return Optional.ofNullable(lateCommitWarning);
    }

    /** Returns why this history may lack a commit that the site has acknowledged to a writer. */
    public Optional<String> findLossReason(long commitVersion) {
        if (commitVersion < tables.getState().incarnation().reloadVersion()) {
            return Optional.of("precedes a recovery whose import may or may not contain it and the later transactions");
        }
        return queue.isLostVersion(commitVersion) ? Optional.of("is not in this site's history") : Optional.empty();
    }

    /** Lets the store serve an import that nothing has contradicted. It does nothing if the store is fenced. */
    public void confirmImport() {
        if (isProvisional()) {
            writer.runLocked(() -> {
                if (isProvisional() && !writer.isFenced()) {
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

    public boolean isProvisional() {
        return tables.getState().incarnation().isProvisional();
    }

    /** Returns whether nobody can have read the store's import, or an earlier one. */
    boolean isFirstImport() {
        return isProvisional() && !writer.isFenced() && !hasSeenIncarnation;
    }

    /** Gives an id to an earlier release's copy if no hub has read it, as the hubs' {@code seenCommitVersion} tells. */
    public void identifyUnreadCopy(long seenCommitVersion) {
        if (isUnreadCopyWithoutId(seenCommitVersion)) {
            writer.runLocked(() -> {
                if (isUnreadCopyWithoutId(seenCommitVersion)) {
                    saveIncarnation(tables.getState().incarnation().withNewCopyId());
                }
            });
        }
    }

    private boolean isUnreadCopyWithoutId(long seenCommitVersion) {
        Incarnation own = tables.getState().incarnation();
        return own.copyId() == 0 && own.reloadVersion() > seenCommitVersion;
    }

    /** Returns the id of the latest copy of a source or recovery that replaced the rows, or 0. */
    public long getCopyId() {
        return tables.getState().incarnation().copyId();
    }

    private void saveIncarnation(Incarnation incarnation) {
        tables.saveState(tables.getState().withChangedIncarnation(incarnation));
    }
}
