package dev.carpool.core.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The constraints and the rows of a saved or temporary table.
 *
 * @param keyIndexes the indexes of the primary key's columns
 * @param isKeyTrusted false for a table from before version 5 of the query log, which may hold a key twice
 * @param version the first snapshot version that has these files; 0 for uncommitted or temporary files, which a query
 *     reads at any snapshot
 * @param history the earlier revisions, newest first. Only the query log's own copy has them.
 */
public record SavedTable(
        List<Integer> notNullIndexes,
        List<Integer> keyIndexes,
        boolean isKeyTrusted,
        List<TableFile> files,
        long version,
        List<Revision> history) {
    public static final int MAX_ROW_COUNT = 10_000_000;
    /** The version of the empty revision that precedes a table's creation. */
    public static final long BEFORE_CREATION_VERSION = 1;

    /**
     * The snapshots from {@code version} up to the next revision. They have the first prefixLength files of that revision, then
     * {@code files}, and then its last suffixLength files.
     */
    public record Revision(long version, int prefixLength, List<TableFile> files, int suffixLength) {
        static Revision computeDifference(long version, List<TableFile> files, List<TableFile> nextFiles) {
            int prefixLength = countCommonFiles(files, nextFiles);
            List<TableFile> rest = files.subList(prefixLength, files.size());
            int suffixLength = countCommonFiles(
                    rest.reversed(),
                    nextFiles.subList(prefixLength, nextFiles.size()).reversed());
            return new Revision(
                    version, prefixLength, List.copyOf(rest.subList(0, rest.size() - suffixLength)), suffixLength);
        }

        /** Turns the files of the next revision into those of this one. */
        void restoreFiles(List<TableFile> nextFiles) {
            nextFiles.subList(prefixLength, nextFiles.size() - suffixLength).clear();
            nextFiles.addAll(prefixLength, files);
        }

        private static int countCommonFiles(List<TableFile> left, List<TableFile> right) {
            int count = 0;
            while (count < Math.min(left.size(), right.size())
                    && left.get(count).equals(right.get(count))) {
                count++;
            }
            return count;
        }
    }

    public static SavedTable createEmpty(List<Integer> notNullIndexes, List<Integer> keyIndexes) {
        return new SavedTable(notNullIndexes, keyIndexes, true, List.of(), 0, List.of());
    }

    public SavedTable withUncommittedFiles(List<TableFile> newFiles) {
        return withFiles(newFiles, 0);
    }

    /** Returns this table with other files, and without its history. */
    public SavedTable withFiles(List<TableFile> newFiles, long newVersion) {
        return new SavedTable(notNullIndexes, keyIndexes, isKeyTrusted, List.copyOf(newFiles), newVersion, List.of());
    }

    public SavedTable withoutKey() {
        return new SavedTable(notNullIndexes, List.of(), isKeyTrusted, files, version, history);
    }

    public SavedTable withoutHistory() {
        return new SavedTable(notNullIndexes, keyIndexes, isKeyTrusted, files, version, List.of());
    }

    /** Returns this table as the successor of {@code previous}, which is null for a new table. Earlier snapshots see a new table as empty. */
    public SavedTable commitAt(long commitVersion, @Nullable SavedTable previous) {
        if (previous != null && previous.files.equals(files)) {
            return previous;
        }
        Optional<SavedTable> predecessor = previous == null
                ? Optional.of(new SavedTable(
                        notNullIndexes, keyIndexes, isKeyTrusted, List.of(), BEFORE_CREATION_VERSION, List.of()))
                : previous.rewindTo(commitVersion - 1);
        List<Revision> revisions = new ArrayList<>();
        predecessor.ifPresent(table -> {
            revisions.add(Revision.computeDifference(table.version, table.files, files));
            revisions.addAll(table.history);
        });
        return new SavedTable(
                notNullIndexes,
                keyIndexes,
                isKeyTrusted,
                files,
                commitVersion,
                Collections.unmodifiableList(revisions));
    }

    /** Returns this table with at most its newest maxSize earlier revisions. */
    public SavedTable limitHistory(int maxSize) {
        return history.size() <= maxSize
                ? this
                : new SavedTable(
                        notNullIndexes,
                        keyIndexes,
                        isKeyTrusted,
                        files,
                        version,
                        List.copyOf(history.subList(0, maxSize)));
    }

    /** Returns the table at a snapshot, without its history; nothing if the history does not reach back to it. */
    public Optional<SavedTable> findRevision(long snapshotVersion) {
        return rewindTo(snapshotVersion).map(SavedTable::withoutHistory);
    }

    private Optional<SavedTable> rewindTo(long snapshotVersion) {
        if (version <= snapshotVersion) {
            return Optional.of(this);
        }
        List<TableFile> pastFiles = new ArrayList<>(files);
        for (int index = 0; index < history.size(); index++) {
            Revision revision = history.get(index);
            revision.restoreFiles(pastFiles);
            if (revision.version <= snapshotVersion) {
                return Optional.of(new SavedTable(
                        notNullIndexes,
                        keyIndexes,
                        isKeyTrusted,
                        List.copyOf(pastFiles),
                        revision.version,
                        history.subList(index + 1, history.size())));
            }
        }
        return Optional.empty();
    }
}
