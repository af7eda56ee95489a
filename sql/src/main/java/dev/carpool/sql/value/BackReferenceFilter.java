package dev.carpool.sql.value;

import dev.carpool.sql.value.RegexFragment.Capture;
import dev.carpool.sql.value.RegexFragment.Choice;
import dev.carpool.sql.value.RegexFragment.Concatenation;
import dev.carpool.sql.value.RegexFragment.Iteration;
import dev.carpool.sql.value.RegexFragment.Leaf;
import dev.carpool.sql.value.RegexFragment.Reference;
import dev.carpool.sql.value.RegexSimulator.Span;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Discards the candidate matches whose back references differ from their groups. It follows all divisions of the text from
 * left to right, without preferences, so its result is a superset of the lengths that {@link RegexMatcher} accepts.
 */
final class BackReferenceFilter {
    /** The limit for one start index. It also bounds the heap, since each state counts as {@link #STEPS_PER_STATE} steps. */
    private static final int MAX_STEP_COUNT = 1 << 19;

    private static final int STEPS_PER_STATE = 8;

    private final RegexFragment root;
    private final RegexSimulator simulator;
    private final String text;
    private final boolean ignoresCase;
    private final BitSet referencedGroups = new BitSet();
    private long stepLimit;
    private boolean isDisabled;

    private record State(int index, Map<Integer, Span> groups) {}

    BackReferenceFilter(RegexFragment root, RegexSimulator simulator, boolean ignoresCase) {
        this.root = root;
        this.simulator = simulator;
        this.text = simulator.getText();
        this.ignoresCase = ignoresCase;
        addReferencedGroups(root);
    }

    /** Returns the possible lengths of a match at {@code start}, or nothing once a search has exceeded its step limit. */
    Optional<BitSet> findLengths(int start) {
        stepLimit = simulator.getStepCount() + MAX_STEP_COUNT;
        BitSet lengths = new BitSet();
        advanceStates(root, Set.of(new State(start, Map.of()))).forEach(state -> lengths.set(state.index - start));
        return isDisabled ? Optional.empty() : Optional.of(lengths);
    }

    /** Returns how many copies of the non-empty {@code group} follow each other from {@code start} on, up to {@code maxCount}. */
    int countCopies(Span group, int start, int maxCount) {
        int length = group.end() - group.start();
        int offset = 0;
        for (; start + offset < text.length() && offset / length < maxCount; offset++) {
            simulator.countSteps(1);
            char expected = text.charAt(group.start() + offset % length);
            char actual = text.charAt(start + offset);
            if (actual != expected && !(ignoresCase && actual == RegexClasses.swapCase(expected))) {
                break;
            }
        }
        return offset / length;
    }

    private void addReferencedGroups(RegexFragment fragment) {
        if (!fragment.traits().hasBackReference()) {
            return;
        }
        switch (fragment.structure()) {
            case Leaf _ -> {}
            case Capture capture -> addReferencedGroups(capture.body());
            case Choice choice -> choice.branches().forEach(this::addReferencedGroups);
            case Concatenation(RegexFragment left, RegexFragment right) -> {
                addReferencedGroups(left);
                addReferencedGroups(right);
            }
            case Iteration iteration -> addReferencedGroups(iteration.body());
            case Reference reference -> referencedGroups.set(reference.number());
        }
    }

    private Set<State> advanceStates(RegexFragment fragment, Set<State> states) {
        Set<State> successors = new HashSet<>();
        for (State state : states) {
            if (!isDisabled) {
                addSuccessors(fragment, state, successors);
                countState();
            }
        }
        return successors;
    }

    private void addSuccessors(RegexFragment fragment, State state, Set<State> successors) {
        boolean usesGroups = fragment.traits().hasCapture() || fragment.traits().hasBackReference();
        switch (usesGroups ? fragment.structure() : new Leaf()) {
            case Leaf _ ->
                simulator.findLengths(fragment, state.index, text.length(), true).stream()
                        .forEach(length -> addState(successors, state.index + length, state.groups));
            case Capture(int number, RegexFragment body) -> {
                for (State end : advanceStates(body, Set.of(state))) {
                    Map<Integer, Span> groups = end.groups;
                    if (referencedGroups.get(number)) {
                        simulator.countSteps(STEPS_PER_STATE * groups.size());
                        groups = new HashMap<>(groups);
                        groups.put(number, new Span(state.index, end.index));
                    }
                    addState(successors, end.index, Map.copyOf(groups));
                }
            }
            case Choice choice ->
                choice.branches().forEach(branch -> successors.addAll(advanceStates(branch, Set.of(state))));
            case Concatenation(RegexFragment left, RegexFragment right) ->
                successors.addAll(advanceStates(right, advanceStates(left, Set.of(state))));
            case Iteration iteration -> successors.addAll(advanceIteration(iteration, state));
            case Reference reference -> addCopies(reference, state, successors);
        }
    }

    /** A minimum above 1 counts as 1, so that each state is expanded once. */
    private Set<State> advanceIteration(Iteration iteration, State state) {
        Set<State> frontier = Set.of(state);
        Set<State> reached = new HashSet<>(iteration.minCount() == 0 ? frontier : Set.of());
        for (int count = 0; count < iteration.maxCount() && !frontier.isEmpty(); count++) {
            frontier = advanceStates(iteration.body(), frontier);
            frontier.removeIf(reached::contains);
            reached.addAll(frontier);
        }
        return reached;
    }

    private void addCopies(Reference reference, State state, Set<State> successors) {
        Span group = state.groups.get(reference.number());
        if (group == null) {
            return;
        }
        int length = group.end() - group.start();
        int maxCount = length == 0 ? reference.minCount() : countCopies(group, state.index, reference.maxCount());
        for (int count = reference.minCount(); count <= maxCount; count++) {
            addState(successors, state.index + count * length, state.groups);
        }
    }

    private void addState(Set<State> states, int index, Map<Integer, Span> groups) {
        if (!isDisabled) {
            states.add(new State(index, groups));
            countState();
        }
    }

    private void countState() {
        simulator.countSteps(STEPS_PER_STATE);
        isDisabled |= simulator.getStepCount() > stepLimit;
    }
}
