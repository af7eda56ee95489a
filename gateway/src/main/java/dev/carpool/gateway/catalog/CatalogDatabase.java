package dev.carpool.gateway.catalog;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.query.View;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbThreads;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.transport.codec.ColumnVector;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries on pg_catalog and information_schema from a private DuckDB database for each visible schema, so no
 * query can find what its user may not see. A database is opened at its first query. It holds no user data, and
 * runs only what the SQL compiler generates.
 */
public final class CatalogDatabase implements AutoCloseable {
    private static final int THREAD_COUNT = 2;
    private static final int MAX_DATABASE_COUNT = 16;
    private static final int MEMORY_LIMIT_MIB = 256;
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration HISTORY_TIMEOUT = Duration.ofSeconds(60);
    private static final int BATCH_ROW_COUNT = 1024;
    private static final int MAX_RESULT_LENGTH = 16 << 20;

    /** If the views have more columns, only the queries that can read them load them. */
    private static final int MAX_EAGER_VIEW_COLUMN_COUNT = 10_000;

    private static final Pattern COLUMN_RELATION = Pattern.compile("pg_attribute|information_schema\\.columns");
    private static final Pattern OID_ARRAY_PARAMETER =
            Pattern.compile("(?i)\\$(\\d{1,5})\\s*::\\s*(pg_catalog\\.)?oid\\[]");
    private static final WireType INTEGER_ARRAY = new WireType(ScalarType.INT4, true);
    private static final WireType OID_ARRAY = new WireType(ScalarType.OID, true);
    private static final Set<String> SESSION_KEYWORDS =
            Set.of("user", "current_user", "session_user", "current_role", "current_schema", "current_catalog");
    private static final Pattern SESSION_FUNCTION = Pattern.compile(
            "pg_(?!typeof).*|has_.*_privilege|version|current_(setting|database|schemas)|getdatabaseencoding|format_type|to_reg.*|inet_(server|client)_.*");

    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT, DuckDbThreads.createBuilder("catalog-").factory());

    /** A scan of the history can take many seconds, for which no client's connection setup should wait. */
    private final ExecutorService historyExecutor = Executors.newSingleThreadExecutor(
            DuckDbThreads.createBuilder("history-scan-").factory());

    private final NativeMemoryGuard memoryGuard = NativeMemoryGuard.create((THREAD_COUNT + 1) * MEMORY_LIMIT_MIB);
    /** A statement holds the read lock from before it looks up its database, and an evicted one is closed under the write lock. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private final LoadingCache<Contents, Database> databases = Caffeine.newBuilder()
            .maximumSize(MAX_DATABASE_COUNT)
            .<Contents, Database>removalListener((_, database, _) -> closeDatabase(Objects.requireNonNull(database)))
            .build(this::openDatabase);
    private final SqlCompiler compiler = new SqlCompiler(CatalogSchema.CATALOG, CatalogSchema.OBJECTS);
    private final Duration timeout;

    /** The result of a catalog query, in PostgreSQL's text format. */
    public record Answer(List<Field> fields, List<List<@Nullable String>> rows) {}

    /** The types of a catalog query's parameters and columns. */
    public record Description(List<WireType> parameterTypes, List<Field> fields) {}

    /** {@code userName} is null unless the user owns an object, so that other users with one schema share a database. */
    private record Contents(
            VisibleSchema schema,
            boolean hasViewColumns,
            @Nullable String userName) {}

    public CatalogDatabase() {
        this(DEFAULT_TIMEOUT);
    }

    CatalogDatabase(Duration timeout) {
        this.timeout = timeout;
    }

    /**
     * Returns whether a query reads a catalog relation, or calls a session function and names none of the user's
     * tables. This database lacks those tables, so a query that is misrouted fails; it cannot see them as empty.
     */
    public boolean isCatalogQuery(String sql, Supplier<VisibleSchema> schema) {
        List<Token> tokens = Lexer.tokenize(sql);
        // The user's names can only make a query an ordinary one, and most queries are that without them.
        return !findSystemTables(tokens).isEmpty()
                || (isCatalogQuery(tokens, Set.of(), Set.of())
                        && isCatalogQuery(
                                tokens,
                                schema.get().getRelationNames(),
                                schema.get().getColumnNames()));
    }

    private static boolean isCatalogQuery(List<Token> tokens, Set<String> relationNames, Set<String> columnNames) {
        boolean hasSessionFunction = false;
        boolean hasUserTable = false;
        boolean isAfterFrom = false;
        for (int index = 1; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            String name = token.text();
            isAfterFrom |= tokens.get(index - 1).isAnyOf("from", "table");
            if (!token.isIdentifier()) {
                continue;
            }
            if (index + 1 < tokens.size() && tokens.get(index + 1).is("(")) {
                hasSessionFunction |= SESSION_FUNCTION.matcher(name).matches();
            } else if (relationNames.contains(name) || columnNames.contains(name)) {
                hasUserTable |= isAfterFrom && relationNames.contains(name);
            } else if (isInformationSchemaRelation(tokens, index, columnNames) || isCatalogRelation(tokens, index)) {
                return true;
            }
            hasSessionFunction |= token.type() == Token.Type.WORD
                    && (SESSION_KEYWORDS.contains(name) || name.equals("regclass") || name.equals("regtype"));
        }
        return hasSessionFunction && !hasUserTable;
    }

    /** Before one of {@code columnNames}, information_schema is a table's alias if the query also has it without a dot. */
    private static boolean isInformationSchemaRelation(List<Token> tokens, int index, Set<String> columnNames) {
        IntPredicate isNamed = other -> tokens.get(other).text().equals("information_schema");
        IntPredicate isQualifier =
                other -> other + 2 < tokens.size() && tokens.get(other + 1).is(".");
        return isNamed.and(isQualifier).test(index)
                && !(columnNames.contains(tokens.get(index + 2).text())
                        && IntStream.range(0, tokens.size()).anyMatch(isNamed.and(isQualifier.negate())));
    }

    /** Returns the local names of the tables of schema carpool that the tokens name. */
    private static Set<String> findSystemTables(List<Token> tokens) {
        Set<String> names = new HashSet<>();
        for (int index = 2; index < tokens.size(); index++) {
            if (tokens.get(index - 1).is(".")
                    && new RelationName(
                                    tokens.get(index - 2).text(),
                                    tokens.get(index).text())
                            .isSystemTable()) {
                names.add(tokens.get(index).text());
            }
        }
        return names;
    }

    /** Returns whether a relation or column of this name would keep catalog queries from being recognized. */
    public static boolean isReservedName(String name) {
        return name.startsWith("pg_") || name.equals("information_schema");
    }

    public Description describeQuery(CatalogQuery query) {
        QueryDescription description = callInExecutor(
                () -> explainMissingTable(query, () -> compiler.describe(query.sql(), query.toContext())));
        Set<Integer> oidArrayNumbers = findOidArrayParameters(query.sql());
        List<WireType> parameterTypes = new ArrayList<>();
        for (SqlType sqlType : description.parameterTypes()) {
            WireType type = WireType.of(sqlType);
            parameterTypes.add(oidArrayNumbers.contains(parameterTypes.size() + 1) ? toOidArray(type) : type);
        }
        return new Description(parameterTypes, createFields(query, description.columns()));
    }

    public Answer executeQuery(CatalogQuery query) {
        return executeQuery(query, () -> {});
    }

    /** Runs interruptionCheck several times a second. If that throws, the query is cancelled. */
    public Answer executeQuery(CatalogQuery query, Runnable interruptionCheck) {
        boolean readsHistory = findSystemTables(Lexer.tokenize(query.sql())).contains("queries");
        Answer answer = readsHistory
                ? readAnswer(query, historyExecutor, HISTORY_TIMEOUT, interruptionCheck)
                : readAnswer(query, executor, timeout, interruptionCheck);
        SignalCalls.find(query.sql()).sendSignals(answer.rows(), query.activity(), interruptionCheck);
        return answer;
    }

    /** The catalog's database lacks the user's relations, which exist nonetheless. */
    private static <T> T explainMissingTable(CatalogQuery query, Supplier<T> compilation) {
        try {
            return compilation.get();
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.UNDEFINED_TABLE
                    && !findSystemTables(Lexer.tokenize(query.sql())).isEmpty()
                    && query.schema().getRelationNames().stream()
                            .anyMatch(name -> Objects.toString(e.getMessage()).contains(name + "\" does not"))) {
                throw RelationName.createSystemTableError();
            }
            throw e;
        }
    }

    private Answer readAnswer(
            CatalogQuery query, Executor queryExecutor, Duration queryTimeout, Runnable interruptionCheck) {
        return CancellableCall.await(queryExecutor, interruptionCheck, () -> {
            CompiledQuery compiled = explainMissingTable(query, () -> compiler.compile(query.sql(), query.toContext()));
            if (compiled.residualSql().contains(CompiledQuery.SNAPSHOT_VERSION_TOKEN)
                    || compiled.residualSql().contains(SiteExclusion.TOKEN)) {
                throw new CarpoolException(
                        ErrorCode.FEATURE_NOT_SUPPORTED, "a query on the catalog or the session has no snapshot");
            }
            int viewColumnCount = query.schema().views().stream()
                    .mapToInt(view -> view.columns().size())
                    .sum();
            boolean hasViewColumns = viewColumnCount <= MAX_EAGER_VIEW_COLUMN_COUNT
                    || COLUMN_RELATION.matcher(compiled.residualSql()).find();
            closeLock.readLock().lock();
            try {
                boolean ownsView = Stream.concat(
                                query.schema().views().stream().map(View::ownerName),
                                query.schema().schemas().stream().map(Schema::ownerName))
                        .anyMatch(query.userName()::equals);
                Database database =
                        databases.get(new Contents(query.schema(), hasViewColumns, ownsView ? query.userName() : null));
                long deadlineNanos = System.nanoTime() + queryTimeout.toNanos();
                return new Answer(
                        createFields(query, compiled.columns()),
                        CancellationScope.call(
                                () -> System.nanoTime() - deadlineNanos > 0,
                                () -> memoryGuard.call(() -> readRows(database, compiled, query.activity()))));
            } finally {
                closeLock.readLock().unlock();
            }
        });
    }

    @Override
    public void close() {
        executor.shutdown();
        historyExecutor.shutdown();
        databases.invalidateAll();
    }

    private void closeDatabase(Database database) {
        closeLock.writeLock().lock();
        try {
            database.close();
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    /** A WITH query or a column of another relation may have such a name too. */
    private static boolean isCatalogRelation(List<Token> tokens, int index) {
        String name = tokens.get(index).text();
        Token previous = tokens.get(index - 1);
        if (!name.startsWith("pg_") || name.matches("pg_catalog|pg_temp")) {
            return false;
        }
        if (previous.is(".")) {
            return index >= 2 && tokens.get(index - 2).text().equals("pg_catalog");
        }
        return previous.isAnyOf("from", "join", "table")
                && IntStream.range(1, Math.min(index, tokens.size() - 2))
                        .noneMatch(other -> tokens.get(other).text().equals(name)
                                && (tokens.get(other - 1).isAnyOf("with", "recursive")
                                        || (tokens.get(other + 1).is("as")
                                                && tokens.get(other + 2).is("("))));
    }

    private <T> T callInExecutor(Supplier<T> task) {
        return CarpoolException.joinOrThrow(CompletableFuture.supplyAsync(task, executor));
    }

    private static Set<Integer> findOidArrayParameters(String sql) {
        return OID_ARRAY_PARAMETER
                .matcher(sql)
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .collect(Collectors.toSet());
    }

    /**
     * The compiler treats oid as integer. A driver that looks up array types passes an oid[], and would have to look up an
     * integer[] in that query first, without end. So the integer arrays of such a query are described as oid[].
     */
    private static List<Field> createFields(CatalogQuery query, List<ResultColumn> columns) {
        List<Field> fields = SignalCalls.find(query.sql()).replaceTypes(Field.fromColumns(columns));
        return findOidArrayParameters(query.sql()).isEmpty()
                ? fields
                : fields.stream()
                        .map(field -> new Field(field.name(), toOidArray(field.type())))
                        .toList();
    }

    private static WireType toOidArray(WireType type) {
        return type.equals(INTEGER_ARRAY) ? OID_ARRAY : type;
    }

    private Database openDatabase(Contents contents) {
        Database database = Database.open(new Database.Options(null, 1, MEMORY_LIMIT_MIB, null));
        try {
            database.run(PostgresFunctions::install);
            CatalogLoader.load(database, contents.schema(), contents.hasViewColumns(), contents.userName());
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private static List<List<@Nullable String>> readRows(
            Database database, CompiledQuery query, ClusterActivity activity) {
        return CancellationScope.callDatabase(database, connection -> {
            try (ActivityTables tables = new ActivityTables(connection)) {
                for (Map.Entry<String, List<String>> table :
                        query.referenceColumns().entrySet()) {
                    if (ActivityTables.NAMES.contains(table.getKey())) {
                        tables.addTable(table.getKey(), table.getValue(), activity.readTable(table.getKey()));
                    }
                }
                return exportRows(connection, query);
            }
        });
    }

    private static List<List<@Nullable String>> exportRows(Connection connection, CompiledQuery query)
            throws SQLException {
        List<SqlType> types = Collections.nCopies(query.columns().size(), SqlType.TEXT);
        List<List<@Nullable String>> rows = new ArrayList<>();
        AtomicLong length = new AtomicLong();
        ChunkIo.exportBatches(connection, query.residualSql(), types, BATCH_ROW_COUNT, batch -> {
            if (length.addAndGet(batch.getTextLength() + 32L * batch.rowCount() * types.size()) > MAX_RESULT_LENGTH) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "the result of a catalog query exceeds %d bytes".formatted(MAX_RESULT_LENGTH));
            }
            for (int index = 0; index < batch.rowCount(); index++) {
                List<@Nullable String> row = new ArrayList<>(types.size());
                for (ColumnVector column : batch.columns()) {
                    row.add(((ColumnVector.Texts) column).get(index));
                }
                rows.add(row);
            }
        });
        return rows;
    }
}
