package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.function.Consumer;

/** Joins all rows of one input of a {@link RowPlan.Join} with batches of the other. It is not thread-safe. */
final class BatchJoin {
    private final RowPlanExecutor executor;
    private final RowPlan.Join join;
    private final JoinedBlock build;
    private final boolean buildsLeft;
    private final boolean keepsUnmatched;
    private final Consumer<JoinedBlock> output;
    private final HashJoin table;

    /** Whether each row has a partner, for the built rows if they are the left ones, and otherwise for the current batch. */
    private boolean[] marks;

    /** {@code keepsUnmatched} tells whether the output needs the left rows that have no partner. */
    BatchJoin(
            RowPlanExecutor executor,
            RowPlan.Join join,
            JoinedBlock build,
            boolean buildsLeft,
            boolean keepsUnmatched,
            Consumer<JoinedBlock> output) {
        this.executor = executor;
        this.join = join;
        this.build = build;
        this.buildsLeft = buildsLeft;
        this.keepsUnmatched = keepsUnmatched;
        this.output = output;
        table = new HashJoin(build, buildsLeft ? join.leftKeys() : join.rightKeys());
        marks = new boolean[buildsLeft ? build.getRowCount() : 0];
    }

    void addBatch(JoinedBlock probe) {
        List<Column> keys = buildsLeft ? join.rightKeys() : join.leftKeys();
        marks = buildsLeft ? marks : new boolean[probe.getRowCount()];
        if (join.kind() != RowPlan.JoinKind.MARK || !join.conjuncts().isEmpty()) {
            table.findPairs(probe, keys, (probeRows, buildRows) -> {
                if (buildsLeft) {
                    addPairs(build, buildRows, probe, probeRows);
                } else {
                    addPairs(probe, probeRows, build, buildRows);
                }
            });
        } else if (buildsLeft) {
            table.markBuiltRows(probe, keys, marks);
        } else {
            table.markProbedRows(probe, keys, marks);
        }
        if (!buildsLeft) {
            emitLeftRows(probe);
        }
    }

    void finish() {
        if (buildsLeft) {
            emitLeftRows(build);
        }
    }

    private void addPairs(JoinedBlock left, int[] leftRows, JoinedBlock right, int[] rightRows) {
        executor.reportProgress(0);
        JoinedBlock pairs = left.selectRows(leftRows).addColumns(right.selectRows(rightRows));
        boolean needsMarks = join.kind() == RowPlan.JoinKind.MARK || keepsUnmatched;
        int[] matchedRows = leftRows;
        if (!join.conjuncts().isEmpty()) {
            int[] accepted = executor.filterRows(pairs, join.conjuncts(), IntRanges.ALL, List.of());
            pairs = pairs.retainRows(accepted);
            matchedRows = (accepted == null || !needsMarks)
                    ? leftRows
                    : new JoinedBlock.RowList(leftRows).selectRows(accepted);
        }

        if (needsMarks) {
            for (int row : matchedRows) {
                marks[row] = true;
            }
        }
        if (join.kind() != RowPlan.JoinKind.MARK) {
            emitRows(pairs, true);
        }
    }

    private void emitLeftRows(JoinedBlock left) {
        if (join.kind() == RowPlan.JoinKind.MARK) {
            emitRows(left.retainRows(listRows(true)), true);
        }
        if (keepsUnmatched) {
            JoinedBlock unmatched = left.retainRows(listRows(false));
            emitRows(
                    join.kind() == RowPlan.JoinKind.MARK
                            ? unmatched
                            : unmatched.addConstants(join.right().listOutputs(), PackedColumn.NULL),
                    false);
        }
    }

    private void emitRows(JoinedBlock rows, boolean isMatched) {
        if (rows.getRowCount() > 0) {
            output.accept(rows.addConstants(List.of(join.isMatched()), isMatched ? 1 : 0));
        }
    }

    private int[] listRows(boolean mark) {
        int rowCount = 0;
        for (boolean value : marks) {
            rowCount += value == mark ? 1 : 0;
        }
        int[] rows = new int[rowCount];
        for (int row = 0, count = 0; count < rowCount; row++) {
            rows[count] = row;
            count += marks[row] == mark ? 1 : 0;
        }
        return rows;
    }
}
