package dev.carpool.bench.data;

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
