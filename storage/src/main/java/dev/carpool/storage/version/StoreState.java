package dev.carpool.storage.version;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.catalog.ColumnStates;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The store's metadata. It is written in the same DuckDB transaction as the rows that it describes.
 *
 * @param closedBound no later commit gets a version at or below it
 * @param oldestVersion the oldest version whose history is complete
 * @param fenceReason why the store must not serve; null if it may
 */
record StoreState(
        int formatVersion,
        Identity identity,
        Incarnation incarnation,
        Progress progress,
        long closedBound,
        long oldestVersion,
        @Nullable String fenceReason,
        ColumnStates columnStates,
        MergeIntervals merges) {
    /**
     * Format 2 added the stored catalog, the column states and the digests of transactions. Format 3 added the digests of
     * requests, the columns of {@link ZeroSigns}, and the components of {@link Incarnation} after its second. Format 4
     * records that {@link EmptyRowGroupRepair} is not needed. Format 5 added the merges, format 6 the
     * barrier's version, and format 7 the status UNKNOWN_ZONE and {@link LargeValues}.
     */
    static final int FORMAT_VERSION = 7;

    StoreState {
        merges = Objects.requireNonNullElse(merges, MergeIntervals.EMPTY);
    }

    /** The configuration that must not change while the store exists. */
    record Identity(int siteId, boolean isReplica) {}

    /**
     * One history of the site.
     *
     * @param number grows with each new history; 0 until the tables are loaded
     * @param isAuthoritative whether an operator or the external source confirmed that it replaces earlier histories
     * @param isProvisional whether the site has imported it by itself, and no hub has confirmed it yet
     * @param firstNumber its number before any {@link #withNumber}
     * @param reloadVersion the version at which a recovery last replaced the rows; or 0
     * @param copyId a random id of that replacement; 0 without one, or if an earlier release made and served it
     * @param barrierVersion see {@link CopyBarrier}; 0 while it is unknown
     */
    @JsonIgnoreProperties("imported_tables") // Formats 3 and 4 have it.
    record Incarnation(
            long number,
            boolean isAuthoritative,
            boolean isProvisional,
            long firstNumber,
            long reloadVersion,
            long copyId,
            long barrierVersion) {
        Incarnation {
            firstNumber = firstNumber == 0 ? number : firstNumber;
        }

        Incarnation(
                long number,
                boolean isAuthoritative,
                boolean isProvisional,
                long reloadVersion,
                long copyId,
                long barrierVersion) {
            this(number, isAuthoritative, isProvisional, number, reloadVersion, copyId, barrierVersion);
        }

        /** Returns whether another node may know this history under {@code seenNumber}. */
        boolean hasHadNumber(long seenNumber) {
            return seenNumber >= firstNumber && seenNumber <= number;
        }

        /** Keeps the history, but makes the hubs discard what they hold of it. */
        Incarnation withNumber(long newNumber) {
            return new Incarnation(
                    newNumber, isAuthoritative, isProvisional, firstNumber, reloadVersion, copyId, barrierVersion);
        }

        static long createCopyId() {
            return new SecureRandom().nextLong(1, Long.MAX_VALUE);
        }

        Incarnation withNewCopyId() {
            return new Incarnation(
                    number, isAuthoritative, isProvisional, firstNumber, reloadVersion, createCopyId(), 0);
        }

        Incarnation withBarrierVersion(long version) {
            return new Incarnation(number, isAuthoritative, isProvisional, firstNumber, reloadVersion, copyId, version);
        }

        Incarnation withConfirmation() {
            return new Incarnation(number, isAuthoritative, false, firstNumber, reloadVersion, copyId, barrierVersion);
        }
    }

    /**
     * What has been applied to the tables.
     *
     * @param sourcePosition the external source's position after the last applied transaction
     */
    record Progress(
            long commitVersion,
            Map<String, Long> lastChangeVersions,
            @Nullable String sourcePosition) {}

    static StoreState createUnloaded(Identity identity) {
        Progress progress = new Progress(VersionedStore.IMPORT_VERSION, Map.of(), null);
        return new StoreState(
                FORMAT_VERSION,
                identity,
                new Incarnation(0, false, false, 0, 0, 0),
                progress,
                0,
                VersionedStore.IMPORT_VERSION,
                null,
                ColumnStates.EMPTY,
                MergeIntervals.EMPTY);
    }

    boolean isLoaded() {
        return incarnation.number() != 0;
    }

    long getLastChangeVersion(String table) {
        return progress.lastChangeVersions().getOrDefault(table, VersionedStore.IMPORT_VERSION);
    }

    boolean hasCommits(String table) {
        return getLastChangeVersion(table) > VersionedStore.IMPORT_VERSION;
    }

    /** Returns the state of a history that starts at {@code version}, which is also its high-water mark. */
    StoreState withIncarnation(Incarnation newIncarnation, long version, @Nullable String sourcePosition) {
        Progress newProgress = new Progress(version, Map.of(), sourcePosition);
        return new StoreState(
                formatVersion,
                identity,
                newIncarnation,
                newProgress,
                closedBound,
                version,
                null,
                columnStates,
                MergeIntervals.EMPTY);
    }

    /** Keeps the history, but makes the hubs discard what they hold of it. */
    StoreState withNextIncarnation() {
        return withChangedIncarnation(new Incarnation(
                incarnation.number() + 1,
                true,
                false,
                incarnation.reloadVersion(),
                incarnation.copyId(),
                incarnation.barrierVersion()));
    }

    /** Unlike {@link #withIncarnation}, keeps the history. */
    StoreState withChangedIncarnation(Incarnation changed) {
        return new StoreState(
                formatVersion,
                identity,
                changed,
                progress,
                closedBound,
                oldestVersion,
                fenceReason,
                columnStates,
                merges);
    }

    StoreState withColumnStates(ColumnStates newStates) {
        return new StoreState(
                formatVersion,
                identity,
                incarnation,
                progress,
                closedBound,
                oldestVersion,
                fenceReason,
                newStates,
                merges);
    }

    StoreState withProgress(Progress newProgress, long newClosedBound) {
        return new StoreState(
                formatVersion,
                identity,
                incarnation,
                newProgress,
                newClosedBound,
                oldestVersion,
                fenceReason,
                columnStates,
                merges);
    }

    StoreState addMerges(MergeIntervals added) {
        return withMerges(merges.union(added));
    }

    StoreState withMerges(MergeIntervals newMerges) {
        return new StoreState(
                formatVersion,
                identity,
                incarnation,
                progress,
                closedBound,
                oldestVersion,
                fenceReason,
                columnStates,
                newMerges);
    }

    StoreState withOldestVersion(long version) {
        return new StoreState(
                formatVersion,
                identity,
                incarnation,
                progress,
                closedBound,
                version,
                fenceReason,
                columnStates,
                merges);
    }

    StoreState withFenceReason(String reason) {
        return new StoreState(
                formatVersion,
                identity,
                incarnation,
                progress,
                closedBound,
                oldestVersion,
                reason,
                columnStates,
                merges);
    }
}
