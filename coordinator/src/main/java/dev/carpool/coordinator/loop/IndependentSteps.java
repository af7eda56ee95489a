package dev.carpool.coordinator.loop;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Runs the steps of one event so that the failure of one skips no other. */
public final class IndependentSteps {
    private IndependentSteps() {}

    /** Runs every step, and then throws the first failure, with the later ones suppressed. */
    public static void runAll(Runnable... steps) {
        runForEach(List.of(steps), Runnable::run);
    }

    /** Like {@link #runAll}, with one step for each item. */
    public static <T> void runForEach(Iterable<T> items, Consumer<T> step) {
        Iterator<T> remaining = items.iterator();
        try {
            while (remaining.hasNext()) {
                step.accept(remaining.next());
            }
        } catch (RuntimeException | Error first) {
            while (remaining.hasNext()) {
                try {
                    step.accept(remaining.next());
                } catch (RuntimeException | Error later) {
                    first.addSuppressed(later);
                }
            }
            throw first;
        }
    }
}
