package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every answer has the rows that its saved tables have at its snapshot version. */
class TableVersionTest {
    private static final View TABLE = View.createTable(
            "budget",
            "ann",
            List.of(new ResultColumn("n", SqlType.INTEGER)),
            SavedTable.createEmpty(List.of(), List.of()));

    private final QueryTable log = new QueryTable();

    @Test
    void queryRunsAgainIfItsTableChangedBelowItsSnapshot() {
        writeRows(1);
        long queryId = submitQuery(readNamespace(), 0);
        writeRows(2);

        assertThat(finishQuery(queryId, 500)).isEmpty();
        writeRows(3);
        assertThat(getSubmission(queryId).pinnedVersion()).isEqualTo(500);
        assertThat(getRowCount(queryId)).isEqualTo(2);
        assertThat(finishQuery(queryId, 500)).isPresent();
    }

    @Test
    void changeAboveTheSnapshotLeavesTheAnswerValid() {
        writeRows(1);
        long queryId = submitQuery(readNamespace(), 0);
        finishQuery(submitQuery(Namespace.TABLES, 0), 500);
        writeRows(2);

        assertThat(finishQuery(queryId, 500)).isPresent();
        assertThat(readNamespace().getTableVersion()).isEqualTo(501);
    }

    @Test
    void submissionGetsTheLatestRowsOrThoseOfItsPinnedVersion() {
        writeRows(1);
        Namespace outdated = readNamespace();
        finishQuery(submitQuery(outdated, 0), 500);
        writeRows(2);

        assertThat(getRowCount(submitQuery(outdated, 0))).isEqualTo(2);
        assertThat(getRowCount(submitQuery(readNamespace(), 500))).isEqualTo(1);
    }

    @Test
    void snapshotBeforeTheHistoryFails() {
        writeRows(1);
        for (int version = 500; version < 600; version++) {
            finishQuery(submitQuery(Namespace.TABLES, 0), version);
            writeRows(version);
        }

        assertThat(finishQuery(submitQuery(readNamespace(), 500), 500))
                .get()
                .extracting(query -> ((Outcome.Failed) ((QueryRecord.Finished) query).outcome()).code())
                .isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    }

    @Test
    void outcomeOfAChangeIsKnownAfterLaterOnesAndASnapshot() throws IOException {
        Command.ChangeViews winner = createChange(1);
        Command.ChangeViews loser = createChange(2);
        log.apply(winner, 1);
        log.apply(loser, 1);
        writeRows(3);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(log.createSnapshot(), bytes);
        ViewState restored = LogFormat.readSnapshot(new ByteArrayInputStream(bytes.toByteArray()))
                .views();

        assertThat(restored).isEqualTo(log.getViews());
        assertThat(restored.findOutcome(winner)).contains(true);
        assertThat(restored.findOutcome(loser)).contains(false);
    }

    @Test
    void newestReplacedFilesAreKeptWithinThePeriodAndTheQuota() {
        for (int rowCount = 1; rowCount <= 4; rowCount++) {
            finishQuery(submitQuery(Namespace.TABLES, 0), 100L * rowCount);
            writeRows(rowCount);
        }

        assertThat(log.getViews().selectPastFiles(200, _ -> 100))
                .extracting(TableFile::rowCount)
                .containsOnly(1, 2, 3);
        assertThat(log.getViews().selectPastFiles(201, _ -> 100))
                .extracting(TableFile::rowCount)
                .containsOnly(2, 3);
        assertThat(log.getViews().selectPastFiles(0, _ -> 15))
                .extracting(TableFile::rowCount)
                .containsOnly(3);
    }

    @Test
    void forgottenRedefinitionsRaiseTheVersionOfEveryName() {
        Map<String, Long> versions = LongStream.rangeClosed(1, Redefinitions.MAX_NAME_COUNT)
                .boxed()
                .collect(Collectors.toMap(version -> "v" + version, version -> version));
        writeRows(1);

        Redefinitions next = new Redefinitions(0, versions).addViewChanges(log.getViews(), ViewState.INITIAL, 50_000);

        assertThat(next.getVersion("budget")).isEqualTo(50_000);
        assertThat(next.versionsByName()).hasSizeLessThanOrEqualTo(Redefinitions.MAX_NAME_COUNT);
        assertThat(versions)
                .allSatisfy((name, version) -> assertThat(Math.max(next.minVersion(), next.getVersion(name)))
                        .isGreaterThanOrEqualTo(version));
    }

    @Test
    void nameThatIsReplacedWhileAQueryRunsCountsAsReplacedAboveItsAnswer() {
        writeRows(1);
        long queryId = submitQuery(readNamespace(), 0);
        log.apply(new Command.ChangeViews(log.getViews().version(), List.of(TABLE.name()), List.of(), null, 9), 1);

        assertThat(finishQuery(queryId, 500)).isPresent();

        assertThat(log.getRedefinitions().getVersion(TABLE.name())).isEqualTo(501);
    }

    private Command.ChangeViews createChange(int rowCount) {
        SavedTable rows =
                TABLE.getTable().withUncommittedFiles(List.of(new TableFile(new UUID(0, rowCount), rowCount, 8)));
        return new Command.ChangeViews(
                log.getViews().version(), List.of(), List.of(TABLE.withTable(rows)), null, rowCount);
    }

    private void writeRows(int rowCount) {
        log.apply(createChange(rowCount), 1);
    }

    private Namespace readNamespace() {
        View table = log.getViews().viewsByName().get(TABLE.name());
        return Namespace.TABLES.withViews(
                log.getViews().definitionVersion(),
                Map.of(TABLE.name(), table.withTable(table.getTable().withoutHistory())));
    }

    private long submitQuery(Namespace namespace, long pinnedVersion) {
        QueryContext context = new QueryContext(1, "UTC", List.of(), namespace);
        String key = "key " + (log.getFinishedCount() + log.getActiveCount());
        return log.apply(
                        new Command.Submit(
                                new Submission(
                                        "ann",
                                        key,
                                        "TABLE budget",
                                        ExplainMode.NONE,
                                        context,
                                        0,
                                        pinnedVersion,
                                        SiteExclusion.NONE,
                                        1000,
                                        1),
                                1),
                        1)
                .orElseThrow()
                .queryId();
    }

    private Optional<QueryRecord> finishQuery(long queryId, long version) {
        QueryOutcome answer = new QueryOutcome(
                version, 0, IntRanges.EMPTY, IntRanges.EMPTY, new ResultHandle("result", List.of(), 0, 1, 0), 0);
        return log.apply(new Command.Finish(queryId, 1, 0, new Outcome.Succeeded(1, List.of(), answer)), 1);
    }

    private Submission getSubmission(long queryId) {
        return ((QueryRecord.Active) log.findQuery(queryId).orElseThrow()).submission();
    }

    private long getRowCount(long queryId) {
        return TableFile.countRows(getSubmission(queryId)
                .context()
                .namespace()
                .views()
                .get(TABLE.name())
                .getFiles());
    }
}
