package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Codes identifiers: a common value, one of the key's last values, or else any value by its frequency. */
final class RepeatModel extends PartitionModel {

    private static final int CANDIDATE_COUNT = 4;
    private static final ValueDictionary.@Nullable Entry[] NO_CANDIDATES = new ValueDictionary.Entry[CANDIDATE_COUNT];
    private static final int MAX_HOP_COUNT = 3;

    /** The history of a value that has failed for its last eight keys. */
    private static final int EXPIRED = 0x5555;

    private static final int HISTORY_MASK = ShareModel.CONTEXT_COUNT - 1;

    private final StateTable<State> states = new StateTable<>(State::new);
    private final ShareModel commonShares;
    private final ShareModel firstShares;
    private final ShareModel laterShares;
    private final ShareModel successorShares;
    private final ValueDictionary dictionary;

    private static final class State {
        /** The most recent first. */
        ValueDictionary.@Nullable Entry[] candidates = NO_CANDIDATES;

        int history;
        int time;
        int hitTime;
        int triedValue;
    }

    RepeatModel(RangeCoder coder, StagePlan plan) {
        super(coder, plan);
        commonShares = new ShareModel(coder);
        firstShares = new ShareModel(coder);
        laterShares = new ShareModel(coder);
        successorShares = new ShareModel(coder);
        dictionary = new ValueDictionary(coder, 2 * plan.capacity());
    }

    @Override
    long estimateHeapBytes() {
        return super.estimateHeapBytes() + dictionary.estimateHeapBytes();
    }

    @Override
    long prefetchState(int index) {
        State state = states.getState(index);
        return (long) state.history + state.candidates.length;
    }

    @Override
    void codePartition(Runs runs, int rowCount) {
        State state = states.getState(stateIndex);
        int remaining = rowCount;
        int outcome = 1;
        ValueDictionary.Entry latest = state.candidates[0];
        // A value that has expired, such as a promotion, gives way to the one that has replaced it for other keys.
        int hopCount = 0;
        for (; latest != null && latest.history == EXPIRED; hopCount++) {
            latest = hopCount < MAX_HOP_COUNT ? latest.successor : null;
        }
        if (latest != null && stateIndex >= 2) {
            boolean isRepeated = state.triedValue == (int) latest.value;
            int situation = hopCount == 0 ? getBucket(time - state.hitTime) : BUCKET_COUNT + (isRepeated ? 1 : 0);
            int count = (hopCount == 0 ? firstShares : successorShares)
                    .codeCandidate(
                            runs,
                            latest.value,
                            remaining,
                            latest.history & HISTORY_MASK,
                            state.history,
                            situation * CONTEXT_COUNT + context);
            outcome = ShareModel.getOutcome(count, remaining);
            state.triedValue = (int) latest.value;
            if (hopCount == 0) {
                latest.history = (4 * latest.history + outcome) & 0xFFFF;
            } else if (count > 0) {
                moveToFront(state, latest, CANDIDATE_COUNT - 1);
            }
            remaining -= count;
        }
        for (int index = 0; index < commonValues.length && remaining > 0; index++) {
            remaining -= commonShares.codeCandidate(
                    runs,
                    commonValues[index],
                    remaining,
                    (2 * index + outcome - 1) * CONTEXT_COUNT + context,
                    state.history,
                    time % 7 * BUCKET_COUNT + getBucket(time - state.time));
        }
        if (remaining > 0) {
            outcome = ShareModel.getOutcome(remaining, rowCount);
            codeOtherValues(runs, remaining, state, (hopCount == 0 && stateIndex >= 2) ? 1 : 0);
        }
        state.history = (4 * state.history + outcome) & HISTORY_MASK;
        state.hitTime = outcome > 1 ? time : state.hitTime;
        state.time = time;
    }

    private void codeOtherValues(Runs runs, int rowCount, State state, int firstRank) {
        int remaining = rowCount;
        int candidateCount = 0;
        while (candidateCount < CANDIDATE_COUNT && state.candidates[candidateCount] != null) {
            candidateCount++;
        }
        for (int rank = firstRank; rank < candidateCount && remaining > 0; rank++) {
            ValueDictionary.Entry entry = Objects.requireNonNull(state.candidates[rank]);
            int identity = (int) entry.value & 15;
            int count = laterShares.codeCandidate(
                    runs,
                    entry.value,
                    remaining,
                    candidateCount * CANDIDATE_COUNT + rank,
                    identity * CONTEXT_COUNT + context,
                    identity * BUCKET_COUNT + getBucket(remaining));
            if (count > 0) {
                moveToFront(state, entry, rank);
                remaining -= count;
            }
        }
        for (int rank = 0; remaining > 0; rank++) {
            int run = runs.removeFirst();
            double startBits = coder.getBitCount();
            ValueDictionary.Entry entry = dictionary.codeValue(runs.values[run], time);
            firstOccurrenceBits += ValueDictionary.isNew(entry)
                    ? Math.max(0, coder.getBitCount() - startBits - dictionary.getRareValueBits())
                    : 0;
            int count = laterShares.codeCount(runs.counts[run], remaining, rank);
            runs.add(entry.value, count);
            moveToFront(state, entry, CANDIDATE_COUNT - 1);
            remaining -= count;
        }
    }

    private static void moveToFront(State state, ValueDictionary.Entry entry, int rank) {
        if (state.candidates[0] == null) {
            state.candidates = NO_CANDIDATES.clone();
        }
        for (ValueDictionary.Entry earlier : state.candidates) {
            if (earlier != null && earlier.history == EXPIRED) {
                earlier.successor = entry;
            }
        }
        System.arraycopy(state.candidates, 0, state.candidates, 1, rank);
        state.candidates[0] = entry;
        entry.history = (4 * entry.history + 3) & 0xFFFF;
    }
}
