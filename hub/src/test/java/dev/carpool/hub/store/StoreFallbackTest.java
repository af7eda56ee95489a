package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingDefinitions.DAILY_MAX;
import static dev.carpool.hub.store.TestingDefinitions.FINE;
import static dev.carpool.hub.store.TestingDefinitions.TOTAL;
import static dev.carpool.hub.store.TestingHub.SITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.ShardReader;
import dev.carpool.hub.link.SitesUnavailableException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shared and retained data only saves bytes, so a read does without it when it fails or grows too large. */
class StoreFallbackTest {
    private static final Slice SHARED_AGGREGATE = new Slice(DAILY_MAX, SITES, IntRanges.ALL);
    private static final Slice FINE_SLICE = new Slice(FINE, SITES, IntRanges.ALL);
    private static final int CHANGED_DAY = 3;

    /** The version, the weight and four columns. */
    private static final int CHANGE_BYTES = 6 * Long.BYTES;

    private final TestingSources sources = new TestingSources(1, SITES, 400);

    @TempDir
    private Path directory;

    private TestingHub hub;

    @AfterEach
    void closeHub() {
        hub.close();
    }

    @ParameterizedTest
    @EnumSource(
            names = {"NUMERIC_VALUE_OUT_OF_RANGE", "STATEMENT_TOO_COMPLEX", "PROGRAM_LIMIT_EXCEEDED", "OUT_OF_MEMORY"})
    void errorOfASharedAggregateFailsOnlyTheFragmentThatCausesIt(ErrorCode code) {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        hub.verifyRead(SHARED_AGGREGATE, 1);
        long version = sources.insert(2, CHANGED_DAY);
        hub.gateway.transferErrors =
                (definition, dates) -> definition.equals(DAILY_MAX) && dates.contains(CHANGED_DAY) ? code : null;

        hub.verifyRead(SHARED_AGGREGATE, new Slice(TOTAL, SITES, IntRanges.ALL), version);

        assertThat(hub.store.getRetained()).containsExactly(new Slice(DAILY_MAX, IntRanges.of(1, 3), IntRanges.ALL));
        assertThatThrownBy(() -> hub.verifyRead(SHARED_AGGREGATE, version))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(code));
    }

    @Test
    void segmentThatExceedsItsShareOfTheHeapIsNotCopied() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory, TestingDefinitions.CATALOG, 4);

        hub.verifyRead(new Slice(TestingDefinitions.FINE, TestingHub.SITES, IntRanges.ALL), 1);

        assertThat(hub.gateway.columnRequests).isEmpty();
    }

    @Test
    void errorOnOneDateFailsNoReadOfOtherDates() {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        hub.verifyRead(SHARED_AGGREGATE, 1);
        sources.insert(2, CHANGED_DAY);
        long version = sources.insert(2, CHANGED_DAY + 1);
        hub.gateway.transferErrors =
                (_, dates) -> dates.contains(CHANGED_DAY) ? ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE : null;

        hub.verifyRead(new Slice(DAILY_MAX, SITES, IntRanges.of(CHANGED_DAY + 1)), version);
    }

    @ParameterizedTest
    @EnumSource(names = {"PROGRAM_LIMIT_EXCEEDED", "OUT_OF_MEMORY", "DISK_FULL"})
    void changesThatTheSiteCannotSendCostOnlyTheirDates(ErrorCode code) {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        hub.verifyRead(FINE_SLICE, 1);
        hub.gateway.changeLogError = code;

        verifyOnlyTheChangedDayIsTransferred(sources.insert(2, CHANGED_DAY));
        hub.verifyRead(FINE_SLICE, 1);
    }

    @Test
    void changesAboveTheByteLimitDoNotEnterTheLog() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        hub.verifyRead(FINE_SLICE, 1);

        verifyOnlyTheChangedDayIsTransferred(insertRows(TestingHub.MAX_CHANGE_BYTES / CHANGE_BYTES + 1));

        assertThat(getSales().getLog().getRowCount()).isZero();
    }

    @Test
    void logStaysBoundedWithoutMaintenance() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        hub.verifyRead(FINE_SLICE, 1);

        for (int round = 0; round < 5; round++) {
            hub.verifyRead(FINE_SLICE, insertRows(TestingHub.MAX_CHANGE_BYTES / CHANGE_BYTES - 1));
            assertThat(getSales().getLog().getRowCount() * CHANGE_BYTES).isLessThan(3L * TestingHub.MAX_CHANGE_BYTES);
        }
    }

    @Test
    void edgesOfAMovingBoundDoNotAccumulate() {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        List<Slice> slices = IntStream.range(0, 9)
                .mapToObj(hour -> new Expression.Call(
                        ">=",
                        "({0} >= {1})",
                        List.of(TestingDefinitions.DAY, new Expression.Literal("" + hour, SqlType.TIMESTAMP)),
                        SqlType.BOOLEAN,
                        false))
                .map(bound -> new Slice(TOTAL.withPredicate(List.of(bound)), IntRanges.of(1), IntRanges.ALL))
                .toList();
        for (Slice slice : slices) {
            hub.nanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
            try (ShardReader.SharedAggregateLease lease = hub.acquire(slice, List.of(slice), 1)) {
                lease.read(new WindowPlan.FragmentPlan(slice, 0)).join();
            }
        }

        hub.store.evictSegments();

        assertThat(hub.store.getRetained().stream().map(slices::indexOf)).containsExactlyInAnyOrder(5, 6, 7, 8);
    }

    @Test
    void leastRecentlyReadDefinitionsLeaveTheHeap() {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        List<Slice> slices = IntStream.range(0, 4)
                .mapToObj(index -> new Expression.Call(
                        "=",
                        "({0} = {1}" + " ".repeat((int) Evictor.MAX_DEFINITION_BYTES / 3) + ")",
                        List.of(TestingDefinitions.RECEIPT, new Expression.Literal("" + index, SqlType.INTEGER)),
                        SqlType.BOOLEAN,
                        false))
                .map(conjunct -> new AggregateDefinition(TOTAL.source(), List.of(conjunct), List.of(), List.of()))
                .map(definition -> new Slice(definition, IntRanges.of(1), IntRanges.ALL))
                .toList();
        for (Slice slice : slices) {
            hub.nanos.incrementAndGet();
            try (ShardReader.SharedAggregateLease lease = hub.acquire(slice, List.of(slice), 1)) {
                lease.read(new WindowPlan.FragmentPlan(slice, 0)).join();
            }
        }

        hub.store.evictSegments();

        assertThat(hub.store.getRetained().stream().map(slices::indexOf)).containsExactlyInAnyOrder(2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingTheLeaseInterruptsAnEndlessExpression(boolean runsInSql) throws InterruptedException {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        hub.verifyRead(FINE_SLICE, 1);
        // The columnar engine evaluates a function of one column on its dictionary, and leaves others to SQL.
        Expression endless = new Expression.Call(
                "f",
                "({0} + {1} < (SELECT max(hash(range)) FROM range(1000000000000000)))",
                List.of(
                        TestingDefinitions.PRODUCT,
                        runsInSql ? TestingDefinitions.CHANNEL : TestingDefinitions.PRODUCT),
                SqlType.BOOLEAN,
                false);
        Slice slice = new Slice(
                new AggregateDefinition(TOTAL.source(), List.of(endless), List.of(), List.of()), SITES, IntRanges.ALL);
        CompletableFuture<?> read;
        try (ShardReader.SharedAggregateLease lease = hub.acquire(slice, List.of(slice), 1)) {
            read = lease.read(new WindowPlan.FragmentPlan(slice, 0));
            Thread.sleep(500);
        }

        assertThatThrownBy(() -> read.get(60, TimeUnit.SECONDS))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);
    }

    @Test
    void dataOfAReplacedIncarnationDoesNotServeItsOfflineSite() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        long version = sources.insert(2, CHANGED_DAY);
        hub.verifyRead(FINE_SLICE, version);
        sources.restore(2);
        hub.gateway.knownIncarnations.put(2, sources.incarnations.get(2));
        hub.gateway.connectedSites = IntRanges.of(1, 3);

        assertThatThrownBy(() -> hub.verifyRead(FINE_SLICE, version))
                .isInstanceOfSatisfying(
                        SitesUnavailableException.class,
                        error -> assertThat(error.getReadableVersion()).isZero());
    }

    private void verifyOnlyTheChangedDayIsTransferred(long version) {
        hub.gateway.columnRequests.clear();
        hub.verifyRead(FINE_SLICE, version);
        assertThat(hub.gateway.columnRequests)
                .singleElement()
                .satisfies(request -> assertThat(request.ranges())
                        .singleElement()
                        .matches(
                                dates -> dates.contains(CHANGED_DAY) && !dates.contains(TestingSources.DAY_COUNT - 1)));
    }

    private long insertRows(int rowCount) {
        long version = sources.getVersion() + 1;
        sources.changes.addAll(LongStream.range(1, rowCount)
                .mapToObj(index -> new TestingSources.Change(
                        version, 1, new TestingSources.Row(2, List.of((long) CHANGED_DAY, 1L, 1L, 1L, index))))
                .toList());
        return sources.insert(2, CHANGED_DAY);
    }

    private TableReplica getSales() {
        return hub.store.getSites().getSite(2).store().getState().getTable("sales");
    }
}
