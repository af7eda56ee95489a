package dev.carpool.site.scan;

import dev.carpool.site.reference.ReferenceView;
import dev.carpool.transport.protocol.TransferKey;
import java.util.function.Consumer;

/** A queued aggregate transfer, and the destination of its chunks. */
public interface ScanTask {
    /** Returns the incarnation of the site that the requester expects. */
    long getIncarnation();

    TransferKey getKey();

    ReferenceView getReferences();

    boolean isAbandoned();

    /** Returns whether the task's work yields the engine's workers to that of other tasks. */
    default boolean isHeavy() {
        return false;
    }

    /** Blocks for a bounded time while more urgent work needs the core. A pass calls it between its steps. */
    default void yieldCore() {}

    /** Ends the task with the chunks that {@code producer} passes on. If this throws, the task has not ended. */
    void complete(Consumer<Consumer<byte[]>> producer);
}
