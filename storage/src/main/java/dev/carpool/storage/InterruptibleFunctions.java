package dev.carpool.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a Java scalar function see the interrupt of its statement. The driver does not tell a function its connection, so the
 * callbacks are set through DuckDB's C API. Pointers are passed as longs.
 */
@SuppressWarnings("restricted")
public final class InterruptibleFunctions {
    private static final Logger LOG = LoggerFactory.getLogger(InterruptibleFunctions.class);
    private static final ScopedValue<Long> CONNECTION_KEY = ScopedValue.newInstance();
    private static final FunctionDescriptor GETTER = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG);
    private static final FunctionDescriptor UNARY = FunctionDescriptor.ofVoid(JAVA_LONG);
    private static final FunctionDescriptor BINARY = UNARY.appendArgumentLayouts(JAVA_LONG);
    private static final FunctionDescriptor TERNARY = BINARY.appendArgumentLayouts(JAVA_LONG);

    private final MethodHandle getContext = createDowncall("scalar_function_init_get_client_context", BINARY);
    private final MethodHandle getConnectionId = createDowncall("client_context_get_connection_id", GETTER);
    private final MethodHandle destroyContext = createDowncall("destroy_client_context", UNARY);
    private final MethodHandle setState = createDowncall("scalar_function_init_set_state", TERNARY);
    private final MethodHandle getState = createDowncall("scalar_function_get_state", GETTER);
    private final MethodHandle setError = createDowncall("scalar_function_set_error", BINARY);
    private final TextHeaps textHeaps = new TextHeaps();
    private final long errorText =
            Arena.global().allocateFrom("XX000: cannot call a Java function").address();
    private final long databaseKey;
    private final MethodHandle driverCallback;

    private InterruptibleFunctions(long databaseKey, MethodHandle driverCallback) {
        this.databaseKey = databaseKey;
        this.driverCallback = driverCallback;
    }

    /** Registers the text function that {@code builder} describes. Its {@code implementation} can call {@link #isInterrupted}. */
    public static void registerFunction(
            Connection connection, DuckDBScalarFunctionBuilder builder, DuckDBScalarFunction implementation)
            throws SQLException {
        long databaseKey = ConnectionInterrupter.readDatabaseKey(connection);
        builder.withVectorizedFunction(implementation);
        try {
            MethodHandles.Lookup driver = MethodHandles.privateLookupIn(builder.getClass(), MethodHandles.lookup());
            Class<?> wrapperClass = driver.findClass("org.duckdb.DuckDBScalarFunctionWrapper");
            Object wrapper = driver.findConstructor(
                            wrapperClass, MethodType.methodType(void.class, DuckDBScalarFunction.class))
                    .invoke(implementation);
            InterruptibleFunctions callbacks = new InterruptibleFunctions(
                    databaseKey,
                    driver.bind(
                            wrapper,
                            "execute",
                            MethodType.methodType(void.class, ByteBuffer.class, ByteBuffer.class, ByteBuffer.class)));
            ByteBuffer reference =
                    (ByteBuffer) driver.findGetter(builder.getClass(), "scalarFunctionRef", ByteBuffer.class)
                            .invoke(builder);
            long function = MemorySegment.ofBuffer(reference).address();
            createDowncall("scalar_function_set_init", BINARY)
                    .invokeExact(function, callbacks.createUpcall("initializeState", UNARY));
            createDowncall("scalar_function_set_function", BINARY)
                    .invokeExact(function, callbacks.createUpcall("evaluateChunk", TERNARY));
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot set the callbacks of a DuckDB function", e);
        }
        builder.register(connection);
    }

    /** Returns whether the calling thread runs a function for a statement that a {@link ConnectionInterrupter} has interrupted. */
    public static boolean isInterrupted() {
        return CONNECTION_KEY.isBound() && ConnectionInterrupter.isInterrupted(CONNECTION_KEY.get());
    }

    /** The state is the connection's id, in place of a pointer. An exception that leaves a callback would end the process. */
    void initializeState(long info) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment context = arena.allocate(JAVA_LONG);
            getContext.invokeExact(info, context.address());
            setState.invokeExact(info, (long) getConnectionId.invokeExact(context.get(JAVA_LONG, 0)), 0L);
            destroyContext.invokeExact(context.address());
        } catch (Throwable e) {
            LOG.warn("Cannot read the connection id of a function call", e);
        }
    }

    void evaluateChunk(long info, long input, long output) throws Throwable {
        try {
            textHeaps.replaceHeap(output);
            var _ = ScopedValue.where(CONNECTION_KEY, databaseKey + (long) getState.invokeExact(info))
                    .call(() -> driverCallback.invoke(toBuffer(info), toBuffer(input), toBuffer(output)));
        } catch (Throwable _) {
            setError.invokeExact(info, errorText);
        }
    }

    private static ByteBuffer toBuffer(long address) {
        return MemorySegment.ofAddress(address).asByteBuffer();
    }

    private long createUpcall(String methodName, FunctionDescriptor descriptor) throws ReflectiveOperationException {
        MethodHandle method = MethodHandles.lookup().bind(this, methodName, descriptor.toMethodType());
        return Linker.nativeLinker()
                .upcallStub(method, descriptor, Arena.global())
                .address();
    }

    static MethodHandle createDowncall(String name, FunctionDescriptor descriptor) {
        return Linker.nativeLinker()
                .downcallHandle(SymbolLookup.loaderLookup().findOrThrow("duckdb_" + name), descriptor);
    }
}
