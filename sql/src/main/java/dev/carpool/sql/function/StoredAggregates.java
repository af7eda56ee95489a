package dev.carpool.sql.function;

import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;

/** Tells which stored aggregates an upgrade can outdate. */
public final class StoredAggregates {
    private StoredAggregates() {}

    /**
     * Returns whether a definition may call a function of {@link PostgresFunctions}. The correction of such a function changes
     * the cells, but not the definition that identifies them.
     */
    public static boolean callsJavaFunction(AggregateDefinition definition) {
        return Json.toText(definition).contains(JavaCall.SQL_FUNCTION_NAME + "(");
    }
}
