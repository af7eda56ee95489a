package dev.carpool.storage;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Interrupts the statements of a connection from another thread. Close it before the connection is reused. */
public final class ConnectionInterrupter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionInterrupter.class);
    private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(100);
    private static final String DATABASE_KEY_FUNCTION = "carpool_database_key";
    private static final int CONNECTION_ID_BITS = 40;
    private static final AtomicLong DATABASE_COUNT = new AtomicLong();
    private static final Map<DuckDBConnection, Long> CONNECTION_KEYS = Collections.synchronizedMap(new WeakHashMap<>());
    private static final Set<ConnectionInterrupter> ACTIVE_INTERRUPTERS = ConcurrentHashMap.newKeySet();

    private final DuckDBConnection connection;

    /** The database's key plus the connection's id, which is unique only within its database. */
    private final long connectionKey;

    private boolean isClosed;

    public ConnectionInterrupter(DuckDBConnection connection) throws SQLException {
        this.connection = connection;
        Long knownKey = CONNECTION_KEYS.get(connection);
        connectionKey = knownKey != null
                ? knownKey
                : readLong(connection, DATABASE_KEY_FUNCTION + "() + current_connection_id()::BIGINT");
        CONNECTION_KEYS.put(connection, connectionKey);
    }

    /** Gives the connection's database a key that is unique in this process. Call it once per database. */
    static void assignDatabaseKey(Connection connection) throws SQLException {
        long databaseKey = DATABASE_COUNT.incrementAndGet() << CONNECTION_ID_BITS;
        try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(DATABASE_KEY_FUNCTION)
                    .withReturnType(Long.class)
                    .withFunction(() -> databaseKey)
                    .register(connection);
        }
    }

    static long readDatabaseKey(Connection connection) throws SQLException {
        return readLong(connection, DATABASE_KEY_FUNCTION + "()");
    }

    static boolean isInterrupted(long connectionKey) {
        return !ACTIVE_INTERRUPTERS.isEmpty()
                && ACTIVE_INTERRUPTERS.stream().anyMatch(interrupter -> interrupter.connectionKey == connectionKey);
    }

    static boolean isInterrupted(DuckDBConnection connection) {
        return ACTIVE_INTERRUPTERS.stream().anyMatch(interrupter -> interrupter.connection.equals(connection));
    }

    private static long readLong(Connection connection, String expression) throws SQLException {
        return Database.query(connection, "SELECT " + expression, row -> row.getLong(1))
                .getFirst();
    }

    /** DuckDB ignores an interrupt that arrives before execution starts, so it is repeated. */
    public synchronized void interruptUntilClosed() {
        if (isClosed) {
            return;
        }
        ACTIVE_INTERRUPTERS.add(this);
        try {
            interruptConnection();
        } catch (ReflectiveOperationException e) {
            LOG.warn("Cannot interrupt a statement", e);
        }
        CompletableFuture.delayedExecutor(INTERRUPT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .execute(this::interruptUntilClosed);
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        ACTIVE_INTERRUPTERS.remove(this);
    }

    /** Statement.cancel does nothing while a result streams, and the connection's method is not public. */
    private void interruptConnection() throws ReflectiveOperationException {
        Field lockField = DuckDBConnection.class.getDeclaredField("connRefLock");
        Method interrupt = DuckDBConnection.class.getDeclaredMethod("interrupt");
        lockField.setAccessible(true);
        interrupt.setAccessible(true);
        Lock lock = (Lock) lockField.get(connection);
        lock.lock();
        try {
            interrupt.invoke(connection);
        } finally {
            lock.unlock();
        }
    }
}
