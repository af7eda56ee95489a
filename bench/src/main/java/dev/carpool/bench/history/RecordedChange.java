package dev.carpool.bench.history;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One change of a transaction, as the write API takes it. Values are in PostgreSQL's text format. */
public record RecordedChange(String table, String operation, Map<String, @Nullable String> row) {
    public static final String UPSERT = "upsert";
    public static final String DELETE = "delete";
}
