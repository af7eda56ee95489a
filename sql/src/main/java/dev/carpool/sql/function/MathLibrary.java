package dev.carpool.sql.function;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls the functions of the C math library, which PostgreSQL uses too. */
final class MathLibrary {
    private static final Linker LINKER = Linker.nativeLinker();
    private static final MethodHandle UNARY =
            LINKER.downcallHandle(FunctionDescriptor.of(ValueLayout.JAVA_DOUBLE, ValueLayout.JAVA_DOUBLE));
    private static final MethodHandle BINARY = LINKER.downcallHandle(
            FunctionDescriptor.of(ValueLayout.JAVA_DOUBLE, ValueLayout.JAVA_DOUBLE, ValueLayout.JAVA_DOUBLE));
    private static final Map<String, MemorySegment> ADDRESSES = new ConcurrentHashMap<>();

    private MathLibrary() {}

    /** Calls a function of one or two doubles. */
    static double invoke(String symbol, double... arguments) {
        MemorySegment address = ADDRESSES.computeIfAbsent(symbol, LINKER.defaultLookup()::findOrThrow);
        try {
            return arguments.length == 1
                    ? (double) UNARY.invokeExact(address, arguments[0])
                    : (double) BINARY.invokeExact(address, arguments[0], arguments[1]);
        } catch (Throwable error) {
            throw new IllegalStateException("The call of " + symbol + " in the C library failed", error);
        }
    }
}
