package dev.carpool.hub.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.hub.standby.EvaluateFragment.Reply;
import dev.carpool.hub.standby.EvaluateFragment.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResultMirrorTest implements Standbys {
    private final List<EvaluateFragment> requests = new ArrayList<>();
    private long nanos;
    private long resultBytes = 100_000;
    private final ResultMirror mirror = new ResultMirror(this, () -> nanos);
    private Status status = Status.EVALUATED;

    @Override
    public List<IntRanges> groupByPrimary(IntRanges sites) {
        return List.of(sites);
    }

    @Override
    public Optional<String> findStandby(IntRanges sites) {
        return Optional.of("hub-2");
    }

    @Override
    public CompletableFuture<Reply> evaluateFragment(String hub, EvaluateFragment request) {
        requests.add(request);
        return CompletableFuture.completedFuture(Reply.withoutRows(status));
    }

    @Test
    void repeatsOnlyTheReadsThatHaveBecomeCheapAtTheLatestVersion() {
        recordReads("kept", 1, 100, 2);
        recordReads("single", 2, 100);
        recordReads("cheap", 3, 10, 1);
        recordReads("expensive", 4, 100, 90);
        resultBytes++;
        recordReads("large", 4, 100, 2);
        mirror.repeatReads(() -> true);

        assertThat(requests).singleElement().satisfies(request -> {
            assertThat(request.slice()).isEqualTo(createSlice("kept"));
            assertThat(request.version()).isEqualTo(4);
            assertThat(request.returnsRows()).isFalse();
        });
    }

    @Test
    void repeatsAReadOnceInEachInterval() {
        recordReads("kept", 1, 100, 2, 2);
        mirror.repeatReads(() -> true);
        assertThat(requests).hasSize(1);

        nanos += ResultMirror.REPEAT_INTERVAL.toNanos();
        recordReads("kept", 2, 2, 2);
        mirror.repeatReads(() -> true);
        assertThat(requests).hasSize(2);
    }

    @Test
    void readWaitsForTheEndOfABurstAndForAnIdleStandby() {
        recordReads("kept", 1, 100, 2);
        mirror.repeatReads(() -> false);
        assertThat(requests).isEmpty();

        status = Status.NOT_READY;
        mirror.repeatReads(() -> true);
        status = Status.EVALUATED;
        mirror.repeatReads(() -> true);
        mirror.repeatReads(() -> true);
        assertThat(requests).hasSize(2);
    }

    private void recordReads(String table, long version, long... cpuTimesMs) {
        for (long cpuMs : cpuTimesMs) {
            mirror.recordRead(
                    new ColumnRead(createSlice(table), FragmentUse.ALL_ROWS, version, List.of()),
                    Duration.ofMillis(cpuMs).toNanos(),
                    resultBytes);
        }
    }

    private static Slice createSlice(String table) {
        return new Slice(
                new AggregateDefinition(new Source.Table(table), List.of(), List.of(), List.of(), List.of()),
                IntRanges.of(1),
                IntRanges.ALL);
    }
}
