package dev.carpool.coordinator.schedule;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads stored results from the hubs. It works on any coordinator. */
public interface ResultReader {
    /** Returns the rows of one page, from any hub that holds them. Values are in PostgreSQL's text format. */
    CompletableFuture<List<List<@Nullable String>>> readPage(ResultHandle result, int pageIndex);
}
