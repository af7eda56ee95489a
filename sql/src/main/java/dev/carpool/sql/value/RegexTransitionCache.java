package dev.carpool.sql.value;

import dev.carpool.sql.value.RegexAutomaton.Condition;
import dev.carpool.sql.value.RegexSimulator.Span;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Memoizes the steps of a {@link RegexSimulator} on one long text, as a lazily built deterministic automaton. A step
 * depends only on the set of states, the anchors that hold, and the character.
 */
final class RegexTransitionCache {
    /** A shorter text repeats too few steps. */
    private static final int MIN_TEXT_LENGTH = 256;

    private static final int MAX_STATE_COUNT = 10_000;
    private static final int MAX_ANCHOR_COUNT = 6;
    private static final int ASCII_COUNT = 128;
    private static final int MAX_BYTES = 2 << 20;
    private static final int MAP_ENTRY_BYTES = 64;

    private final Condition[] anchors;
    private final Map<Key, StateSet> stateSets = new HashMap<>();

    /** Of a search, a forward scan and a backward scan. They save a lookup for each of many short matches. */
    private final @Nullable StateSet[] latestInitialSets = new StateSet[3];

    private int byteCount;

    /** With isSearch, a match may start at any index, and states omits the initial state that each step adds. */
    private record Key(int initialState, int finalState, boolean isForward, boolean isSearch, BitSet states) {}

    private static final class StateSet {
        private final Key key;
        private final boolean isEmpty;

        /** By the bit mask of the anchors that hold. */
        private final @Nullable Transitions[] transitions;

        StateSet(Key key, int anchorCount) {
            this.key = key;
            this.isEmpty = key.states().isEmpty();
            this.transitions = new Transitions[1 << anchorCount];
        }

        BitSet getActiveStates() {
            BitSet states = (BitSet) key.states().clone();
            if (key.isSearch()) {
                states.set(key.initialState());
            }
            return states;
        }
    }

    private static final class Transitions {
        private final boolean isMatch;
        private final @Nullable StateSet[] byAsciiCode = new StateSet[ASCII_COUNT];
        private final Map<Integer, StateSet> byOtherCode = new HashMap<>();

        Transitions(boolean isMatch) {
            this.isMatch = isMatch;
        }
    }

    RegexTransitionCache(RegexAutomaton automaton) {
        anchors = automaton.getAnchorConditions().toArray(Condition[]::new);
    }

    static boolean isUsable(RegexAutomaton automaton, String text) {
        return text.length() >= MIN_TEXT_LENGTH
                && automaton.getStateCount() <= MAX_STATE_COUNT
                && automaton.getAnchorConditions().size() <= MAX_ANCHOR_COUNT
                && !automaton.hasLookaround();
    }

    /** Returns a lower bound of the starts of the matches from startIndex on, and their least end. Returns null without a match. */
    @Nullable
    Span findFirstCandidate(RegexSimulator simulator, RegexFragment fragment, int startIndex) {
        Scan scan = new Scan(simulator, fragment, startIndex, true, true);
        scan.advanceTo(simulator.getText().length(), _ -> false);
        return scan.matchIndex < 0 ? null : new Span(scan.restartIndex, scan.matchIndex);
    }

    /** Returns the end of the shortest or the longest match that starts at startIndex, or -1. */
    int findEnd(RegexSimulator simulator, RegexFragment fragment, int startIndex, boolean prefersShortest) {
        Scan scan = new Scan(simulator, fragment, startIndex, true, false);
        scan.advanceTo(simulator.getText().length(), _ -> !prefersShortest);
        return scan.matchIndex;
    }

    /** Implements {@link RegexSimulator#findLengths}. */
    BitSet findLengths(RegexSimulator simulator, RegexFragment fragment, int start, int end, boolean isForward) {
        int origin = isForward ? start : end;
        BitSet lengths = new BitSet();
        new Scan(simulator, fragment, origin, isForward, false).advanceTo(isForward ? end : start, index -> {
            lengths.set(Math.abs(index - origin));
            return true;
        });
        return lengths;
    }

    /** A scan in progress keeps its current set, which no later set refers to. */
    private void countBytes(int addedCount) {
        byteCount += addedCount;
        if (byteCount > MAX_BYTES) {
            stateSets.clear();
            Arrays.fill(latestInitialSets, null);
            byteCount = 0;
        }
    }

    private final class Scan {
        private final RegexSimulator simulator;
        private final RegexFragment fragment;
        private final boolean isForward;
        private final boolean isSearch;
        private int index;
        private int matchIndex = -1;

        /** The last index that no earlier start of a search reached. */
        private int restartIndex;

        Scan(RegexSimulator simulator, RegexFragment fragment, int index, boolean isForward, boolean isSearch) {
            this.simulator = simulator;
            this.fragment = fragment;
            this.index = index;
            this.isForward = isForward;
            this.isSearch = isSearch;
        }

        /** continuesAfterMatch gets the index at which each match ends. */
        void advanceTo(int lastIndex, IntPredicate continuesAfterMatch) {
            String text = simulator.getText();
            for (StateSet current = getInitialSet(); isSearch || !current.isEmpty; ) {
                restartIndex = current.isEmpty ? index : restartIndex;
                Transitions transitions = getTransitions(current);
                matchIndex = transitions.isMatch ? index : matchIndex;
                if ((transitions.isMatch && !continuesAfterMatch.test(index)) || index == lastIndex) {
                    return;
                }
                int code = isForward ? text.codePointAt(index) : text.codePointBefore(index);
                StateSet next = code < ASCII_COUNT ? transitions.byAsciiCode[code] : transitions.byOtherCode.get(code);
                current = next == null ? addTransition(current, transitions, code) : next;
                index += isForward ? Character.charCount(code) : -Character.charCount(code);
                simulator.countSteps(1);
            }
        }

        private StateSet getInitialSet() {
            int scanKind = isSearch ? 0 : isForward ? 1 : 2;
            StateSet initialSet = latestInitialSets[scanKind];
            if (initialSet == null
                    || initialSet.key.initialState() != getInitialState()
                    || initialSet.key.finalState() != getFinalState()) {
                BitSet states = new BitSet();
                states.set(getInitialState(), !isSearch);
                initialSet = getStateSet(states);
                latestInitialSets[scanKind] = initialSet;
            }
            return initialSet;
        }

        private int getFinalState() {
            return isForward ? fragment.exit() : fragment.entry();
        }

        private int getInitialState() {
            return isForward ? fragment.entry() : fragment.exit();
        }

        private StateSet getStateSet(BitSet states) {
            Key key = new Key(getInitialState(), getFinalState(), isForward, isSearch, states);
            StateSet stateSet = stateSets.get(key);
            if (stateSet == null) {
                countBytes(3 * MAP_ENTRY_BYTES + states.size() / Byte.SIZE + (Integer.BYTES << anchors.length));
                stateSet = new StateSet(key, anchors.length);
                stateSets.put(key, stateSet);
            }
            return stateSet;
        }

        private Transitions getTransitions(StateSet current) {
            int mask = 0;
            for (int anchorIndex = 0; anchorIndex < anchors.length; anchorIndex++) {
                mask |= anchors[anchorIndex].holdsAt(simulator, index) ? 1 << anchorIndex : 0;
            }
            Transitions transitions = current.transitions[mask];
            if (transitions == null) {
                countBytes(2 * MAP_ENTRY_BYTES + Integer.BYTES * ASCII_COUNT);
                transitions = new Transitions(
                        simulator.reachesFinalState(fragment, current.getActiveStates(), index, isForward));
                current.transitions[mask] = transitions;
            }
            return transitions;
        }

        private StateSet addTransition(StateSet current, Transitions transitions, int code) {
            StateSet next =
                    getStateSet(simulator.computeSuccessors(fragment, current.getActiveStates(), index, isForward));
            if (code < ASCII_COUNT) {
                transitions.byAsciiCode[code] = next;
            } else {
                countBytes(MAP_ENTRY_BYTES);
                transitions.byOtherCode.put(code, next);
            }
            return next;
        }
    }
}
