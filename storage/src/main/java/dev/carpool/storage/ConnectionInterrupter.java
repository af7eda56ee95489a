package dev.carpool.storage;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.duckdb.DuckDBConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Interrupts the statements of a connection from another thread. Close it before the connection is reused. */
public final class ConnectionInterrupter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionInterrupter.class);
    private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(100);

    private final DuckDBConnection connection;
    private boolean isClosed;

    public ConnectionInterrupter(DuckDBConnection connection) {
        this.connection = connection;
    }

    /** DuckDB ignores an interrupt that arrives before execution starts, so it is repeated. */
    public synchronized void interruptUntilClosed() {
        if (isClosed) {
            return;
        }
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
