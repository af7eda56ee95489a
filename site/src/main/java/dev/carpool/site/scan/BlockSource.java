package dev.carpool.site.scan;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import io.micrometer.core.instrument.Metrics;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns relations with the same columns into blocks of one layout.
 *
 * @param onGrowth runs after a relation may have added values to the layout's dictionaries
 */
record BlockSource(int siteId, RowProjection projection, BlockLayout layout, Runnable onGrowth) {
    private static final Logger LOG = LoggerFactory.getLogger(BlockSource.class);

    void streamBlocks(Connection connection, String relationSql, Consumer<ColumnBlock> output) {
        Collection<Column> columns = projection.getColumnsByExpression().values();
        try {
            long rowCount = ChunkIo.exportBatches(
                    connection,
                    projection.getSelectSql(relationSql),
                    columns.stream().map(Column::type).toList(),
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
