package dev.carpool.transport.codec;

import java.util.List;

/** The decoded content of one chunk. */
public record ColumnBatch(int rowCount, List<ColumnVector> columns) {
    public ColumnBatch {
        columns = List.copyOf(columns);
        for (ColumnVector column : columns) {
            if (column.size() != rowCount) {
                throw new IllegalArgumentException("Column size differs from the batch's: size=%d, rowCount=%d"
                        .formatted(column.size(), rowCount));
            }
        }
    }

    /** Returns some rows, in their order. */
    public ColumnBatch selectRows(int[] rows) {
        return new ColumnBatch(
                rows.length,
                columns.stream().map(column -> column.selectRows(rows)).toList());
    }
}
