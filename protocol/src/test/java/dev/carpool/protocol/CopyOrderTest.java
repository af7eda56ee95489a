package dev.carpool.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.protocol.CopyOrder.LatestCommit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopyOrderTest {
    private static final IntRanges SITES = IntRanges.of(1, 2, 3);

    @Test
    void replyToAnEarlierBarrierLeavesTheSitePendingAtTheLaterOne() {
        CopyOrder order = CopyOrder.INITIAL
                .addBarrier(Map.of(1, 7L), 100, SITES)
                .addBarrier(Map.of(1, 8L), 200, SITES)
                .addLatestCommits(List.of(new LatestCommit(2, 1, 150)));

        assertThat(order.selectSitesInGap(SITES, 99)).isEqualTo(IntRanges.of(1));
        assertThat(order.selectSitesInGap(SITES, 149)).isEqualTo(IntRanges.of(1, 2));
        assertThat(order.selectSitesInGap(SITES, 150)).isEqualTo(IntRanges.of(1));
        assertThat(order.getPendingSites(199)).isEqualTo(IntRanges.of(1, 3));
        assertThat(order.getPendingSites(200)).isEqualTo(SITES);
    }

    @Test
    void repeatedCommandsChangeNothing() {
        CopyOrder order = CopyOrder.INITIAL
                .addBarrier(Map.of(1, 7L), 100, SITES)
                .addBarrier(Map.of(1, 8L), 200, SITES)
                .addLatestCommits(List.of(new LatestCommit(2, 2, 250)));

        assertThat(order.addBarrier(Map.of(1, 7L), 300, SITES).addLatestCommits(List.of(new LatestCommit(2, 2, 350))))
                .isEqualTo(order);
    }

    @Test
    void mergeKeepsTheNewerOfTwoOrdersFromOneLog() {
        CopyOrder older = CopyOrder.INITIAL.addBarrier(Map.of(1, 7L), 100, SITES);
        CopyOrder replied = older.addLatestCommits(List.of(new LatestCommit(2, 1, 150)));
        CopyOrder newer = replied.addBarrier(Map.of(1, 8L), 200, SITES);

        assertThat(replied.mergeOrder(older)).isEqualTo(replied);
        assertThat(newer.mergeOrder(replied)).isEqualTo(newer);
        assertThat(older.mergeOrder(replied).getPendingSites(100)).isEqualTo(IntRanges.of(1, 3));
        assertThat(CopyOrder.INITIAL.mergeOrder(newer).getRevision()).isEqualTo(newer.getRevision());
    }

    @Test
    void mergeOfTwoLogsKeepsBothOrdersAndIgnoresEarlierRequests() {
        CopyOrder lost = CopyOrder.INITIAL
                .addBarrier(Map.of(1, 7L), 100, SITES)
                .addLatestCommits(List.of(new LatestCommit(1, 1, 90), new LatestCommit(2, 1, 150)));
        CopyOrder current = CopyOrder.INITIAL.addBarrier(Map.of(3, 8L), 120, SITES);

        CopyOrder merged = current.mergeOrder(lost).addLatestCommits(List.of(new LatestCommit(3, 1, 1)));

        assertThat(merged.getPendingSites(100)).isEqualTo(IntRanges.of(3));
        assertThat(merged.getPendingSites(120)).isEqualTo(SITES);
        assertThat(merged.selectSitesInGap(SITES, 99)).isEqualTo(IntRanges.of(1, 3));
        assertThat(merged.selectSitesInGap(SITES, 149)).isEqualTo(IntRanges.of(2));
        assertThat(merged.mergeOrder(lost).mergeOrder(current)).isEqualTo(merged);
    }

    @Test
    void orderStoredWithoutIdsReplacesAnEmptyOne() throws IOException {
        ObjectNode json = Json.MAPPER.valueToTree(CopyOrder.INITIAL.addBarrier(Map.of(1, 7L), 100, SITES));
        CopyOrder stored = Json.MAPPER.treeToValue(json.without("barrier_ids"), CopyOrder.class);

        assertThat(CopyOrder.INITIAL.mergeOrder(stored).hasBarrier(1, 7)).isTrue();
    }

    @Test
    void manyCopiesDuringAnOutageKeepTheStateBoundedAndEveryGap() throws IOException {
        CopyOrder order = CopyOrder.INITIAL;
        for (long number = 1; number <= 100; number++) {
            order = order.addBarrier(Map.of(1, number), number * 10, SITES)
                    .addLatestCommits(
                            List.of(new LatestCommit(1, number, 1), new LatestCommit(2, number, number * 10 + 5)));
        }

        assertThat(order.barriers()).containsExactly(new CopyOrder.Barrier(100, 10, IntRanges.of(3)));
        assertThat(order.sites().get(2).gaps()).hasSize(32);
        for (long number = 1; number <= 100; number++) {
            assertThat(order.selectSitesInGap(IntRanges.of(2), number * 10 + 4)).isEqualTo(IntRanges.of(2));
        }
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(order), CopyOrder.class))
                .isEqualTo(order);
    }
}
