package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Topology;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A version that has passed has what the cluster had then, also if no query was answered near it. */
class ChangeVersionTest {
    private static final View TABLE = createTable("budget");

    private final QueryTable log = new QueryTable();

    @Test
    void instantBetweenTwoCommitsHasTheRowsOfTheFirst() {
        writeFiles(1_000, List.of(createFile(1)));
        writeFiles(2_000, List.of());

        assertThat(findFiles(1_000)).contains(List.of(createFile(1)));
        assertThat(findFiles(1_999)).contains(List.of(createFile(1)));
        assertThat(findFiles(2_000)).contains(List.of());
    }

    @Test
    void changesKeepTheirOrderUnderASlowerLeaderAndThroughASnapshot() throws IOException {
        writeFiles(2_000, List.of(createFile(1)));
        reloadSnapshot();
        writeFiles(1_000, List.of(createFile(2)));

        assertThat(findFiles(2_000)).contains(List.of(createFile(1)));
        assertThat(findFiles(2_001)).contains(List.of(createFile(2)));
    }

    @Test
    void dropIsDatedByItsEntry() {
        writeFiles(1_000, List.of());
        log.apply(new Command.SetTime(2_000), 1);
        log.apply(new Command.ChangeViews(log.getViews().version(), List.of(TABLE.name()), List.of(), null, 9), 1);

        assertThat(log.getRedefinitions().getVersion(TABLE.name())).isEqualTo(2_000);
    }

    @Test
    void instantBeforeARemovalCoversTheRemovedSite() {
        Topology topology = new Topology(List.of(), List.of(), List.of(), 1000);
        log.apply(new Command.ChangeMembership(0, 0, topology, List.of(), IntRanges.of(0, 1, 2)), 1);
        log.apply(new Command.SetTime(2_000), 1);
        log.apply(new Command.ChangeMembership(1, 0, topology, List.of(), IntRanges.of(0, 1)), 1);

        Membership membership = log.findMembership().orElseThrow();
        assertThat(membership.findSites(1_999)).contains(IntRanges.of(0, 1, 2));
        assertThat(membership.getSitesAbsentSince(1_999).contains(2)).isTrue();
        assertThat(membership.findSites(2_000)).contains(IntRanges.of(0, 1));
    }

    @Test
    void everyOneOfManyRandomCommitsStaysReadable() throws IOException {
        Random random = new Random(1);
        Map<Long, List<TableFile>> expected = new TreeMap<>();
        List<TableFile> files = new ArrayList<>();
        for (long version = 10; version < 10_000; version += 10) {
            int start = random.nextInt(files.size() + 1);
            files.subList(start, Math.min(files.size(), start + random.nextInt(3)))
                    .clear();
            files.add(random.nextInt(files.size() + 1), createFile(version));
            writeFiles(version, files);
            expected.put(version, List.copyOf(files));
        }
        reloadSnapshot();

        assertThat(expected)
                .allSatisfy((version, pastFiles) ->
                        assertThat(findFiles(version + 9)).contains(pastFiles));
    }

    @Test
    void tableWithTheMostRevisionsLosesItsOldest() {
        View busy = createTable("busy", ViewState.MAX_REVISION_COUNT);
        View quiet = createTable("quiet", 100);

        Map<String, View> limited = new ViewState(
                        1, Map.of("busy", busy, "quiet", quiet), Map.of(), 1, List.of(), List.of())
                .limitHistories(true)
                .viewsByName();

        assertThat(limited.get("quiet")).isEqualTo(quiet);
        assertThat(limited.get("busy").getTable().findRevision(1)).isEmpty();
        assertThat(limited.get("busy").getTable().findRevision(ViewState.MAX_REVISION_COUNT / 2))
                .isPresent();
    }

    private void writeFiles(long epochMicros, List<TableFile> files) {
        View table = TABLE.withTable(TABLE.getTable().withUncommittedFiles(files));
        log.apply(new Command.SetTime(epochMicros), 1);
        log.apply(new Command.ChangeViews(log.getViews().version(), List.of(), List.of(table), null, epochMicros), 1);
    }

    private Optional<List<TableFile>> findFiles(long version) {
        return log.getViews()
                .viewsByName()
                .get(TABLE.name())
                .getTable()
                .findRevision(version)
                .map(SavedTable::files);
    }

    private void reloadSnapshot() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(log.createSnapshot(), bytes);
        log.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(bytes.toByteArray())));
    }

    private static View createTable(String name) {
        return View.createTable(
                name,
                "ann",
                List.of(new ResultColumn("n", SqlType.INTEGER)),
                SavedTable.createEmpty(List.of(), List.of()));
    }

    private static View createTable(String name, int revisionCount) {
        List<SavedTable.Revision> history = LongStream.rangeClosed(1, revisionCount)
                .mapToObj(version -> new SavedTable.Revision(version, 0, List.of(), 0))
                .toList();
        return createTable(name)
                .withTable(
                        new SavedTable(List.of(), List.of(), true, List.of(), revisionCount + 1, history.reversed()));
    }

    private static TableFile createFile(long id) {
        return new TableFile(new UUID(0, id), 1, 8);
    }
}
