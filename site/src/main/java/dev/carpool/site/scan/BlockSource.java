package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import io.micrometer.core.instrument.Metrics;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns relations with the same columns into blocks of one layout.
 *
 * @param onGrowth runs after a relation may have added values to the layout's dictionaries
 */
record BlockSource(int siteId, RowProjection projection, BlockLayout layout, Runnable onGrowth) {
    private static final Logger LOG = LoggerFactory.getLogger(BlockSource.class);

    /** The vectors of such a batch stay in the CPU cache, and are garbage before a small young generation fills. */
    private static final int BLOCK_ROWS = 16_384;

    private static final int HELD_BLOCK_COUNT = 48;
    private static final int MAX_STATEMENT_COUNT = 16;

    /**
     * Holds back the first blocks, which add most values to new dictionaries. Each growth of a dictionary between two
     * scans costs a statement for each lookup.
     */
    void streamAhead(Connection connection, String relationSql, Consumer<ColumnBlock> output) {
        List<ColumnBlock> firstBlocks = new ArrayList<>();
        AtomicInteger blockCount = new AtomicInteger();
        streamBlocks(connection, relationSql, block -> {
            firstBlocks.add(block);
            if (blockCount.incrementAndGet() >= HELD_BLOCK_COUNT) {
                firstBlocks.forEach(output);
                firstBlocks.clear();
            }
        });
        firstBlocks.forEach(output);
    }

    /** Returns the dates of each statement. DuckDB skips row groups only outside the hull of a statement's ranges. */
    static List<IntRanges> splitRanges(IntRanges dates) {
        return dates.getRangeCount() > MAX_STATEMENT_COUNT
                ? List.of(dates)
                : IntStream.range(0, dates.getRangeCount())
                        .mapToObj(index -> IntRanges.range(dates.getStart(index), dates.getEnd(index)))
                        .toList();
    }

    void streamBlocks(Connection connection, String relationSql, Consumer<? super ColumnBlock> output) {
        Collection<Column> columns = projection.getColumnsByExpression().values();
        try {
            long rowCount = ChunkIo.exportBatches(
                    connection,
                    projection.getSelectSql(relationSql),
                    columns.stream().map(Column::type).toList(),
                    BLOCK_ROWS,
                    batch -> output.accept(layout.createBlock(siteId, batch)));
            Metrics.counter("carpool.site.scan.streamed.rows").increment((double) rowCount);
            LOG.debug("Streamed row_count={}: {}", rowCount, columns);
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        } finally {
            onGrowth.run();
        }
    }
}
