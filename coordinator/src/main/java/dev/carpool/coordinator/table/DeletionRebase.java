package dev.carpool.coordinator.table;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import dev.carpool.core.query.TableFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a transaction's deleted rows by their ids in the files with which concurrent commits have replaced theirs. */
public final class DeletionRebase {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionRebase.class);
    private static final long LARGE_ROW_COUNT = 100_000;

    /** A rebase takes 8 bytes for each row of the removed files. */
    private static final Semaphore LARGE_REBASES = new Semaphore(1, true);

    private final StagedFiles files;
    private final Set<TableFile> removedFiles;
    private final List<TableFile> addedFiles;
    private @Nullable List<TableFile> insertedFiles;
    private @Nullable Result latestResult;

    /** The transaction removes replacedFiles from committedFiles, and adds rewrittenFiles and insertedFiles. */
    public record Result(
            List<TableFile> committedFiles,
            Set<TableFile> replacedFiles,
            List<TableFile> rewrittenFiles,
            List<TableFile> insertedFiles) {
        public List<TableFile> listAddedFiles() {
            return Stream.concat(rewrittenFiles.stream(), insertedFiles.stream())
                    .toList();
        }
    }

    DeletionRebase(StagedFiles files, Set<TableFile> removedFiles, List<TableFile> addedFiles) {
        this.files = files;
        this.removedFiles = removedFiles;
        this.addedFiles = addedFiles;
    }

    boolean hasFiles(Set<TableFile> removed, List<TableFile> added) {
        return removedFiles.equals(removed) && addedFiles.equals(added);
    }

    /** Returns the files with only the transaction's new rows, or addedFiles if it has needed no rebase. */
    public List<TableFile> getInsertedFiles() {
        return insertedFiles == null ? addedFiles : insertedFiles;
    }

    /**
     * Returns nothing if a concurrent commit has deleted one of the rows too.
     *
     * @param baseFiles the transaction has seen these beside removedFiles, so they have none of its deleted rows
     */
    public Optional<Result> computeResult(List<TableFile> committedFiles, Set<TableFile> baseFiles, int columnCount) {
        if (latestResult != null && latestResult.committedFiles.equals(committedFiles)) {
            return Optional.of(latestResult);
        }
        int permitCount = TableFile.countRows(removedFiles) >= LARGE_ROW_COUNT ? 1 : 0;
        if (permitCount > 0) {
            LARGE_REBASES.acquireUninterruptibly();
        }
        try {
            long[] baseIds = readRemovedIds(columnCount);
            Result result = baseIds.length == 0 ? null : rewriteFiles(committedFiles, baseFiles, baseIds, columnCount);
            if (latestResult != null) {
                files.releaseFiles(latestResult.rewrittenFiles);
            }
            latestResult = result;
            return Optional.ofNullable(result);
        } finally {
            LARGE_REBASES.release(permitCount);
        }
    }

    /** Returns the sorted ids; none if a replaced file has expired. */
    private long[] readRemovedIds(int columnCount) {
        long[] ids = new long[Math.toIntExact(TableFile.countRows(removedFiles))];
        int offset = 0;
        for (TableFile file : removedFiles) {
            try {
                System.arraycopy(files.readRowIds(file, columnCount), 0, ids, offset, file.rowCount());
            } catch (CarpoolException e) {
                LOG.debug("Cannot read the row ids of a replaced file: {}", e.getMessage());
                return new long[0];
            }
            offset += file.rowCount();
        }
        Arrays.sort(ids);
        return ids;
    }

    private @Nullable Result rewriteFiles(
            List<TableFile> committedFiles, Set<TableFile> baseFiles, long[] baseIds, int columnCount) {
        BitSet keptIndexes = new BitSet();
        List<TableFile> inserted = new ArrayList<>();
        for (TableFile file : addedFiles) {
            int[] indexes = findIndexes(file, baseIds, columnCount);
            Arrays.stream(indexes).filter(index -> index >= 0).forEach(keptIndexes::set);
            if (insertedFiles == null) {
                addRows(
                        inserted,
                        file,
                        IntStream.range(0, indexes.length)
                                .filter(row -> indexes[row] < 0)
                                .toArray());
            }
        }
        if (insertedFiles == null) {
            insertedFiles = List.copyOf(inserted);
        }
        Set<TableFile> replacedFiles = new HashSet<>();
        List<TableFile> rewrittenFiles = new ArrayList<>();
        for (TableFile file :
                Lists.filter(committedFiles, file -> removedFiles.contains(file) || !baseFiles.contains(file))) {
            int[] indexes = findIndexes(file, baseIds, columnCount);
            int[] rows = IntStream.range(0, indexes.length)
                    .filter(row -> indexes[row] < 0 || keptIndexes.get(indexes[row]))
                    .toArray();
            if (rows.length < file.rowCount()) {
                replacedFiles.add(file);
                addRows(rewrittenFiles, file, rows);
            }
        }
        if (TableFile.countRows(replacedFiles) - TableFile.countRows(rewrittenFiles)
                != baseIds.length - keptIndexes.cardinality()) {
            files.releaseFiles(rewrittenFiles);
            return null;
        }
        return new Result(committedFiles, replacedFiles, rewrittenFiles, getInsertedFiles());
    }

    /** Returns the index in sortedIds of each row of a file, or a negative number. */
    private int[] findIndexes(TableFile file, long[] sortedIds, int columnCount) {
        return Arrays.stream(files.readRowIds(file, columnCount), 0, file.rowCount())
                .mapToInt(id -> Arrays.binarySearch(sortedIds, id))
                .toArray();
    }

    private void addRows(List<TableFile> output, TableFile file, int[] rows) {
        if (rows.length > 0) {
            output.add(rows.length == file.rowCount() ? file : files.copyRows(file, rows));
        }
    }
}
