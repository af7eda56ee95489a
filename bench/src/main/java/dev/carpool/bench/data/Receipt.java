package dev.carpool.bench.data;

import dev.carpool.bench.parquet.ColumnWriter;
import dev.carpool.bench.parquet.RowGroupWriter;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One basket. All its lines have the same time, customer and channel. */
public record Receipt(
        int siteId, long id, LocalDateTime soldAt, @Nullable Long customerId, String channel, List<Line> lines) {
    public static final List<String> CHANNELS = List.of("till", "self_checkout", "online");

    /** One line, with the quantity in thousandths. A return has negative values. */
    public record Line(
            int number,
            int productId,
            @Nullable Integer promotionId,
            long quantity,
            long netCents,
            long discountCents,
            long costCents) {
        public Line withCost(long newCostCents) {
            return new Line(number, productId, promotionId, quantity, netCents, discountCents, newCostCents);
        }
    }

    /** Appends the rows of {@link #toRow}, without an object for each value. */
    void appendRows(RowGroupWriter writer) {
        long epochDay = soldAt.toLocalDate().toEpochDay();
        long epochMicros = ColumnWriter.toEpochMicros(soldAt);
        for (Line line : lines) {
            writer.getColumn(0).appendLong(siteId);
            writer.getColumn(1).appendLong(id);
            writer.getColumn(2).appendLong(line.number());
            writer.getColumn(3).appendLong(epochDay);
            writer.getColumn(4).appendLong(epochMicros);
            writer.getColumn(5).appendLong(line.productId());
            writer.getColumn(6).appendNullable(line.promotionId());
            writer.getColumn(7).appendNullable(customerId);
            writer.getColumn(8).appendText(channel);
            writer.getColumn(9).appendLong(line.quantity());
            writer.getColumn(10).appendLong(line.netCents());
            writer.getColumn(11).appendLong(line.discountCents());
            writer.getColumn(12).appendLong(line.costCents());
            writer.endRow();
        }
    }

    public Row toRow(Line line) {
        return Row.of(
                "sales",
                siteId,
                id,
                line.number(),
                soldAt.toLocalDate(),
                soldAt,
                line.productId(),
                line.promotionId(),
                customerId,
                channel,
                Row.toQuantity(line.quantity()),
                Row.toAmount(line.netCents()),
                Row.toAmount(line.discountCents()),
                Row.toAmount(line.costCents()));
    }
}
