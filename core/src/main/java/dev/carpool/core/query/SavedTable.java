package dev.carpool.core.query;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The constraints and the rows of a saved or temporary table.
 *
 * @param keyIndexes the indexes of the primary key's columns
 * @param version the first snapshot version that has these files; 0 for uncommitted or temporary files, which a query
 *     reads at any snapshot
 * @param history the earlier revisions, newest first. Only the query log's own copy has them.
 */
public record SavedTable(
        List<Integer> notNullIndexes,
        List<Integer> keyIndexes,
        List<TableFile> files,
        long version,
        List<Revision> history) {
    public static final int MAX_ROW_COUNT = 10_000_000;
    /** The version of the empty revision that precedes a table's creation. */
    public static final long BEFORE_CREATION_VERSION = 1;

    private static final int MAX_HISTORY_SIZE = 64;

    /** The files of the snapshots from {@code version} up to the next revision. */
    public record Revision(long version, List<TableFile> files) {}

    public static SavedTable createEmpty(List<Integer> notNullIndexes, List<Integer> keyIndexes) {
        return new SavedTable(notNullIndexes, keyIndexes, List.of(), 0, List.of());
    }

    public SavedTable withUncommittedFiles(List<TableFile> newFiles) {
        return new SavedTable(notNullIndexes, keyIndexes, List.copyOf(newFiles), 0, List.of());
    }

    public SavedTable withoutHistory() {
        return new SavedTable(notNullIndexes, keyIndexes, files, version, List.of());
    }

    /** Returns this table as the successor of {@code previous}, which is null for a new table. Earlier snapshots see a new table as empty. */
    public SavedTable commitAt(long commitVersion, @Nullable SavedTable previous) {
        if (previous != null && previous.files.equals(files)) {
            return previous;
        }
        Stream<Revision> revisions = previous == null
                ? Stream.of(new Revision(BEFORE_CREATION_VERSION, List.of()))
                : previous.streamRevisions();
        return new SavedTable(
                notNullIndexes,
                keyIndexes,
                files,
                commitVersion,
                revisions
                        .filter(revision -> revision.version < commitVersion)
                        .limit(MAX_HISTORY_SIZE)
                        .toList());
    }

    /** Returns the table at a snapshot, without its history; nothing if the history does not reach back to it. */
    public Optional<SavedTable> findRevision(long snapshotVersion) {
        return streamRevisions()
                .filter(revision -> revision.version <= snapshotVersion)
                .findFirst()
                .map(revision ->
                        new SavedTable(notNullIndexes, keyIndexes, revision.files, revision.version, List.of()));
    }

    private Stream<Revision> streamRevisions() {
        return Stream.concat(Stream.of(new Revision(version, files)), history.stream());
    }
}
