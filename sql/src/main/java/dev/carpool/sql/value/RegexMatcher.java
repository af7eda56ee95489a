package dev.carpool.sql.value;

import dev.carpool.sql.value.RegexFragment.Capture;
import dev.carpool.sql.value.RegexFragment.Choice;
import dev.carpool.sql.value.RegexFragment.Concatenation;
import dev.carpool.sql.value.RegexFragment.Iteration;
import dev.carpool.sql.value.RegexFragment.Leaf;
import dev.carpool.sql.value.RegexFragment.Reference;
import dev.carpool.sql.value.RegexSimulator.Span;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the successive matches in one text. As in PostgreSQL, the extent of a match is chosen first. It is then divided among
 * the subexpressions from the left, each by its own preference. Only back references can make a division fail.
 */
public final class RegexMatcher {
    private final RegexFragment root;
    private final RegexSimulator simulator;
    private final String text;
    private final BackReferenceFilter referenceFilter;
    private final @Nullable Span[] groups;
    private Span match = new Span(0, 0);
    private boolean hasCaptures;
    private int searchIndex;

    RegexMatcher(RegexAutomaton automaton, int groupCount, boolean ignoresCase, String text) {
        this.root = automaton.getRoot();
        this.simulator = new RegexSimulator(automaton, text);
        this.text = text;
        this.referenceFilter = new BackReferenceFilter(root, simulator, ignoresCase);
        this.groups = new Span[groupCount + 1];
    }

    /** Starts the search after characterCount characters, which anchors and lookbehinds still see. */
    public void skipCharacters(int characterCount) {
        searchIndex = characterCount > text.codePointCount(0, text.length())
                ? text.length() + 1
                : text.offsetByCodePoints(0, characterCount);
    }

    boolean hasMatch() {
        return root.traits().hasBackReference() ? findNext() : simulator.hasMatch(root);
    }

    /** Advances to the next match, and returns whether there is one. */
    public boolean findNext() {
        int firstIndex = searchIndex;
        while (searchIndex <= text.length()) {
            // With back references only the start counts, and the longest candidate often spans the whole text.
            Span candidate = simulator.findLeftmost(
                    root, searchIndex, root.prefersShortest() || root.traits().hasBackReference());
            if (candidate == null || (candidate.start() == text.length() && skipsEndOfText(firstIndex))) {
                return false;
            }
            match = candidate;
            hasCaptures = false;
            boolean isMatch = !root.traits().hasBackReference() || verifyCandidate(candidate.start());
            searchIndex = isMatch && match.end() > match.start() ? match.end() : getNextIndex(match.start());
            if (isMatch) {
                return true;
            }
        }
        return false;
    }

    public int getStart() {
        return match.start();
    }

    public int getEnd() {
        return match.end();
    }

    public int getGroupCount() {
        return groups.length - 1;
    }

    /** Returns the text of a group, or null if it took no part. Group 0 is the whole match. */
    public @Nullable String getGroup(int number) {
        if (number > 0 && !hasCaptures) {
            hasCaptures = assignCaptures(match);
        }
        Span span = number == 0 ? match : groups[number];
        return span == null ? null : text.substring(span.start(), span.end());
    }

    private int getNextIndex(int index) {
        return index < text.length() ? text.offsetByCodePoints(index, 1) : index + 1;
    }

    /**
     * With back references, PostgreSQL tries the starts in ranges, each up to the earliest end of a candidate. It begins no
     * further range at the end of the text, and so finds no empty match there.
     */
    private boolean skipsEndOfText(int firstIndex) {
        if (!root.traits().hasBackReference() || firstIndex == text.length()) {
            return false;
        }
        int rangeStart = firstIndex;
        while (rangeStart < text.length()) {
            rangeStart = getNextIndex(simulator.findEarliestEnd(root, rangeStart));
        }
        return rangeStart == text.length();
    }

    private boolean verifyCandidate(int start) {
        Optional<BitSet> possibleLengths = PosixRegex.limitRecursion(() -> referenceFilter.findLengths(start));
        int maxEnd = possibleLengths
                .map(possible -> start + Math.max(0, possible.length() - 1))
                .orElse(text.length());
        BitSet lengths = simulator.findLengths(root, start, maxEnd, true);
        possibleLengths.ifPresent(lengths::and);
        hasCaptures = findLength(lengths, root, length -> {
                    match = new Span(start, start + length);
                    return assignCaptures(match);
                })
                >= 0;
        return hasCaptures;
    }

    private boolean assignCaptures(Span span) {
        simulator.countSteps(groups.length);
        Arrays.fill(groups, null);
        return PosixRegex.limitRecursion(() -> divideMatch(root, span.start(), span.end()));
    }

    /** Returns the first of {@code lengths}, in the order that {@code fragment} prefers, that is accepted, or -1. */
    private int findLength(BitSet lengths, RegexFragment fragment, IntPredicate isAccepted) {
        boolean isAscending = fragment.prefersShortest();
        int length = isAscending ? lengths.nextSetBit(0) : lengths.length() - 1;
        while (length >= 0 && !isAccepted.test(length)) {
            simulator.countSteps(1);
            length = isAscending ? lengths.nextSetBit(length + 1) : lengths.previousSetBit(length - 1);
        }
        return length;
    }

    /** Sets the groups in {@code fragment}, whose automaton accepts the range. A failure leaves the groups unchanged. */
    private boolean divideMatch(RegexFragment fragment, int start, int end) {
        if (!fragment.traits().hasBackReference()) {
            return !fragment.traits().hasCapture() || divideStructure(fragment, start, end);
        }
        @Nullable Span[] savedGroups = groups.clone();
        boolean isMatch = divideStructure(fragment, start, end);
        if (!isMatch) {
            restoreGroups(savedGroups);
        }
        return isMatch;
    }

    private boolean divideStructure(RegexFragment fragment, int start, int end) {
        return switch (fragment.structure()) {
            case Leaf _ -> true;
            case Capture(int number, RegexFragment body) -> {
                groups[number] = new Span(start, end);
                yield divideMatch(body, start, end);
            }
            case Choice choice ->
                choice.branches().stream()
                        .anyMatch(branch ->
                                simulator.findLengths(branch, start, end, true).get(end - start)
                                        && divideMatch(branch, start, end));
            case Concatenation(RegexFragment left, RegexFragment right) -> divideConcatenation(left, right, start, end);
            case Iteration iteration -> divideIteration(iteration, start, end);
            case Reference reference -> matchesReference(reference, start, end);
        };
    }

    private boolean divideConcatenation(RegexFragment left, RegexFragment right, int start, int end) {
        BitSet rightLengths = simulator.findLengths(right, start, end, false);
        @Nullable Span[] savedGroups = groups.clone();
        return findLength(simulator.findLengths(left, start, end, true), left, length -> {
                    if (!rightLengths.get(end - start - length)) {
                        return false;
                    }
                    restoreGroups(savedGroups);
                    return divideMatch(left, start, start + length) && divideMatch(right, start + length, end);
                })
                >= 0;
    }

    /** Searches depth first for the bounds of the repetitions. The last repetition determines the captures. */
    private boolean divideIteration(Iteration iteration, int start, int end) {
        RegexFragment body = iteration.body();
        boolean allowsNoRepetition = start == end && iteration.minCount() == 0;
        if (allowsNoRepetition && body.prefersShortest()) {
            return true;
        }
        EvaluationBudget.reserveBytes((long) Integer.BYTES * (end - start));
        int minCount = Math.max(1, iteration.minCount());
        int[] bounds = new int[Math.max(minCount, Math.min(iteration.maxCount(), end - start)) + 1];
        bounds[0] = start;
        BitSet failedOffsets = new BitSet();
        @Nullable Span[] savedGroups = groups.clone();
        boolean isRetry = false;
        for (int count = 1; count > 0; count += isRetry ? -1 : 1) {
            int from = bounds[count - 1];
            BitSet lengths = simulator.findLengths(body, from, end, true);
            if (isRetry && body.prefersShortest()) {
                lengths.clear(0, bounds[count] - from + 1);
            } else if (isRetry) {
                lengths.clear(bounds[count] - from, end - from + 1);
            }
            if (from < end && minCount - count < end - from) {
                lengths.clear(0);
            }
            boolean mayEnd = count >= minCount;
            boolean mayContinue = count < bounds.length - 1;
            int length = findLength(lengths, body, candidate -> {
                int to = from + candidate;
                if (to == end ? !mayEnd : (!mayContinue || failedOffsets.get(to - start))) {
                    return false;
                }
                restoreGroups(savedGroups);
                return (to < end && !body.traits().hasBackReference()) || divideMatch(body, from, to);
            });
            isRetry = length < 0;
            bounds[count] = from + length;
            if (!isRetry && bounds[count] == end) {
                return true;
            }
            if (isRetry && iteration.minCount() == 0 && iteration.maxCount() == RegexNode.UNBOUNDED) {
                failedOffsets.set(from - start);
            }
        }
        restoreGroups(savedGroups);
        return allowsNoRepetition;
    }

    private boolean matchesReference(Reference reference, int start, int end) {
        Span group = groups[reference.number()];
        if (group == null || group.start() == group.end()) {
            return group != null && start == end;
        }
        int length = group.end() - group.start();
        int count = (end - start) / length;
        if (count * length != end - start || count < reference.minCount() || count > reference.maxCount()) {
            return false;
        }
        return referenceFilter.countCopies(group, start, count) == count;
    }

    private void restoreGroups(@Nullable Span[] savedGroups) {
        simulator.countSteps(groups.length);
        System.arraycopy(savedGroups, 0, groups, 0, groups.length);
    }
}
