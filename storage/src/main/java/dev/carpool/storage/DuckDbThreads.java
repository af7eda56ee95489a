package dev.carpool.storage;

/** Builds the threads that run DuckDB statements. */
public final class DuckDbThreads {
    /**
     * DuckDB recurses over a statement on the caller's stack, and a native stack overflow ends the process. This holds the
     * deepest statement that max_expression_depth admits. Only the pages that a thread touches use memory.
     */
    private static final long STACK_BYTES = 64 << 20;

    private DuckDbThreads() {}

    /** Returns a builder of daemon threads whose names are {@code namePrefix} and a number. */
    public static Thread.Builder.OfPlatform createBuilder(String namePrefix) {
        return Thread.ofPlatform().name(namePrefix, 0).daemon().stackSize(STACK_BYTES);
    }
}
