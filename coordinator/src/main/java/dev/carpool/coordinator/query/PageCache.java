package dev.carpool.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The decoded pages that the cursors of all sessions are reading, within one budget. An evicted page is read again. */
public final class PageCache {
    private static final int VALUE_OVERHEAD_BYTES = 48;

    private final Cache<ResultPage.Key, List<List<@Nullable String>>> pages;

    PageCache(long maxBytes) {
        pages = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(Duration.ofMinutes(5))
                .maximumWeight(maxBytes)
                .weigher((ResultPage.Key _, List<List<@Nullable String>> rows) -> Math.clamp(
                        rows.stream().mapToLong(PageCache::estimateBytes).sum(), 1, Integer.MAX_VALUE))
                .build();
    }

    public static long estimateBytes(List<@Nullable String> row) {
        long byteCount = VALUE_OVERHEAD_BYTES;
        for (String value : row) {
            byteCount += VALUE_OVERHEAD_BYTES + (value == null ? 0 : 2L * value.length());
        }
        return byteCount;
    }

    /** Returns a cached page, or else the reader's, which must fill the reservation. The reader may block, so it runs outside the cache's locks. */
    public List<List<@Nullable String>> getPage(
            ResultHandle result,
            int pageIndex,
            PageReservation reservation,
            Supplier<List<List<@Nullable String>>> reader) {
        ResultPage.Key key = new ResultPage.Key(result.resultId(), pageIndex);
        List<List<@Nullable String>> rows = pages.getIfPresent(key);
        if (rows != null) {
            if (PageReservation.isLarge(rows)) {
                reservation.reservePage(result);
            }
            return rows;
        }
        rows = reader.get();
        pages.put(key, rows);
        return rows;
    }

    public void releasePage(ResultPage.Key key) {
        pages.invalidate(key);
    }
}
