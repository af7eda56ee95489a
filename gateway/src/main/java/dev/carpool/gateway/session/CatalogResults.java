package dev.carpool.gateway.session;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows of a session's catalog queries against its memory, since they stay on the heap until they are read. */
final class CatalogResults {
    private static final int ROW_BYTES = 40;
    private static final int VALUE_BYTES = 40;

    private final SessionMemory.Account memory;
    private final NamedObjects<Portal> portals;
    private final List<CountedRows> results = new ArrayList<>();

    private record CountedRows(Iterator<?> rows, long byteCount) {}

    CatalogResults(SessionMemory.Account memory, NamedObjects<Portal> portals) {
        this.memory = memory;
        this.portals = portals;
    }

    /** Counts the rows until a {@link #releaseUnusedRows} finds them in no portal. Throws OUT_OF_MEMORY if they do not fit. */
    Iterator<List<@Nullable String>> holdRows(List<List<@Nullable String>> rows) {
        releaseUnusedRows();
        long byteCount = (long) ROW_BYTES * rows.size()
                + rows.stream()
                        .flatMap(List::stream)
                        .mapToLong(value -> value == null ? Integer.BYTES : VALUE_BYTES + value.length())
                        .sum();
        memory.addBytes(byteCount);
        Iterator<List<@Nullable String>> iterator = rows.iterator();
        results.add(new CountedRows(iterator, byteCount));
        return iterator;
    }

    /** Call it between statements. */
    void releaseUnusedRows() {
        for (CountedRows result : List.copyOf(results)) {
            if (portals.streamObjects().noneMatch(portal -> portal.holdsRows(result.rows()))) {
                results.remove(result);
                memory.addBytes(-result.byteCount());
            }
        }
    }
}
