package dev.carpool.sql.value;

import java.util.List;
import java.util.function.IntPredicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
    int UNBOUNDED = Integer.MAX_VALUE;

    /** Which of several possible matches a node takes. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST;

        Preference orElse(Preference other) {
            return this == NONE ? other : this;
        }
    }

    /** A test of the position between two characters. */
    interface PositionTest {
        boolean holdsAt(String text, int index);
    }

    record CharacterSet(IntPredicate members) implements RegexNode {}

    record Anchor(PositionTest test) implements RegexNode {}

    record Lookaround(RegexNode body, boolean isAhead, boolean isNegated) implements RegexNode {}

    record Sequence(List<RegexNode> elements) implements RegexNode {}

    record Alternation(List<RegexNode> branches) implements RegexNode {}

    /** {@code number} is 0 for a group that does not capture. */
    record Group(int number, RegexNode body) implements RegexNode {}

    record Repetition(RegexNode body, int minCount, int maxCount, Preference preference) implements RegexNode {}

    record BackReference(Group group) implements RegexNode {}
}
