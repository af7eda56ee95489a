package dev.carpool.coordinator.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Collects the replies of a Raft configuration, which has two sets of voters during a change. Thread-safe. */
final class MajorityVote {
    private final List<Set<String>> voterSets;
    private final Set<String> supporters = new HashSet<>();
    private final Set<String> pendingVoters = new HashSet<>();
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    MajorityVote(List<Set<String>> voterSets) {
        this.voterSets = voterSets;
        voterSets.forEach(pendingVoters::addAll);
        if (pendingVoters.isEmpty()) {
            result.complete(false);
        }
    }

    synchronized Set<String> getPendingVoters() {
        return Set.copyOf(pendingVoters);
    }

    /** Completes with true once a majority of each set is in favour, or with false once all have replied otherwise. */
    CompletableFuture<Boolean> getResult() {
        return result;
    }

    void addVote(String voter, boolean isInFavour) {
        boolean hasMajority;
        boolean isComplete;
        synchronized (this) {
            if (pendingVoters.remove(voter) && isInFavour) {
                supporters.add(voter);
            }
            hasMajority = voterSets.stream()
                    .allMatch(voters ->
                            2 * voters.stream().filter(supporters::contains).count() > voters.size());
            isComplete = pendingVoters.isEmpty();
        }
        if (hasMajority || isComplete) {
            result.complete(hasMajority);
        }
    }
}
