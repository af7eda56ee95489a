package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Codes which rows of a partition get which of its values, once the multiset of the values is known. Rows that are
 * equal on all earlier columns tie. Each tie draws its values from the remaining ones, without replacement and without
 * order. Rows are compared by a hash, of which a collision would fail the chunk's digest.
 */
final class AssignmentCoder {
    private final RangeCoder coder;
    private final CountCoder counts;
    private final RowLayout layout;
    private final long[] rowHashes;
    private final long[] hashes;
    private final int[] runIndexes;
    private final int[] rows;
    private final BitSet hashedColumns = new BitSet();

    /** A binary heap of sums, whose leaves are the remaining counts of the partition's runs. */
    private int[] tree = {};

    private int leafCount;

    AssignmentCoder(RangeCoder coder, RowLayout layout) {
        this.coder = coder;
        this.counts = new CountCoder(coder);
        this.layout = layout;
        rowHashes = new long[layout.rows.length];
        hashes = layout.keys;
        runIndexes = new int[rowHashes.length];
        rows = new int[coder.isDecoder() ? rowHashes.length : 0];
    }

    void clearHashes() {
        Arrays.fill(rowHashes, 0);
        hashedColumns.clear();
    }

    /** The encoder's rows are in their runs already. The decoder's are moved there. */
    void codeAssignments(int[] partitionStarts, int[] runStarts, BitSet knownColumns) {
        knownColumns.stream()
                .filter(column -> !hashedColumns.get(column))
                .forEach(column -> MultisetDigest.addValues(rowHashes, layout.getColumn(column)));
        hashedColumns.or(knownColumns);
        int run = 0;
        for (int partition = 1; partition < partitionStarts.length; partition++) {
            int firstRun = run++;
            while (runStarts[run] < partitionStarts[partition]) {
                run++;
            }
            if (run - firstRun > 1) {
                codePartition(runStarts, firstRun, run - firstRun);
            }
        }
    }

    private void codePartition(int[] runStarts, int firstRun, int runCount) {
        int start = runStarts[firstRun];
        int rowCount = runStarts[firstRun + runCount] - start;
        if (!gatherHashes(start, rowCount)) {
            return;
        }
        if (coder.isDecoder()) {
            System.arraycopy(layout.rows, start, rows, 0, rowCount);
        } else {
            for (int run = 0; run < runCount; run++) {
                Arrays.fill(runIndexes, runStarts[firstRun + run] - start, runStarts[firstRun + run + 1] - start, run);
            }
        }
        layout.sorter.sort(hashes, coder.isDecoder() ? rows : runIndexes, 0, rowCount);
        buildTree(runStarts, firstRun, runCount);
        codeTies(rowCount);
        if (coder.isDecoder()) {
            System.arraycopy(runStarts, firstRun, tree, 0, runCount);
            moveRows(tree, rowCount);
        }
    }

    /** Returns whether there is more than one tie. */
    private boolean gatherHashes(int start, int rowCount) {
        long first = rowHashes[layout.rows[start]];
        long differences = 0;
        for (int index = 0; index < rowCount; index++) {
            hashes[index] = rowHashes[layout.rows[start + index]];
            differences |= hashes[index] ^ first;
        }
        return differences != 0;
    }

    private void buildTree(int[] runStarts, int firstRun, int runCount) {
        leafCount = Integer.highestOneBit(2 * runCount - 1);
        if (tree.length < 2 * leafCount) {
            tree = new int[2 * leafCount];
        }
        for (int run = 0; run < leafCount; run++) {
            tree[leafCount + run] = run < runCount ? runStarts[firstRun + run + 1] - runStarts[firstRun + run] : 0;
        }
        for (int node = leafCount - 1; node > 0; node--) {
            tree[node] = tree[2 * node] + tree[2 * node + 1];
        }
    }

    private void codeTies(int rowCount) {
        for (int start = 0, end = 1; end <= rowCount; end++) {
            if (end == rowCount || hashes[end] != hashes[start]) {
                codeDraws(1, start, end);
                start = end;
            }
        }
    }

    private void moveRows(int[] cursors, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            layout.rows[cursors[runIndexes[index]]++] = rows[index];
        }
    }

    /** Codes the ascending run indexes from start to end, which all lie below a node. */
    private void codeDraws(int node, int start, int end) {
        if (node >= leafCount) {
            tree[node] -= end - start;
            for (int index = start; index < end; index++) {
                runIndexes[index] = node - leafCount;
            }
        } else if (end - start == 1) {
            runIndexes[start] = codeDraw(node, leafCount + runIndexes[start]) - leafCount;
        } else {
            int leftCount = 0;
            if (!coder.isDecoder()) {
                int right = 2 * node + 1;
                int firstRightRun =
                        (right << (Integer.numberOfLeadingZeros(right) - Integer.numberOfLeadingZeros(leafCount)))
                                - leafCount;
                for (int index = start; index < end; index++) {
                    leftCount += (runIndexes[index] - firstRightRun) >>> 31;
                }
            }
            int middle = start + counts.codeHypergeometric(leftCount, end - start, tree[2 * node], tree[2 * node + 1]);
            tree[node] -= end - start;
            if (middle > start) {
                codeDraws(2 * node, start, middle);
            }
            if (middle < end) {
                codeDraws(2 * node + 1, middle, end);
            }
        }
    }

    /** Codes one leaf below a node in one step of the range coder. */
    private int codeDraw(int root, int actualLeaf) {
        int[] sums = tree;
        long unit = coder.getRange() / sums[root]--;
        int leaf = actualLeaf;
        int offset = 0;
        if (coder.isDecoder()) {
            int target = (int) (coder.getPosition() / unit);
            for (leaf = root; leaf < leafCount; sums[leaf]--) {
                int leftSum = sums[2 * leaf];
                int rightMask = (offset + leftSum - target - 1) >> 31;
                offset += leftSum & rightMask;
                leaf = 2 * leaf - rightMask;
            }
        } else {
            for (int node = leaf; node > root; node >>= 1) {
                offset += sums[node - 1] & -(node & 1);
                sums[node]--;
            }
        }
        coder.selectInterval(offset * unit, (sums[leaf] + 1) * unit);
        return leaf;
    }
}
