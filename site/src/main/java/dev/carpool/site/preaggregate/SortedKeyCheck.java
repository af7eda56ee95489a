package dev.carpool.site.preaggregate;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.ChunkIo;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a functional dependency in constant memory, by comparing each row with the one before. In DuckDB, both a GROUP
 * BY and {@code lag} over a snapshot hold all rows.
 */
final class SortedKeyCheck {
    private static final int BATCH_ROWS = 16_384;

    private final int keyCount;
    private @Nullable ColumnBatch previousBatch;
    private boolean isValid = true;

    private SortedKeyCheck(int keyCount) {
        this.keyCount = keyCount;
    }

    /** Returns whether the rows arrive in ascending order of integer keys, and equal keys have equal columns. */
    static boolean isDependencySorted(
            Connection connection, String rowsSql, TableSchema table, List<String> keys, List<String> columns)
            throws SQLException {
        List<String> names = Stream.concat(keys.stream(), columns.stream()).toList();
        SortedKeyCheck check = new SortedKeyCheck(keys.size());
        ChunkIo.exportBatches(
                connection,
                names.stream()
                        .map(SqlText::quoteIdentifier)
                        .collect(Collectors.joining(", ", "SELECT ", " FROM " + rowsSql + " AS r")),
                names.stream().map(name -> table.getColumn(name).type()).toList(),
                BATCH_ROWS,
                check::addBatch);
        return check.isValid;
    }

    private void addBatch(ColumnBatch batch) {
        ColumnBatch previous = previousBatch;
        isValid = isValid && (previous == null || isValidPair(previous, previous.rowCount() - 1, batch, 0));
        for (int row = 1; isValid && row < batch.rowCount(); row++) {
            isValid = isValidPair(batch, row - 1, batch, row);
        }
        previousBatch = batch;
    }

    private boolean isValidPair(ColumnBatch first, int firstRow, ColumnBatch second, int secondRow) {
        for (int index = 0; index < first.columns().size(); index++) {
            ColumnVector left = first.columns().get(index);
            ColumnVector right = second.columns().get(index);
            if (left instanceof ColumnVector.Longs lefts && right instanceof ColumnVector.Longs rights) {
                if (lefts.isNull(firstRow) != rights.isNull(secondRow)) {
                    return false;
                }
                if (lefts.get(firstRow) != rights.get(secondRow)) {
                    return index < keyCount && lefts.get(firstRow) < rights.get(secondRow);
                }
            } else if (index < keyCount
                    || !(left instanceof ColumnVector.Texts lefts && right instanceof ColumnVector.Texts rights)
                    || !Objects.equals(lefts.get(firstRow), rights.get(secondRow))) {
                return false;
            }
        }
        return true;
    }
}
