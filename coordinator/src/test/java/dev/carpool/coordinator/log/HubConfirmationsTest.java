package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.CommitMark;
import org.junit.jupiter.api.Test;

class HubConfirmationsTest {

    private static final CommitMark APPLIED = new CommitMark(2, 9);

    private final HubConfirmations confirmations = new HubConfirmations();

    @Test
    void needsRecentRepliesOfMostHubs() {
        confirmations.addReply("hub-1", 3, APPLIED, 10);
        confirmations.addReply("hub-2", 3, APPLIED, 20);

        assertThat(confirmations.isCurrent(APPLIED, 5)).isTrue();
        assertThat(confirmations.isCurrent(APPLIED, 15)).isFalse();
    }

    @Test
    void oneHubsLaterChangeShowsAnOutdatedReplica() {
        confirmations.addReply("hub-3", 3, new CommitMark(2, 10), 0);
        confirmations.addReply("hub-1", 3, APPLIED, 10);
        confirmations.addReply("hub-2", 3, APPLIED, 10);

        assertThat(confirmations.isCurrent(APPLIED, 5)).isFalse();
    }
}
