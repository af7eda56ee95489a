package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * The batches that an operator holds. A batch refers to the groups and joined inputs of its partition, however few of their
 * rows it has, so those of a finished partition are copied before the next one's are added. It is not thread-safe.
 */
final class HeldRows implements RowPlanRun.Output {
    private final RowPlanExecutor executor;
    private final int siteId;
    private final List<Column> outputs;
    private final List<JoinedBlock> batches = new ArrayList<>();
    private long rowCount;

    /** The number of leading batches that are copies. */
    private int copiedCount;

    private boolean isPartitionFinished;

    HeldRows(RowPlanExecutor executor, int siteId, RowPlan plan) {
        this.executor = executor;
        this.siteId = siteId;
        outputs = plan.listOutputs();
    }

    @Override
    public void addBatch(JoinedBlock batch) {
        for (; isPartitionFinished && copiedCount < batches.size(); copiedCount++) {
            batches.set(copiedCount, executor.copyRows(batches.get(copiedCount), outputs));
        }
        isPartitionFinished = false;
        rowCount += batch.getRowCount();
        executor.verifyRowCount(rowCount);
        batches.add(batch);
    }

    @Override
    public void finishPartition(Set<Column> keys) {
        isPartitionFinished = true;
    }

    long getRowCount() {
        return rowCount;
    }

    JoinedBlock toBlock() {
        return JoinedBlock.concatenate(siteId, batches, outputs);
    }

    /** Keeps some ascending rows of {@link #toBlock}. */
    void retainRows(int[] rows) {
        List<JoinedBlock> oldBatches = List.copyOf(batches);
        int oldCopiedCount = copiedCount;
        batches.clear();
        copiedCount = 0;
        rowCount = rows.length;
        for (int batchIndex = 0, index = 0, start = 0; batchIndex < oldBatches.size(); batchIndex++) {
            JoinedBlock batch = oldBatches.get(batchIndex);
            int offset = start;
            int firstIndex = index;
            start += batch.getRowCount();
            while (index < rows.length && rows[index] < start) {
                index++;
            }
            if (index > firstIndex) {
                batches.add(batch.selectRows(Arrays.stream(rows, firstIndex, index)
                        .map(row -> row - offset)
                        .toArray()));
                copiedCount += batchIndex < oldCopiedCount ? 1 : 0;
            }
        }
    }
}
