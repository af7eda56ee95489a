package dev.carpool.sql.value;

import static dev.carpool.sql.value.RegexNode.UNBOUNDED;

import dev.carpool.sql.value.RegexFragment.Capture;
import dev.carpool.sql.value.RegexFragment.Choice;
import dev.carpool.sql.value.RegexFragment.Concatenation;
import dev.carpool.sql.value.RegexFragment.Iteration;
import dev.carpool.sql.value.RegexFragment.Leaf;
import dev.carpool.sql.value.RegexFragment.Reference;
import dev.carpool.sql.value.RegexFragment.Traits;
import dev.carpool.sql.value.RegexNode.Alternation;
import dev.carpool.sql.value.RegexNode.Anchor;
import dev.carpool.sql.value.RegexNode.BackReference;
import dev.carpool.sql.value.RegexNode.CharacterSet;
import dev.carpool.sql.value.RegexNode.Group;
import dev.carpool.sql.value.RegexNode.Lookaround;
import dev.carpool.sql.value.RegexNode.Preference;
import dev.carpool.sql.value.RegexNode.Repetition;
import dev.carpool.sql.value.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The nondeterministic automaton of a regular expression. It accepts a superset of the matches if the expression has back
 * references, since it replaces each by the pattern of its group. It is immutable once constructed.
 */
final class RegexAutomaton {
    static final int MAX_STATE_COUNT = 200_000;

    private final List<List<Edge>> outgoingEdges = new ArrayList<>();
    private final List<List<Edge>> incomingEdges = new ArrayList<>();
    private final Map<Anchor, Condition> anchorConditions = new HashMap<>();
    private final RegexFragment root;
    private boolean hasLookaround;

    /** Positive while a group is copied for a back reference, to which the group's constraints do not apply. */
    private int referenceDepth;

    /** An edge consumes one of {@code characters}, or else nothing, provided that its condition holds. */
    record Edge(
            int source,
            int target,
            @Nullable IntPredicate characters,
            @Nullable Condition condition) {}

    interface Condition {
        boolean holdsAt(RegexSimulator simulator, int index);
    }

    RegexAutomaton(RegexNode node) {
        root = addNode(node, addState(), addState());
    }

    RegexFragment getRoot() {
        return root;
    }

    Collection<Condition> getAnchorConditions() {
        return anchorConditions.values();
    }

    boolean hasLookaround() {
        return hasLookaround;
    }

    int getStateCount() {
        return outgoingEdges.size();
    }

    List<Edge> getEdges(int state, boolean isForward) {
        return (isForward ? outgoingEdges : incomingEdges).get(state);
    }

    private RegexFragment addNode(RegexNode node, int entry, int exit) {
        return switch (node) {
            case CharacterSet set -> addEdge(new Edge(entry, exit, set.members(), null));
            case Anchor anchor ->
                addConstraint(
                        entry,
                        exit,
                        anchorConditions.computeIfAbsent(
                                anchor, _ -> (simulator, index) -> anchor.test().holdsAt(simulator.getText(), index)));
            case Lookaround lookaround -> {
                hasLookaround = true;
                RegexFragment body = addNode(lookaround.body(), addState(), addState());
                yield addConstraint(
                        entry,
                        exit,
                        (simulator, index) ->
                                simulator.hasMatchAt(body, index, lookaround.isAhead()) != lookaround.isNegated());
            }
            case Sequence sequence -> addSequence(sequence.elements(), entry, exit);
            case Alternation alternation -> {
                List<RegexFragment> branches = alternation.branches().stream()
                        .map(branch -> addEnclosed(branch, entry, exit))
                        .toList();
                Traits traits = branches.stream()
                        .map(RegexFragment::traits)
                        .reduce(Traits.of(Preference.LONGEST), Traits::combineWith);
                yield new RegexFragment(entry, exit, traits, new Choice(branches));
            }
            case Group group -> {
                RegexFragment body = addNode(group.body(), entry, exit);
                yield group.number() == 0
                        ? body
                        : new RegexFragment(
                                entry,
                                exit,
                                body.traits().combineWith(Traits.CAPTURE),
                                new Capture(group.number(), body));
            }
            case Repetition repetition -> addRepetition(repetition, entry, exit);
            case BackReference reference ->
                addRepetition(new Repetition(reference, 1, 1, Preference.NONE), entry, exit);
        };
    }

    /** Each atom that cannot join the uniform run before it is a unit, and a new run starts after it. */
    private RegexFragment addSequence(List<RegexNode> elements, int entry, int exit) {
        if (elements.isEmpty()) {
            return addEmptyEdge(entry, exit);
        }
        List<RegexFragment> units = new ArrayList<>();
        boolean isRunOpen = false;
        for (int index = 0; index < elements.size(); index++) {
            RegexFragment atom = addNode(
                    elements.get(index),
                    units.isEmpty() ? entry : units.getLast().exit(),
                    index == elements.size() - 1 ? exit : addState());
            Traits traits = isRunOpen ? units.getLast().traits().combineWith(atom.traits()) : atom.traits();
            if (isRunOpen && traits.isUniform()) {
                units.add(new RegexFragment(units.removeLast().entry(), atom.exit(), traits, new Leaf()));
            } else {
                units.add(atom);
            }
            isRunOpen = traits.isUniform();
        }
        return units.reversed().stream()
                .reduce((rest, unit) -> concatenate(unit, rest))
                .orElseThrow();
    }

    private RegexFragment addRepetition(Repetition repetition, int entry, int exit) {
        int minCount = repetition.minCount();
        int maxCount = repetition.maxCount();
        Traits quantifier = Traits.of(repetition.preference());
        if (maxCount == 0) {
            return addEmptyEdge(entry, exit);
        }
        if (repetition.body() instanceof BackReference(Group group)) {
            referenceDepth++;
            addRepetition(new Repetition(group, minCount, maxCount, Preference.NONE), entry, exit);
            referenceDepth--;
            return new RegexFragment(
                    entry,
                    exit,
                    quantifier.combineWith(Traits.BACK_REFERENCE),
                    new Reference(group.number(), minCount, maxCount));
        }
        // The last repetition gets its own copy, since it determines the captures.
        int lastEntry = addState();
        RegexFragment last = addEnclosed(repetition.body(), lastEntry, exit);
        addCopies(
                repetition.body(),
                Math.max(0, minCount - 1),
                maxCount == UNBOUNDED ? UNBOUNDED : maxCount - 1,
                entry,
                lastEntry);
        Traits traits = quantifier.combineWith(last.traits());
        if (minCount == 0) {
            addEmptyEdge(entry, exit);
        }
        if (minCount == 0 || (traits.hasBackReference() && maxCount > 1)) {
            return new RegexFragment(entry, exit, traits, new Iteration(last, minCount, maxCount));
        }
        return concatenate(
                new RegexFragment(entry, lastEntry, Traits.of(traits.preference()), new Leaf()),
                new RegexFragment(lastEntry, exit, last.traits(), last.structure()));
    }

    private void addCopies(RegexNode body, int minCount, int maxCount, int entry, int exit) {
        int state = entry;
        for (int count = 0; count < (maxCount == UNBOUNDED ? minCount : maxCount); count++) {
            if (count >= minCount) {
                addEmptyEdge(state, exit);
            }
            state = addNode(body, state, addState()).exit();
        }
        if (maxCount == UNBOUNDED) {
            state = addEmptyEdge(state, addState()).exit();
            addEnclosed(body, state, state);
        }
        addEmptyEdge(state, exit);
    }

    /** Adds {@code node} with states of its own, which empty edges connect to {@code source} and {@code target}. */
    private RegexFragment addEnclosed(RegexNode node, int source, int target) {
        RegexFragment fragment = addNode(node, addState(), addState());
        addEmptyEdge(source, fragment.entry());
        addEmptyEdge(fragment.exit(), target);
        return fragment;
    }

    private static RegexFragment concatenate(RegexFragment left, RegexFragment right) {
        return new RegexFragment(
                left.entry(), right.exit(), left.traits().combineWith(right.traits()), new Concatenation(left, right));
    }

    private RegexFragment addConstraint(int source, int target, Condition condition) {
        return addEdge(new Edge(source, target, null, referenceDepth > 0 ? null : condition));
    }

    private RegexFragment addEmptyEdge(int source, int target) {
        return addEdge(new Edge(source, target, null, null));
    }

    private RegexFragment addEdge(Edge edge) {
        outgoingEdges.get(edge.source()).add(edge);
        incomingEdges.get(edge.target()).add(edge);
        return new RegexFragment(edge.source(), edge.target(), Traits.NONE, new Leaf());
    }

    private int addState() {
        if (getStateCount() >= MAX_STATE_COUNT) {
            throw PosixRegex.createComplexityError();
        }
        EvaluationBudget.reserveElements(2L * getStateCount());
        outgoingEdges.add(new ArrayList<>(1));
        incomingEdges.add(new ArrayList<>(1));
        return getStateCount() - 1;
    }
}
