package dev.carpool.coordinator.table;

import dev.carpool.core.Lists;
import dev.carpool.core.query.TableFile;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;

/** The table files that one session has written: those of its temporary tables, and its uncommitted rows. It is not thread-safe. */
public final class StagedFiles {
    /** A writer starts a new file at this {@link TableFile#byteCount}. It bounds the memory of reading or writing one. */
    public static final int TARGET_FILE_BYTES = 4 << 20;

    private static final int MIN_MERGED_FILE_COUNT = 8;

    private final TableFileService service;
    private final String userName;
    private final Set<TableFile> files = new HashSet<>();
    private final Map<String, DeletionRebase> rebasesByTableId = new HashMap<>();

    public StagedFiles(TableFileService service, String userName) {
        this.service = service;
        this.userName = userName;
    }

    public boolean isEmpty() {
        return files.isEmpty();
    }

    public TableFile writeFile(ColumnBatch rows) {
        return writeFile(rows, false);
    }

    /** Writes a file with the rows of {@code file} at the given indexes. They keep their ids. */
    public TableFile copyRows(TableFile file, int[] rowIndexes) {
        return writeFile(readRowsWithIds(file).selectRows(rowIndexes), true);
    }

    /** Returns the rebase of a table's change. It is cached until the table gets another change, or {@link #retainFiles} is called. */
    public DeletionRebase getRebase(String tableId, Set<TableFile> removedFiles, List<TableFile> addedFiles) {
        return rebasesByTableId.compute(
                tableId,
                (_, cached) -> cached != null && cached.hasFiles(removedFiles, addedFiles)
                        ? cached
                        : new DeletionRebase(this, removedFiles, addedFiles));
    }

    /** A row's id is its index in the file that first had it, plus a random number of that file. */
    long[] readRowIds(TableFile file, int columnCount) {
        long firstId = file.id().getMostSignificantBits() ^ file.id().getLeastSignificantBits();
        return file.hasRowIds()
                ? ((ColumnVector.Longs)
                                readFile(file, List.of(columnCount)).columns().getFirst())
                        .getValues()
                : LongStream.range(0, file.rowCount()).map(row -> firstId + row).toArray();
    }

    void releaseFiles(List<TableFile> unusedFiles) {
        unusedFiles.stream().filter(files::remove).forEach(file -> service.releaseFile(userName, file));
    }

    private ColumnBatch readRowsWithIds(TableFile file) {
        ColumnBatch rows = readFile(file, List.of());
        if (file.hasRowIds()) {
            return rows;
        }
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.add(ColumnVector.Longs.of(readRowIds(file, columns.size())));
        return new ColumnBatch(rows.rowCount(), columns);
    }

    private TableFile writeFile(ColumnBatch rows, boolean hasRowIds) {
        long byteCount = rows.getDecodedBytes() - (hasRowIds ? (long) Long.BYTES * rows.rowCount() : 0);
        TableFile file = new TableFile(UUID.randomUUID(), rows.rowCount(), Math.toIntExact(byteCount), hasRowIds);
        service.stageFile(
                userName,
                file,
                Lists.map(
                        rows.columns(),
                        column -> ChunkCodec.encode(
                                new ColumnBatch(rows.rowCount(), List.of(column)), Compression.FAST)));
        files.add(file);
        return file;
    }

    /** Reads columns of any table file, or all if there are no indexes. */
    ColumnBatch readFile(TableFile file, List<Integer> columnIndexes) {
        return new ColumnBatch(
                file.rowCount(),
                Lists.map(
                        service.readChunks(file.id(), columnIndexes),
                        chunk -> ChunkCodec.decode(chunk).columns().getFirst()));
    }

    /** Returns the same rows in the same order, with the last files merged if enough of them are small and of similar size. */
    public List<TableFile> mergeLastFiles(List<TableFile> tableFiles) {
        int start = tableFiles.size();
        long byteCount = 0;
        long maxBytes = 0;
        // A merge must at least double the largest file, so that each row is rewritten only a few times.
        for (int index = tableFiles.size() - 1; index >= 0; index--) {
            byteCount += tableFiles.get(index).byteCount();
            maxBytes = Math.max(maxBytes, tableFiles.get(index).byteCount());
            if (byteCount > TARGET_FILE_BYTES) {
                break;
            }
            start = byteCount >= 2 * maxBytes ? index : start;
        }
        if (tableFiles.size() - start < MIN_MERGED_FILE_COUNT) {
            return tableFiles;
        }
        List<TableFile> result = new ArrayList<>(tableFiles.subList(0, start));
        result.add(writeFile(
                ColumnBatch.concatenate(Lists.map(tableFiles.subList(start, tableFiles.size()), this::readRowsWithIds)),
                true));
        return result;
    }

    /** Gives up each file that is not in {@code usedFiles}. */
    public void retainFiles(Set<TableFile> usedFiles) {
        rebasesByTableId.clear();
        releaseFiles(files.stream().filter(file -> !usedFiles.contains(file)).toList());
    }
}
