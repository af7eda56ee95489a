package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FilterEvaluatorTest {
    private static final IntRanges SITES = IntRanges.range(1, 4);

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endlessFilterDelaysNoOtherAndEndsOnceNobodyAsksForIt() throws InterruptedException {
        AtomicLong nanos = new AtomicLong();
        try (Database database = Database.openInMemory();
                WorkerPool workers = new WorkerPool(2)) {
            FilterEvaluator evaluator = new FilterEvaluator(
                    Catalog.of(List.of()),
                    _ -> new CompletableFuture<>(),
                    new HubExecutor.Resources(
                            database, database, workers, new MemoryPool(1 << 20), nanos::get, () -> false));
            ResolveFilters request = new ResolveFilters(
                    1,
                    SITES,
                    List.of(
                            createFilter("({0} < (SELECT max(hash(range)) FROM range(1000000000000000)))"),
                            createFilter("({0} = 2)")));

            List<ResolveFilters.Selection> selections;
            do {
                selections = evaluator.resolveFilters(request).join().selections();
            } while (selections.getLast().failure() != null);

            assertThat(selections.getFirst().failure().code()).isEqualTo(ErrorCode.INSUFFICIENT_RESOURCES);
            assertThat(selections.getLast().values()).isEqualTo(IntRanges.of(2));
            assertThat(workers.getIdleCount()).isEqualTo(workers.getWorkerCount() - 1);
            nanos.addAndGet(Duration.ofMinutes(1).toNanos());
            while (workers.getWorkerCount() > 2 || workers.getIdleCount() < 2) {
                Thread.sleep(10);
            }
        }
    }

    private static FragmentFilter createFilter(String template) {
        return new FragmentFilter(
                FragmentFilter.Domain.SITES,
                List.of(new Expression.Call("f", template, List.of(AggregateRows.SITE), SqlType.BOOLEAN, false)));
    }
}
