package dev.carpool.hub.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.storage.columnar.Sized;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** A definition whose cells are cached for each block. It is thread-safe. */
final class View implements Sized {
    private static final AtomicLong NEXT_ID = new AtomicLong();
    private static final int BYTES_PER_EXPRESSION_NODE = 96;

    /** With fewer rows for each cell, reading a summary saves too little to pay for its memory. */
    private static final int MIN_ROWS_PER_CELL = 5;

    /** A summary of this size costs no more than its cache entry. */
    private static final int NEGLIGIBLE_CELL_COUNT = 256;

    final long id = NEXT_ID.incrementAndGet();
    final AggregateDefinition definition;

    private final LongAdder scannedRowCount = new LongAdder();
    private final LongAdder cellCount = new LongAdder();

    View(AggregateDefinition definition) {
        this.definition = definition;
    }

    /** Records the size of a new summary, and returns whether to cache it. */
    boolean recordSummary(int rowCount, int summaryCellCount) {
        int excessCount = Math.max(0, summaryCellCount - NEGLIGIBLE_CELL_COUNT);
        scannedRowCount.add(rowCount);
        cellCount.add(excessCount);
        return (long) excessCount * MIN_ROWS_PER_CELL <= rowCount;
    }

    /** Returns whether the summaries so far were small enough to cache. */
    boolean isCompact() {
        return getCellsPerRow() * MIN_ROWS_PER_CELL <= 1;
    }

    double getCellsPerRow() {
        return (double) cellCount.sum() / Math.max(1, scannedRowCount.sum());
    }

    @Override
    public long getByteCount() {
        return estimateBytes(definition);
    }

    static long estimateBytes(AggregateDefinition definition) {
        return definition
                .streamExpressions()
                .flatMap(Expression::streamNodes)
                .mapToLong(node -> BYTES_PER_EXPRESSION_NODE
                        + ((node instanceof Literal(String text, SqlType _) && text != null) ? text.length() : 0L))
                .sum();
    }
}
