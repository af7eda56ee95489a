package dev.carpool.gateway.session;

import dev.carpool.protocol.PageValues;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the pages of a result, of which other threads prepare the next few. */
final class PagePrefetcher<T> implements Iterator<T> {
    private static final int MAX_PENDING_COUNT = 4;

    private final Source source;
    private final Function<PageValues, T> encoder;
    private final Queue<CompletableFuture<Optional<T>>> pendingPages = new ArrayDeque<>();
    private int nextIndex;

    /** The pages of a result. Only {@link #tryReadPage} is called on other threads. */
    interface Source {
        int getPageCount();

        /** Throws if the statement must not continue. */
        void checkAccess();

        boolean hasLargePage();

        /** Makes one attempt. */
        List<List<@Nullable String>> tryReadPage(int pageIndex);

        /** Waits through an outage, and keeps the reservation of a large page. */
        List<List<@Nullable String>> readPage(int pageIndex);
    }

    PagePrefetcher(Source source, int startIndex, Function<PageValues, T> encoder) {
        this.source = source;
        nextIndex = startIndex;
        this.encoder = encoder;
    }

    @Override
    public boolean hasNext() {
        return nextIndex < source.getPageCount();
    }

    @Override
    public T next() {
        source.checkAccess();
        if (source.hasLargePage()) {
            return encodePage(source.readPage(nextIndex++));
        }
        while (pendingPages.size() < MAX_PENDING_COUNT && nextIndex + pendingPages.size() < source.getPageCount()) {
            int pageIndex = nextIndex + pendingPages.size();
            // Encoding does not yield, so it must not occupy the carrier threads of the other sessions.
            pendingPages.add(
                    CompletableFuture.supplyAsync(() -> source.tryReadPage(pageIndex), Thread::startVirtualThread)
                            .thenApplyAsync(rows -> Optional.of(encodePage(rows)))
                            .exceptionally(_ -> Optional.empty()));
        }
        Optional<T> prefetched = pendingPages.remove().join();
        int pageIndex = nextIndex++;
        return prefetched.orElseGet(() -> encodePage(source.readPage(pageIndex)));
    }

    private T encodePage(List<List<@Nullable String>> rows) {
        return encoder.apply(PageValues.fromRows(rows));
    }
}
