package dev.carpool.coordinator.schedule;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads stored results from the hubs. It works on any coordinator. */
public interface ResultReader {
    /** Returns the rows of one page, from any hub that holds them. Values are in PostgreSQL's text format. */
    CompletableFuture<List<List<@Nullable String>>> readPage(ResultHandle result, int pageIndex);

    /** Some hubs have replied without the page, and the others are unreachable. */
    final class CopiesUnreachableException extends CarpoolException {
        private static final long serialVersionUID = 1;

        public CopiesUnreachableException(CarpoolException cause) {
            super(ErrorCode.CONNECTION_FAILURE, "No reachable hub holds the rows: " + cause.getMessage(), cause);
        }
    }
}
