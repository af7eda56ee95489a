package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.access.RelationSnapshot;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The log checks a submission against the commits that its coordinator lacked. */
class RelationVersionsTest {
    private static final View BUDGET = createTable("budget");
    private static final View SPARE = createTable("spare");

    private final QueryTable log = new QueryTable();

    @Test
    void submissionIsRefusedIfANewRelationHidesASiteTable() {
        log.apply(
                new Command.ChangeCatalog(Catalog.of(List.of(new TableSchema(
                                "sales", List.of(new ColumnSchema("id", SqlType.INTEGER, false)), List.of("id"), null)))
                        .getSnapshot()),
                1);
        RelationVersions outdated = RelationVersions.create(log.getViews().definitionVersion(), 0, null);
        commitTable(BUDGET, 100);
        assertThat(submitQuery(Namespace.TABLES, outdated)).isPresent();
        commitTable(createTable("sales").withName("staging", "sales"), 200);
        assertThat(submitQuery(Namespace.TABLES, outdated)).isEmpty();
    }

    @Test
    void repetitionOfARejectedOutcomeIsIgnored() {
        commitTable(BUDGET, 100);
        long queryId = submitQuery(
                        readNamespace(), RelationVersions.create(log.getViews().definitionVersion(), 0, null))
                .orElseThrow()
                .queryId();
        commitTable(BUDGET, 200);
        assertThat(finishQuery(queryId, 500, 0)).isEmpty();
        assertThat(finishQuery(queryId, 500, 0)).isEmpty();
        assertThat(finishQuery(queryId, 500, 1)).isPresent();
    }

    @Test
    void fixedNamespaceIsReadBelowTheFirstCommitThatItLacks() {
        commitTable(BUDGET, 100);
        Namespace namespace = readNamespace();
        RelationVersions versions = RelationVersions.create(log.getViews().definitionVersion(), 0, log.getViews());
        commitTable(BUDGET, 200);
        commitTable(BUDGET, 300);
        long queryId = submitQuery(namespace, versions).orElseThrow().queryId();
        assertThat(finishQuery(queryId, 500, 0)).isEmpty();
        Submission rerun = ((QueryRecord.Active) log.findQuery(queryId).orElseThrow()).submission();
        assertThat(rerun.pinnedVersion()).isEqualTo(199);
        assertThat(rerun.context().namespace()).isEqualTo(namespace);
    }

    @Test
    void heldStateKnowsItsMaxVersionAfterTheLogHasForgottenIt() {
        commitTable(BUDGET, 100);
        long stateVersion = log.getViews().version();
        LongSupplier maxVersion = log.mapViews((_, supplier) -> supplier);
        assertThat(maxVersion.getAsLong()).isZero();
        LongStream.range(200, 1300).forEach(version -> commitTable(BUDGET, version));
        assertThat(log.getViews().findMaxVersion(stateVersion)).hasValue(SavedTable.BEFORE_CREATION_VERSION);
        assertThat(maxVersion.getAsLong()).isEqualTo(199);
    }

    @Test
    void queryIsReadBelowASwapThatIsUndoneBeforeItEnds() {
        commitTable(BUDGET, 100);
        commitTable(SPARE, 110);
        long queryId = submitQuery(
                        readNamespace(), RelationVersions.create(log.getViews().definitionVersion(), 0, null))
                .orElseThrow()
                .queryId();
        swapTables(200);
        swapTables(300);

        assertThat(finishQuery(queryId, 250, 0)).isEmpty();
        assertThat(((QueryRecord.Active) log.findQuery(queryId).orElseThrow())
                        .submission()
                        .pinnedVersion())
                .isEqualTo(199);
    }

    @Test
    void transactionDoesNotResolveANameThatWasSwappedBackAfterItsVersion() {
        commitTable(BUDGET, 100);
        commitTable(SPARE, 110);
        RelationSnapshot start = RelationSnapshot.takeFrom(log);
        swapTables(200);
        swapTables(300);

        assertThat(start.advanceTo(log.getViews(), Namespace.TABLES, 250).uncertainNames())
                .containsExactlyInAnyOrder(BUDGET.name(), SPARE.name());
        assertThat(start.advanceTo(log.getViews(), Namespace.TABLES, 300).uncertainNames())
                .isEmpty();
    }

    private void swapTables(long version) {
        Map<String, View> tables = log.getViews().viewsByName();
        List<View> swapped = List.of(
                tables.get(BUDGET.name()).withName(SPARE.schemaName(), SPARE.getLocalName()),
                tables.get(SPARE.name()).withName(BUDGET.schemaName(), BUDGET.getLocalName()));
        log.apply(new Command.SetTime(version), 1);
        log.apply(new Command.ChangeViews(log.getViews().version(), List.of(), swapped, null, version), 1);
    }

    private static View createTable(String name) {
        return View.createTable(
                name,
                "ann",
                List.of(new ResultColumn("n", SqlType.INTEGER)),
                SavedTable.createEmpty(List.of(), List.of()));
    }

    private void commitTable(View table, long version) {
        SavedTable rows = table.getTable().withUncommittedFiles(List.of(new TableFile(new UUID(0, version), 1, 8)));
        log.apply(new Command.SetTime(version), 1);
        log.apply(
                new Command.ChangeViews(
                        log.getViews().version(), List.of(), List.of(table.withTable(rows)), null, version),
                1);
    }

    private Namespace readNamespace() {
        View table = log.getViews().findById(BUDGET).orElseThrow();
        return Namespace.TABLES.withViews(
                log.getViews().definitionVersion(),
                Map.of(table.name(), table.withTable(table.getTable().withoutHistory())));
    }

    private Optional<QueryRecord> submitQuery(Namespace namespace, RelationVersions versions) {
        Submission submission = new Submission(
                "ann",
                "key " + log.getActiveCount(),
                "SELECT 1",
                ExplainMode.NONE,
                new QueryContext(1, "UTC", List.of()),
                0,
                0,
                SiteExclusion.NONE,
                1000,
                1);
        return log.apply(new Command.Submit(submission.withTables(namespace, 0, versions), 1), 1);
    }

    private Optional<QueryRecord> finishQuery(long queryId, long version, int rerunCount) {
        QueryOutcome answer = new QueryOutcome(
                version, 0, IntRanges.EMPTY, IntRanges.EMPTY, new ResultHandle("result", List.of(), 0, 1, 0), 0);
        return log.apply(new Command.Finish(queryId, 1, 0, new Outcome.Succeeded(1, List.of(), answer), rerunCount), 1);
    }
}
