package dev.carpool.coordinator.access;

import dev.carpool.coordinator.table.PrimaryKeyCheck;
import dev.carpool.coordinator.table.StagedFiles;
import dev.carpool.core.Lists;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The work of a commit on one table's files. It is done before the commit lock, and an attempt repeats none of it. */
public final class RowCommit {
    private final ViewChange.ChangeRows change;
    private final StagedFiles files;
    private final Set<TableFile> checkedFiles = new HashSet<>();
    private @Nullable Merge merge;

    private record Merge(List<TableFile> oldFiles, List<TableFile> newFiles) {}

    public RowCommit(ViewChange.ChangeRows change, StagedFiles files) {
        this.change = change;
        this.files = files;
        checkedFiles.addAll(change.table().getFiles());
    }

    ViewChange.ChangeRows getChange() {
        return change;
    }

    /** Throws UNIQUE_VIOLATION if a concurrent commit has added one of the change's keys. {@code table} has the change. */
    public void checkKeys(View table) {
        // After a rebase, the rows that the change has kept are in other files too.
        List<TableFile> addedFiles = change.getRebase().getInsertedFiles();
        checkedFiles.addAll(change.addedFiles());
        checkedFiles.addAll(addedFiles);
        List<TableFile> concurrentFiles = Lists.filter(table.getFiles(), file -> !checkedFiles.contains(file));
        if (!concurrentFiles.isEmpty()) {
            PrimaryKeyCheck.checkKeys(files, table, addedFiles, concurrentFiles);
            checkedFiles.addAll(concurrentFiles);
        }
    }

    /** Merges the small files that the table had at the first call, unless a concurrent commit has replaced one of them. */
    List<TableFile> mergeFiles(List<TableFile> tableFiles) {
        if (merge == null) {
            merge = new Merge(tableFiles, files.mergeLastFiles(tableFiles));
        }
        List<TableFile> sources = new ArrayList<>(merge.oldFiles);
        sources.removeAll(Set.copyOf(merge.newFiles));
        if (sources.isEmpty() || !new HashSet<>(tableFiles).containsAll(sources)) {
            return tableFiles;
        }
        List<TableFile> result = new ArrayList<>(tableFiles);
        result.set(result.indexOf(sources.getFirst()), merge.newFiles.getLast());
        result.removeAll(Set.copyOf(sources));
        return result;
    }
}
