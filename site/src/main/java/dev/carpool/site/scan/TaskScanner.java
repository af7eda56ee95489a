package dev.carpool.site.scan;

import dev.carpool.transport.protocol.TransferKey;
import java.util.List;
import org.duckdb.DuckDBConnection;

/** Computes aggregate transfers: in batches that share passes where that is possible, and otherwise one by one in SQL. */
public interface TaskScanner {
    /** Runs no statement. */
    ScanRoute findRoute(long incarnation, TransferKey key);

    /**
     * Completes the tasks that shared passes can compute. The caller passes the others to {@link #scanAlone}, also if this
     * throws: a pass reads rows that a task's own predicate excludes, so its error is not that task's.
     */
    void scanBatch(DuckDBConnection connection, ScanRoute.Batch batch, List<ScanTask> tasks);

    /** Completes a task, or throws its error. */
    void scanAlone(DuckDBConnection connection, ScanTask task);
}
