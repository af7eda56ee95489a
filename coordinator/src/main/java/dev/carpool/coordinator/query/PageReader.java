package dev.carpool.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the pages of finished queries for clients. */
final class PageReader {
    private static final Duration PAGE_RETRY_PERIOD = Duration.ofSeconds(5);
    private static final Duration PAGE_RETRY_INTERVAL = Duration.ofMillis(100);

    /** One attempt uses at most this much of the period. A longer one may have spanned a pause of this process. */
    private static final Duration MAX_COUNTED_ATTEMPT = Duration.ofSeconds(2);

    /** Within this time after a read has given up on some hubs, other reads do not wait for them. */
    private static final Duration HUB_FAILURE_EXPIRY = Duration.ofSeconds(30);

    /** How often one result may lose its hubs and be computed again. */
    private static final int MAX_REPLACEMENT_COUNT = 8;

    private static final Duration FIRST_PAGE_EXPIRY = Duration.ofSeconds(10);
    private static final long MAX_FIRST_PAGE_BYTES = 16 << 20;
    private static final int PAGE_OVERHEAD_BYTES = 256;

    /** The pages that came with the hubs' replies, until their first read. Only a committed outcome names their keys. */
    private final Cache<ResultPage.Key, ResultPage> firstPages = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(FIRST_PAGE_EXPIRY)
            .maximumWeight(MAX_FIRST_PAGE_BYTES)
            .weigher((ResultPage.Key _, ResultPage page) -> PAGE_OVERHEAD_BYTES + page.payload().length)
            .build();

    private final Map<String, Long> failedAtNanosByHub = new ConcurrentHashMap<>();
    private final ResultReader resultReader;
    private final LongSupplier nanoClock;

    PageReader(ResultReader resultReader, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.resultReader = resultReader;
    }

    void addFirstPage(ResultPage page) {
        firstPages.put(page.key(), page);
    }

    /** Like {@link #readPage}, but if no reachable hub holds the page, it reads the identical result that {@code recomputer} returns. */
    List<List<@Nullable String>> readOrRecomputePage(
            Outcome.Succeeded outcome,
            int pageIndex,
            Function<Outcome.Succeeded, Optional<Outcome.Succeeded>> recomputer) {
        Outcome.Succeeded current = outcome;
        for (int replacementCount = 0; ; replacementCount++) {
            try {
                return readPage(current.answer().result(), pageIndex);
            } catch (CarpoolException e) {
                boolean isLost = e instanceof ResultReader.CopiesUnreachableException
                        || e.getCode() == ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE
                        || e.getCode() == ErrorCode.DATA_CORRUPTED;
                if (!isLost || replacementCount == MAX_REPLACEMENT_COUNT) {
                    throw e;
                }
                current = recomputer.apply(current).orElseThrow(() -> e);
            }
        }
    }

    /** Returns one page in PostgreSQL's text format, or throws OBJECT_NOT_IN_PREREQUISITE_STATE if it is gone. */
    List<List<@Nullable String>> readPage(ResultHandle result, int pageIndex) {
        ResultPage.Key key = new ResultPage.Key(result.resultId(), pageIndex);
        ResultPage firstPage = firstPages.asMap().remove(key);
        if (firstPage != null && firstPage.isIntact(key, result.digest())) {
            return firstPage.decodeRows(key, result.digest());
        }
        long startNanos = nanoClock.getAsLong();
        long retryNanos = haveFailedRecently(result.hubs(), startNanos) ? -1 : PAGE_RETRY_PERIOD.toNanos();
        try {
            return CarpoolException.joinOrThrow(readPageWithRetries(result, pageIndex, startNanos, retryNanos));
        } catch (ResultReader.CopiesUnreachableException e) {
            result.hubs().forEach(hub -> failedAtNanosByHub.put(hub, nanoClock.getAsLong()));
            throw e;
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.UNDEFINED_OBJECT) {
                throw e;
            }
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "The query succeeded, but no hub holds its rows any more: " + e.getMessage(),
                    e);
        }
    }

    private boolean haveFailedRecently(List<String> hubs, long nowNanos) {
        return !hubs.isEmpty()
                && hubs.stream()
                        .map(failedAtNanosByHub::get)
                        .allMatch(nanos -> nanos != null && nowNanos - nanos < HUB_FAILURE_EXPIRY.toNanos());
    }

    /** Retries while no hub is connected, because a PostgreSQL client cannot ask for a page again. */
    private CompletableFuture<List<List<@Nullable String>>> readPageWithRetries(
            ResultHandle result, int pageIndex, long startNanos, long remainingNanos) {
        return resultReader.readPage(result, pageIndex).exceptionallyCompose(error -> {
            long nowNanos = nanoClock.getAsLong();
            long nextRemainingNanos = remainingNanos - Math.min(nowNanos - startNanos, MAX_COUNTED_ATTEMPT.toNanos());
            if (CarpoolException.from(error).getCode() != ErrorCode.CONNECTION_FAILURE || nextRemainingNanos < 0) {
                return CompletableFuture.failedFuture(error);
            }
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, PAGE_RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .thenComposeAsync(_ -> readPageWithRetries(result, pageIndex, nowNanos, nextRemainingNanos));
        });
    }
}
