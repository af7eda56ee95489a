package dev.carpool.sql.value;

import dev.carpool.sql.value.RegexAutomaton.Edge;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs fragments of an automaton over one text, in all of their states at once and within one step limit. */
final class RegexSimulator {
    private static final long MAX_STEP_COUNT = 200_000_000;
    private static final int DEADLINE_CHECK_STEPS = 1 << 16;

    private final RegexAutomaton automaton;
    private final String text;

    /** For each state, the step count at the start of the last position at which it was reached. */
    private final long[] visitMarks;

    private final @Nullable RegexTransitionCache cache;

    private long stepCount;
    private long nextCheckStep = DEADLINE_CHECK_STEPS;

    record Span(int start, int end) {}

    RegexSimulator(RegexAutomaton automaton, String text) {
        this.automaton = automaton;
        this.text = text;
        this.visitMarks = new long[automaton.getStateCount()];
        this.cache = RegexTransitionCache.isUsable(automaton, text) ? new RegexTransitionCache(automaton) : null;
    }

    String getText() {
        return text;
    }

    long getStepCount() {
        return stepCount;
    }

    void countSteps(int count) {
        stepCount += count;
        if (stepCount > nextCheckStep) {
            if (stepCount > MAX_STEP_COUNT) {
                throw PosixRegex.createComplexityError();
            }
            EvaluationBudget.checkDeadline();
            nextCheckStep = stepCount + DEADLINE_CHECK_STEPS;
        }
    }

    /** Returns the leftmost match from {@code startIndex} on, and of those the shortest or the longest. */
    @Nullable
    Span findLeftmost(RegexFragment fragment, int startIndex, boolean prefersShortest) {
        if (cache == null) {
            return simulateLeftmost(fragment, startIndex, prefersShortest);
        }
        Span candidate = cache.findFirstCandidate(this, fragment, startIndex);
        if (candidate == null) {
            return null;
        }
        int end = cache.findEnd(this, fragment, candidate.start(), prefersShortest);
        return end >= 0
                ? new Span(candidate.start(), end)
                : simulateLeftmost(fragment, candidate.start(), prefersShortest);
    }

    boolean hasMatch(RegexFragment fragment) {
        return (cache == null ? simulateLeftmost(fragment, 0, true) : cache.findFirstCandidate(this, fragment, 0))
                != null;
    }

    private @Nullable Span simulateLeftmost(RegexFragment fragment, int startIndex, boolean prefersShortest) {
        Run run = new Run(fragment, startIndex, true);
        Span best = null;
        int maxStart = text.length();
        while (true) {
            int start = run.followEmptyEdges();
            if (start >= 0) {
                best = new Span(start, run.index);
                maxStart = prefersShortest ? start - 1 : start;
            }
            if (run.index == text.length() || (!run.consumeCharacter(maxStart) && best != null)) {
                return best;
            }
            if (best == null) {
                run.seeds.addPair(fragment.entry(), run.index);
            }
        }
    }

    /** Returns the least end of the matches from {@code startIndex} on, or the length of the text if there is none. */
    int findEarliestEnd(RegexFragment fragment, int startIndex) {
        Run run = new Run(fragment, startIndex, true);
        while (run.followEmptyEdges() < 0 && run.index < text.length()) {
            run.consumeCharacter(text.length());
            run.seeds.addPair(fragment.entry(), run.index);
        }
        return run.index;
    }

    /** Returns whether some match starts at {@code index}, or ends there if not {@code isForward}. */
    boolean hasMatchAt(RegexFragment fragment, int index, boolean isForward) {
        Run run = new Run(fragment, index, isForward);
        while (run.followEmptyEdges() < 0) {
            if (run.index == (isForward ? text.length() : 0) || !run.consumeCharacter(index)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the lengths of the matches within the range that start at {@code start}, or else end at {@code end}. */
    BitSet findLengths(RegexFragment fragment, int start, int end, boolean isForward) {
        if (cache != null) {
            return cache.findLengths(this, fragment, start, end, isForward);
        }
        int origin = isForward ? start : end;
        Run run = new Run(fragment, origin, isForward);
        BitSet lengths = new BitSet();
        do {
            if (run.followEmptyEdges() >= 0) {
                lengths.set(Math.abs(run.index - origin));
            }
        } while (run.index != (isForward ? end : start) && run.consumeCharacter(origin));
        return lengths;
    }

    /** Returns whether empty edges lead from states to the final state of fragment at index. */
    boolean reachesFinalState(RegexFragment fragment, BitSet states, int index, boolean isForward) {
        return resumeRun(fragment, states, index, isForward).followEmptyEdges() >= 0;
    }

    /** Returns the states that follow from states by the character at index, or before it if not isForward. */
    BitSet computeSuccessors(RegexFragment fragment, BitSet states, int index, boolean isForward) {
        Run run = resumeRun(fragment, states, index, isForward);
        run.followEmptyEdges();
        run.consumeCharacter(index);
        BitSet successors = new BitSet();
        for (int seed = 0; seed < run.seeds.size; seed++) {
            successors.set(run.seeds.getState(seed));
        }
        return successors;
    }

    private Run resumeRun(RegexFragment fragment, BitSet states, int index, boolean isForward) {
        Run run = new Run(fragment, index, isForward);
        run.seeds.size = 0;
        states.stream().forEach(state -> run.seeds.addPair(state, index));
        return run;
    }

    /** The threads of one simulation. A thread is a state with the index at which its match began, earliest first. */
    private final class Run {
        private final boolean isForward;
        private final int finalState;
        private final IntPairs seeds = new IntPairs();
        private final IntPairs threads = new IntPairs();
        private int index;

        Run(RegexFragment fragment, int index, boolean isForward) {
            this.isForward = isForward;
            this.finalState = isForward ? fragment.exit() : fragment.entry();
            this.index = index;
            seeds.addPair(isForward ? fragment.entry() : fragment.exit(), index);
        }

        /** Expands the seeds into threads. Returns the origin of the first that is in the final state, or -1. */
        int followEmptyEdges() {
            long mark = ++stepCount;
            int matchOrigin = -1;
            threads.size = 0;
            for (int seed = 0; seed < seeds.size; seed++) {
                int origin = seeds.getOrigin(seed);
                int thread = threads.size;
                addThread(seeds.getState(seed), origin, mark);
                for (; thread < threads.size; thread++) {
                    if (threads.getState(thread) == finalState) {
                        matchOrigin = origin;
                    } else {
                        addSuccessors(threads.getState(thread), origin, mark);
                    }
                }
            }
            countSteps(threads.size);
            return matchOrigin;
        }

        private void addSuccessors(int state, int origin, long mark) {
            List<Edge> edges = automaton.getEdges(state, isForward);
            for (int edgeIndex = 0; edgeIndex < edges.size(); edgeIndex++) {
                Edge edge = edges.get(edgeIndex);
                if (edge.characters() == null
                        && (edge.condition() == null || edge.condition().holdsAt(RegexSimulator.this, index))) {
                    addThread(isForward ? edge.target() : edge.source(), origin, mark);
                }
            }
        }

        private void addThread(int state, int origin, long mark) {
            if (visitMarks[state] != mark) {
                visitMarks[state] = mark;
                threads.addPair(state, origin);
            }
        }

        /** Makes seeds of the threads up to {@code maxOrigin} that accept the next character. Returns whether any does. */
        boolean consumeCharacter(int maxOrigin) {
            int code = isForward ? text.codePointAt(index) : text.codePointBefore(index);
            index += isForward ? Character.charCount(code) : -Character.charCount(code);
            seeds.size = 0;
            for (int thread = 0; thread < threads.size && threads.getOrigin(thread) <= maxOrigin; thread++) {
                int state = threads.getState(thread);
                List<Edge> edges = automaton.getEdges(state, isForward);
                for (int edgeIndex = 0; state != finalState && edgeIndex < edges.size(); edgeIndex++) {
                    Edge edge = edges.get(edgeIndex);
                    if (edge.characters() != null && edge.characters().test(code)) {
                        seeds.addPair(isForward ? edge.target() : edge.source(), threads.getOrigin(thread));
                    }
                }
            }
            return seeds.size > 0;
        }
    }

    private static final class IntPairs {
        private int[] values = new int[16];
        private int size;

        void addPair(int state, int origin) {
            if (2 * size == values.length) {
                values = Arrays.copyOf(values, 2 * values.length);
            }
            values[2 * size] = state;
            values[2 * size++ + 1] = origin;
        }

        int getState(int pairIndex) {
            return values[2 * pairIndex];
        }

        int getOrigin(int pairIndex) {
            return values[2 * pairIndex + 1];
        }
    }
}
