package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.query.QueryContext;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConstantRowsTest {
    @Test
    void leavesACastToAnEnumToAQuery() {
        QueryContext context = new QueryContext(0, "UTC", List.of());

        assertThat(ConstantRows.evaluateRow("'gold'::text", context)).contains(List.of("gold"));
        assertThat(ConstantRows.evaluateRow("'gold'::tier", context)).isEmpty();
    }
}
