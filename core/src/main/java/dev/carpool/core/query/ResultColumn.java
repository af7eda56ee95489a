package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.catalog.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of an answer, a view or a temporary table.
 *
 * @param timePrecision the fractional digits that the type declares for a time, timestamp or interval, if under 6
 * @param intervalUnit the last field of an interval type's qualifier, such as "day"
 * @param numericModifiers the declared precision and scale of a numeric, if its type cannot hold them
 */
public record ResultColumn(
        String name,
        SqlType type,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer timePrecision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String intervalUnit,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> numericModifiers) {
    public ResultColumn(String name, SqlType type) {
        this(name, type, null, null, null);
    }

    public ResultColumn withName(String newName) {
        return new ResultColumn(newName, type, timePrecision, intervalUnit, numericModifiers);
    }
}
