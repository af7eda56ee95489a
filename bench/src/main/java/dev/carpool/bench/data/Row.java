package dev.carpool.bench.data;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of one of Bodega's tables, with its values in column order. */
public record Row(String table, List<@Nullable Object> values) {
    static Row of(String table, @Nullable Object... values) {
        return new Row(table, Arrays.<@Nullable Object>asList(values));
    }

    static BigDecimal toAmount(long cents) {
        return BigDecimal.valueOf(cents, 2);
    }

    static BigDecimal toQuantity(long thousandths) {
        return BigDecimal.valueOf(thousandths, 3);
    }
}
