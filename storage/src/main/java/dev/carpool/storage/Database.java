package dev.carpool.storage;

import com.sun.management.OperatingSystemMXBean;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One DuckDB instance and a pool of its connections. It is thread-safe. Every method reports an SQLException as a
 * {@link CarpoolException}. Calls block in native code, so callers bound their concurrency with platform thread pools.
 */
public final class Database implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);
    private static final int MAX_IDLE_CONNECTIONS = 16;

    private final DuckDBConnection rootConnection;
    private final long memoryLimitMib;
    private final BlockingQueue<DuckDBConnection> idleConnections = new ArrayBlockingQueue<>(MAX_IDLE_CONNECTIONS);
    private final Set<DuckDBConnection> pooledConnections = ConcurrentHashMap.newKeySet();

    /** Each use of a pooled connection shares it, so that none runs under a lowered memory limit. */
    private final ReadWriteLock memoryLimitLock = new ReentrantReadWriteLock();

    private volatile @Nullable CarpoolException storageFailure;

    /**
     * The location and resource limits of a database.
     *
     * @param file null for an in-memory database
     * @param tempDirectory where operators spill; null to fail with OUT_OF_MEMORY instead
     */
    public record Options(
            @Nullable Path file,
            int threadCount,
            long memoryLimitMib,
            @Nullable Path tempDirectory) {}

    /** Work on a connection that returns a value. */
    public interface ConnectionFunction<T extends @Nullable Object> {
        T apply(DuckDBConnection connection) throws SQLException;
    }

    /** Work on a connection. */
    public interface ConnectionTask {
        void run(DuckDBConnection connection) throws SQLException;
    }

    /** Converts the current row of a result. */
    public interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    private Database(DuckDBConnection rootConnection, long memoryLimitMib) {
        this.memoryLimitMib = memoryLimitMib;
        this.rootConnection = rootConnection;
    }

    /** Opens or creates a database, and creates the directory of its file. */
    public static Database open(Options options) {
        Path file = options.file();
        Properties properties = new Properties();
        properties.setProperty("threads", Integer.toString(options.threadCount()));
        properties.setProperty("memory_limit", options.memoryLimitMib() + "MiB");
        properties.setProperty("temp_directory", Objects.toString(options.tempDirectory(), ""));
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        properties.setProperty("enable_external_file_cache", "false");
        // The default format is that of DuckDB 1.0, which lacks the newer compression methods.
        properties.setProperty("storage_compatibility_version", "v1.5.0");
        try {
            if (file != null) {
                DurableFiles.createDirectories(
                        Objects.requireNonNull(file.toAbsolutePath().getParent()));
            }
            if (options.tempDirectory() != null) {
                Files.createDirectories(options.tempDirectory());
            }
            String url = "jdbc:duckdb:" + (file == null ? "" : file.toAbsolutePath());
            DuckDBConnection connection = DuckDBConnection.newConnection(url, false, properties);
            DuckDbOptimizer.restrictPasses(connection);
            ChunkIo.install(connection);
            ConnectionInterrupter.assignDatabaseKey(connection);
            return new Database(connection, options.memoryLimitMib());
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        } catch (Exception e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot open database %s: %s".formatted(file, e), e);
        }
    }

    /** Opens a small in-memory database that does not spill. */
    public static Database openInMemory() {
        return open(new Options(null, 2, 1024, null));
    }

    /** Opens a connection outside the pool, for session state. The caller closes it. */
    public DuckDBConnection openConnection() {
        try {
            return rootConnection.duplicate();
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        }
    }

    /**
     * Calls a function with a pooled connection in auto-commit mode. If the function throws, the connection is closed,
     * which rolls back its transaction and drops its temporary tables. Otherwise the function must drop them.
     */
    public <T extends @Nullable Object> T call(ConnectionFunction<T> function) {
        memoryLimitLock.readLock().lock();
        try {
            DuckDBConnection pooled = idleConnections.poll();
            if (pooled == null) {
                pooled = rootConnection.duplicate();
                pooledConnections.add(pooled);
            }
            boolean isReusable = false;
            try {
                T result = function.apply(pooled);
                isReusable = true;
                return result;
            } finally {
                if (!isReusable || !idleConnections.offer(pooled)) {
                    pooledConnections.remove(pooled);
                    pooled.close();
                }
            }
        } catch (SQLException e) {
            throw recordFailure(DuckDbErrors.translate(e));
        } catch (CarpoolException e) {
            throw recordFailure(e);
        } finally {
            memoryLimitLock.readLock().unlock();
        }
    }

    /** Returns the latest error of a pooled connection that showed a full or damaged disk, or an invalidated database. */
    public Optional<CarpoolException> findStorageFailure() {
        return Optional.ofNullable(storageFailure);
    }

    /** Call it once the damaged data has been replaced. */
    public void clearStorageFailure() {
        storageFailure = null;
    }

    public long getMemoryLimitMib() {
        return memoryLimitMib;
    }

    /** Like {@link #call}, without a result. */
    public void run(ConnectionTask task) {
        call(connection -> {
            task.run(connection);
            return true;
        });
    }

    /** Runs a task in one transaction, which commits unless the task throws. */
    public void runInTransaction(ConnectionTask task) {
        callInTransaction(connection -> {
            task.run(connection);
            return true;
        });
    }

    /** Like {@link #runInTransaction}, with a result. */
    public <T extends @Nullable Object> T callInTransaction(ConnectionFunction<T> function) {
        return call(connection -> callInTransaction(connection, function));
    }

    /**
     * Calls a function in the connection's transaction, or in a new one. Every prepared statement needs one: DuckDB
     * drops filters and scans by the table statistics at the time of the prepare, so a plan that runs in a later
     * transaction misreads the rows that were committed in between.
     */
    static <T extends @Nullable Object> T callInTransaction(DuckDBConnection connection, ConnectionFunction<T> function)
            throws SQLException {
        if (!connection.getAutoCommit()) {
            return function.apply(connection);
        }
        connection.setAutoCommit(false);
        try {
            T result = function.apply(connection);
            connection.setAutoCommit(true);
            return result;
        } catch (SQLException | RuntimeException e) {
            try {
                connection.rollback();
                connection.setAutoCommit(true);
            } catch (SQLException rollbackError) {
                e.addSuppressed(rollbackError);
            }
            throw e;
        }
    }

    /** Executes one or more statements. */
    public void execute(String sql) {
        run(connection -> execute(connection, sql));
    }

    /** Returns the rows of a small result. {@code parameters} are bound to the question marks in {@code sql}. */
    public <T> List<T> query(String sql, RowMapper<T> mapper, Object... parameters) {
        return call(connection -> query(connection, sql, mapper, parameters));
    }

    /** Returns the first column of the only row of a result, or 0 if it is NULL. */
    public long queryLong(String sql) {
        return query(sql, row -> row.getLong(1)).getFirst();
    }

    /** Executes one or more statements on a given connection. */
    public static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns the rows of a small result on a given connection. */
    public static <T> List<T> query(Connection connection, String sql, RowMapper<T> mapper, Object... parameters)
            throws SQLException {
        return connection instanceof DuckDBConnection duckDb
                ? callInTransaction(duckDb, _ -> readRows(connection, sql, mapper, parameters))
                : readRows(connection, sql, mapper, parameters);
    }

    private static <T> List<T> readRows(Connection connection, String sql, RowMapper<T> mapper, Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            try (ResultSet result = statement.executeQuery()) {
                List<T> rows = new ArrayList<>();
                while (result.next()) {
                    rows.add(mapper.map(result));
                }
                return rows;
            }
        }
    }

    /**
     * Returns cached blocks and freed memory to the operating system. DuckDB does that only when its limit is lowered, so
     * this does nothing while a pooled connection is in use.
     */
    public void releaseCachedMemory() {
        if (memoryLimitLock.writeLock().tryLock()) {
            try {
                lowerMemoryLimitBriefly();
            } finally {
                memoryLimitLock.writeLock().unlock();
            }
        }
    }

    private void lowerMemoryLimitBriefly() {
        try {
            execute("SET memory_limit = '32MiB'");
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.OUT_OF_MEMORY) {
                throw e;
            }
        } finally {
            execute("SET memory_limit = '%dMiB'".formatted(memoryLimitMib));
        }
    }

    /**
     * Runs an action with the memory limit raised to most of the memory that the heap leaves on this machine. It is the
     * last resort for a write that cannot be refused.
     */
    public void runWithSpareMemory(Runnable action) {
        runWithSpareMemory(Long.MAX_VALUE, action);
    }

    /** Like the other method, with a limit of at most {@code maxMib}. */
    public void runWithSpareMemory(long maxMib, Runnable action) {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long spareMib = ((totalBytes - Runtime.getRuntime().maxMemory()) >> 20) * 3 / 4;
        execute("SET memory_limit = '%dMiB'".formatted(Math.max(memoryLimitMib, Math.min(maxMib, spareMib))));
        try {
            action.run();
        } finally {
            try {
                execute("SET memory_limit = '%dMiB'".formatted(memoryLimitMib));
            } catch (CarpoolException e) {
                LOGGER.warn("Cannot return to memory_limit_mib={}: {}", memoryLimitMib, e.getMessage());
            }
        }
    }

    /** Returns the text of each column of the current row, from the column with the 1-based {@code firstIndex} on. */
    public static List<@Nullable String> getTexts(ResultSet row, int firstIndex) throws SQLException {
        int columnCount = row.getMetaData().getColumnCount();
        List<@Nullable String> texts = new ArrayList<>(columnCount);
        for (int index = firstIndex; index <= columnCount; index++) {
            texts.add(row.getString(index));
        }
        return texts;
    }

    /** Closes all pooled connections, which interrupts their running statements. */
    @Override
    public void close() {
        try {
            rootConnection.close();
            for (DuckDBConnection connection : pooledConnections) {
                connection.close();
            }
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        }
    }

    private CarpoolException recordFailure(CarpoolException error) {
        if (DuckDbErrors.isStorageFailure(error)) {
            storageFailure = error;
        }
        return error;
    }
}
