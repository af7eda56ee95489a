package dev.carpool.storage;

import static dev.carpool.storage.InterruptibleFunctions.createDowncall;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Gives a function's result vector a string heap outside DuckDB's memory limit, as every inner expression has. The output of an
 * operator allocates its texts within the limit, and the driver's setString ends the process when that fails.
 *
 * <p>The driver does not export duckdb_vector_reference_vector, so this swaps the shared pointers {@code auxiliary} of two C++
 * vectors. The heap is then freed with its last reference, like any other. It is thread-safe.
 */
@SuppressWarnings("restricted")
final class TextHeaps {
    private static final int VARCHAR_TYPE_ID = 17;
    private static final long HEAP_POINTER_OFFSET = 88;
    private static final long HEAP_POINTER_BYTES = 16;
    private static final MemorySegment NON_INLINE_TEXT =
            Arena.global().allocateFrom("x".repeat(TextReader.MAX_INLINE_LENGTH + 1));

    private final MethodHandle createVector =
            createDowncall("create_vector", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private final MethodHandle assignText =
            createDowncall("vector_assign_string_element", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private final MethodHandle destroyVector = createDowncall("destroy_vector", FunctionDescriptor.ofVoid(JAVA_LONG));
    private final MethodHandle createType =
            createDowncall("create_logical_type", FunctionDescriptor.of(JAVA_LONG, JAVA_INT));
    private final MethodHandle destroyType =
            createDowncall("destroy_logical_type", FunctionDescriptor.ofVoid(JAVA_LONG));

    /** {@code vector} is the address of a text vector, all of whose rows the caller then writes. */
    void replaceHeap(long vector) throws Throwable {
        try (Arena arena = Arena.ofConfined()) {
            long type = (long) createType.invokeExact(VARCHAR_TYPE_ID);
            long donor = (long) createVector.invokeExact(type, 1L);
            destroyType.invokeExact(arena.allocateFrom(JAVA_LONG, type).address());
            if (donor == 0) {
                throw new IllegalStateException("Cannot allocate a vector");
            }
            try {
                MemorySegment donorPointer = getHeapPointer(donor);
                boolean wasNull = donorPointer.get(JAVA_LONG, 0) == 0;
                assignText.invokeExact(donor, 0L, NON_INLINE_TEXT.address());
                if (!wasNull || donorPointer.get(JAVA_LONG, 0) == 0 || donorPointer.get(JAVA_LONG, Long.BYTES) == 0) {
                    throw new IllegalStateException("A vector has no heap pointer at offset=" + HEAP_POINTER_OFFSET);
                }
                MemorySegment oldPointer = arena.allocate(HEAP_POINTER_BYTES).copyFrom(getHeapPointer(vector));
                getHeapPointer(vector).copyFrom(donorPointer);
                donorPointer.copyFrom(oldPointer);
            } finally {
                destroyVector.invokeExact(arena.allocateFrom(JAVA_LONG, donor).address());
            }
        }
    }

    private static MemorySegment getHeapPointer(long vector) {
        return MemorySegment.ofAddress(vector + HEAP_POINTER_OFFSET).reinterpret(HEAP_POINTER_BYTES);
    }
}
