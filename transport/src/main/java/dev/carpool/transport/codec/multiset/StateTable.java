package dev.carpool.transport.codec.multiset;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A model's states by index, each created at its first use. */
final class StateTable<T> {
    private final Supplier<T> factory;
    private @Nullable Object[] states = new Object[2];

    StateTable(Supplier<T> factory) {
        this.factory = factory;
    }

    @SuppressWarnings("unchecked") // Only the factory's results are stored.
    T getState(int index) {
        Object state = index < states.length ? states[index] : null;
        return state == null ? createState(index) : (T) state;
    }

    private T createState(int index) {
        if (index >= states.length) {
            states = Arrays.copyOf(states, 2 * index);
        }
        T state = factory.get();
        states[index] = state;
        return state;
    }
}
