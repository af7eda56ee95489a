package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codes the columns of a chunk, one stage at a time. It reuses its buffers for the next chunk. */
final class StageCoder {
    private final RangeCoder coder;
    private final RowLayout layout;
    private final Runs runs;
    private int rowCount;
    private @Nullable AssignmentCoder assignments;
    private int[] partitionStarts = {};
    private int[] runStarts = {};

    StageCoder(RangeCoder coder, int capacity) {
        this.coder = coder;
        this.layout = new RowLayout(capacity);
        this.runs = new Runs(capacity, coder.isDecoder());
    }

    int getCapacity() {
        return layout.rows.length;
    }

    int getPartitionCount() {
        return partitionStarts.length - 1;
    }

    /** The decoder fills the arrays of the columns that it decodes. descendingColumn may be {@link Stage#NONE}. */
    StageCoder startChunk(long[][] columns, int descendingColumn) {
        rowCount = columns[0].length;
        layout.startChunk(columns, descendingColumn);
        if (assignments != null) {
            assignments.clearHashes();
        }
        return this;
    }

    /** Codes a column for a reader that has {@code knownColumns}. */
    void codeColumn(PartitionModel model, BitSet knownColumns) {
        Stage stage = model.plan.stage();
        codeMultisets(model);
        if (runStarts.length > partitionStarts.length
                && knownColumns.cardinality() > stage.getInputs().size()) {
            if (assignments == null) {
                assignments = new AssignmentCoder(coder, layout);
            }
            assignments.codeAssignments(partitionStarts, runStarts, knownColumns);
        }
        if (coder.isDecoder()) {
            long[] values = layout.getColumn(stage.column());
            writeValues(values);
            if (stage.offset() != Stage.NONE) {
                addOffsets(values, stage, 1);
            }
        }
    }

    /** Codes the multiset of each partition, but not which of its rows has which value. */
    void codeMultisets(PartitionModel model) {
        Stage stage = model.plan.stage();
        partitionStarts = layout.partitionBy(stage.getInputs());
        if (!coder.isDecoder()) {
            long[] values = layout.getColumn(stage.column());
            runStarts = layout.sortPartitions(
                    stage.offset() == Stage.NONE ? values : addOffsets(values.clone(), stage, -1));
            readRuns();
        }
        model.codePartitions(layout, partitionStarts, runs);
        if (coder.isDecoder()) {
            runStarts = runs.end + 1 == partitionStarts.length ? partitionStarts : sumCounts();
        }
        layout.addLevel(stage.column(), runStarts);
    }

    /** Returns the bits that would assign the last stage's values to rows that are all distinguishable. */
    double getOrderBits() {
        return sumLogFactorials(partitionStarts) - sumLogFactorials(runStarts);
    }

    /** Returns the share of the rows that have the most frequent value of their partition in the last stage. */
    double getModeShare() {
        long modeRowCount = 0;
        int run = 0;
        for (int partition = 1; partition < partitionStarts.length; partition++) {
            int maxCount = 0;
            for (; runStarts[run] < partitionStarts[partition]; run++) {
                maxCount = Math.max(maxCount, runStarts[run + 1] - runStarts[run]);
            }
            modeRowCount += maxCount;
        }
        return (double) modeRowCount / rowCount;
    }

    /** Returns the bits of an order of the rows, in which those that are equal on all columns are interchangeable. */
    double getRowOrderBits(List<Integer> columns) {
        return Logarithms.log2Factorial(rowCount) - sumLogFactorials(layout.partitionBy(columns));
    }

    private static double sumLogFactorials(int[] starts) {
        double sum = 0;
        for (int index = 1; index < starts.length; index++) {
            sum += Logarithms.log2Factorial(starts[index] - starts[index - 1]);
        }
        return sum;
    }

    private void readRuns() {
        for (int run = 0; run + 1 < runStarts.length; run++) {
            runs.values[run] = layout.keys[runStarts[run]];
            runs.counts[run] = runStarts[run + 1] - runStarts[run];
        }
    }

    private int[] sumCounts() {
        int[] starts = new int[runs.end + 1];
        for (int run = 0; run < runs.end; run++) {
            starts[run + 1] = starts[run] + runs.counts[run];
        }
        return starts;
    }

    private void writeValues(long[] values) {
        int run = 0;
        for (int position = 0; position < rowCount; position++) {
            run += (runStarts[run + 1] - position - 1) >>> 31;
            values[layout.rows[position]] = runs.values[run];
        }
    }

    private long[] addOffsets(long[] values, Stage stage, long direction) {
        long[] offsets = layout.getColumn(stage.offset());
        long factor = stage.hasOption(Stage.ADD_OFFSET) ? -direction : direction;
        for (int row = 0; row < rowCount; row++) {
            values[row] += factor * offsets[row];
        }
        return values;
    }
}
