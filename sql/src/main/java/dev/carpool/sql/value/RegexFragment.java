package dev.carpool.sql.value;

import dev.carpool.sql.value.RegexNode.Preference;
import java.util.List;

/**
 * The part of a {@link RegexAutomaton} between two states. No edge within it enters {@code entry} or leaves {@code exit}, so
 * that it can run by itself in either direction.
 */
record RegexFragment(int entry, int exit, Traits traits, Structure structure) {
    /** The preference of a fragment, and what occurs anywhere in it. */
    record Traits(
            Preference preference, boolean hasGreedy, boolean hasLazy, boolean hasCapture, boolean hasBackReference) {
        static final Traits NONE = of(Preference.NONE);
        static final Traits CAPTURE = new Traits(Preference.NONE, false, false, true, false);
        static final Traits BACK_REFERENCE = new Traits(Preference.NONE, false, false, false, true);

        static Traits of(Preference preference) {
            return new Traits(
                    preference, preference == Preference.LONGEST, preference == Preference.SHORTEST, false, false);
        }

        /** The first preference wins. */
        Traits combineWith(Traits next) {
            return new Traits(
                    preference.orElse(next.preference),
                    hasGreedy || next.hasGreedy,
                    hasLazy || next.hasLazy,
                    hasCapture || next.hasCapture,
                    hasBackReference || next.hasBackReference);
        }

        /** PostgreSQL matches a run of such atoms as one unit. */
        boolean isUniform() {
            return !hasCapture && !hasBackReference && !(hasGreedy && hasLazy);
        }
    }

    /** How a match of the fragment is divided among its children. */
    sealed interface Structure {}

    record Leaf() implements Structure {}

    record Concatenation(RegexFragment left, RegexFragment right) implements Structure {}

    record Choice(List<RegexFragment> branches) implements Structure {}

    record Capture(int number, RegexFragment body) implements Structure {}

    record Iteration(RegexFragment body, int minCount, int maxCount) implements Structure {}

    record Reference(int number, int minCount, int maxCount) implements Structure {}

    boolean prefersShortest() {
        return traits.preference() == Preference.SHORTEST;
    }
}
