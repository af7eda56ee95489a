package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reports the change that a site has stored to a log whose restore was confirmed. */
final class RestoreStateTest {
    private final QueryTable table = new QueryTable();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "listed, 0, 9, false",
        "removed before the backup, 1, 1, false",
        "removed before the backup and added after it, 1, 9, true",
        "removed by the confirmation, 2, 9, false",
        "left out by name, 3, 9, false",
        "added after the confirmation, 4, 9, false",
        "added after the backup, 5, 9, true"
    })
    void onlyAnOmittedMemberSuspendsTheCluster(String description, int siteId, long version, boolean isSuspended)
            throws IOException {
        table.apply(createChange(1, IntRanges.of(0, 1, 2)), 1);
        table.apply(createChange(2, IntRanges.of(0, 2)), 1);
        table.apply(
                new Command.ConfirmRestore(createChange(100, IntRanges.of(0)), true, IntRanges.of(3), 0, Set.of(), 0),
                2);
        table.apply(
                new Command.ConfirmRestore(createChange(200, IntRanges.of(0)), true, IntRanges.EMPTY, 0, Set.of(), 0),
                2);
        table.apply(createChange(201, IntRanges.of(0, 4)), 2);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(table.createSnapshot(), output);
        QueryTable replica = new QueryTable();
        replica.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(output.toByteArray())));

        replica.apply(new Command.ReportChange(SiteLink.getNodeName(siteId), new ChangeId(version, 7)), 2);

        assertThat(replica.getRestoreState().suspensionCause() != null)
                .as(description)
                .isEqualTo(isSuspended);
    }

    private Command.ChangeMembership createChange(long version, IntRanges sites) {
        List<SiteLink> links = sites.stream()
                .mapToObj(siteId -> new SiteLink(siteId, "main", 100, 0))
                .toList();
        return new Command.ChangeMembership(
                table.findMembership().map(Membership::version).orElse(0L),
                version,
                new Topology(List.of(), List.of(), links, 1000),
                List.of(),
                sites);
    }
}
