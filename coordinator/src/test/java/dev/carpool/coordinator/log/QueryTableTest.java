package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryTableTest {
    private static final Outcome SUCCESS = new Outcome.Succeeded(
            5,
            List.of(new ResultColumn("total", SqlType.numeric(10, 2))),
            new QueryOutcome(77, 61_000, IntRanges.of(3), new ResultHandle("r1", List.of("hub-1"), 1, 1, 9)));

    private final QueryTable table = new QueryTable();

    @Test
    void idempotencyKeysAreScopedToTheUser() {
        table.apply(createSubmit("ann", "key"), 1);
        table.apply(createSubmit("bob", "key"), 1);

        assertThat(table.apply(createSubmit("ann", "key"), 2)).isEmpty();
        assertThat(table.findQueryId("ann", "key")).contains(1L);
        assertThat(table.findQueryId("bob", "key")).contains(2L);
        assertThat(table.getActiveSlotsByUser()).isEqualTo(Map.of("ann", 1, "bob", 1));
    }

    @Test
    void firstOutcomeWins() {
        table.apply(createSubmit("ann", "key"), 1);
        table.apply(new Command.Finish(1, 1, 0, SUCCESS), 1);
        table.apply(new Command.Cancel(1, 6), 1);
        table.apply(new Command.Finish(1, 2, 0, new Outcome.Failed(7, ErrorCode.IO_ERROR, "late")), 2);

        assertThat(table.findQuery(1)).contains(new QueryRecord.Finished(1, "ann", "key", SUCCESS));
        assertThat(table.getActiveSlotsByUser()).isEmpty();
    }

    @Test
    void outcomeOfDeposedLeaderIsIgnored() {
        table.apply(createSubmit("ann", "key"), 1);

        assertThat(table.apply(new Command.Finish(1, 1, 0, SUCCESS), 2)).isEmpty();
        assertThat(table.getActiveCount()).isEqualTo(1);
    }

    @Test
    void expiryFollowsCompletionOrderAndIsIdempotent() {
        Stream.of("a", "b", "c").forEach(key -> table.apply(createSubmit("ann", key), 1));
        table.apply(new Command.Cancel(3, 0), 1);
        table.apply(new Command.Cancel(2, 0), 1);
        table.apply(new Command.Expire(1), 1);
        table.apply(new Command.Expire(1), 1);

        assertThat(table.findQuery(3)).isEmpty();
        assertThat(table.findQueryId("ann", "c")).isEmpty();
        assertThat(table.findQuery(2)).isPresent();
        assertThat(table.apply(createSubmit("ann", "c"), 1).orElseThrow().queryId())
                .isEqualTo(4);
    }

    @Test
    void replicaRestoredFromSnapshotsMatchesReplicaThatAppliedEverything() throws IOException {
        Random random = new Random(7);
        QueryTable replica = new QueryTable();
        for (int step = 0; step < 500; step++) {
            long queryId = 1L + random.nextInt(step / 2 + 1);
            Command command = switch (random.nextInt(6)) {
                case 0 -> new Command.Cancel(queryId, step);
                case 1 -> new Command.Finish(queryId, 1, 0, SUCCESS);
                case 2 -> new Command.Expire(random.nextInt(step / 10 + 1));
                case 3 -> new Command.Barrier();
                default -> createSubmit("user" + random.nextInt(3), "key" + random.nextInt(100));
            };
            table.apply(command, 1);
            byte[] entry = LogFormat.encodeEntry(List.of(LogFormat.encodeCommand(command)));
            replica.apply(LogFormat.decodeEntry(new ByteArrayInputStream(entry)).getFirst(), 1);
            if (step % 50 == 0) {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                LogFormat.writeSnapshot(replica.createSnapshot(), output);
                replica = new QueryTable();
                replica.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(output.toByteArray())));
            }
        }

        assertThat(table.getRetainedCount()).isPositive();
        assertThat(replica.createSnapshot()).isEqualTo(table.createSnapshot());
        assertThat(replica.getActiveSlotsByUser()).isEqualTo(table.getActiveSlotsByUser());
    }

    @Test
    void unknownFormatVersionIsRefused() {
        assertThatThrownBy(() -> LogFormat.decodeEntry(new ByteArrayInputStream(new byte[] {9})))
                .isInstanceOfSatisfying(
                        CarpoolException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
    }

    private static Command createSubmit(String userName, String key) {
        QueryContext context = new QueryContext(1, "UTC", List.of(new QueryContext.Parameter(null, SqlType.DATE)));
        return new Command.Submit(new Submission(userName, key, "SELECT $1", ExplainMode.NONE, context, 0, 0, 1000));
    }
}
