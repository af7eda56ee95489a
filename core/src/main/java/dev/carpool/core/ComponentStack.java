package dev.carpool.core;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The components of a node, which close in the reverse order of their start. It is thread-safe. */
public final class ComponentStack implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ComponentStack.class);

    private final Deque<AutoCloseable> components = new ArrayDeque<>();

    @CanIgnoreReturnValue
    public synchronized <T extends AutoCloseable> T push(T component) {
        components.push(component);
        return component;
    }

    /** Logs a component's failure to close, and continues with the others. */
    @Override
    public synchronized void close() {
        while (!components.isEmpty()) {
            AutoCloseable component = components.pop();
            try {
                component.close();
            } catch (Exception e) {
                LOG.warn("Cannot close {}", component, e);
            }
        }
    }
}
