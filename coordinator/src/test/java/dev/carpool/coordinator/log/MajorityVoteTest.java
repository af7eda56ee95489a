package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MajorityVoteTest {
    private final MajorityVote vote = new MajorityVote(List.of(Set.of("a", "b", "c"), Set.of("c", "d", "e")));

    @Test
    void needsAMajorityOfEachSet() {
        List.of("a", "b", "d", "d", "stranger").forEach(voter -> vote.addVote(voter, true));
        assertThat(vote.getResult()).isNotDone();
        vote.addVote("e", true);
        assertThat(vote.getResult()).isCompletedWithValue(true);
    }

    @Test
    void failsOnceAllHaveRepliedWithoutAMajority() {
        List.of("a", "b", "d").forEach(voter -> vote.addVote(voter, true));
        List.of("c", "e").forEach(voter -> vote.addVote(voter, false));
        assertThat(vote.getResult()).isCompletedWithValue(false);
    }
}
