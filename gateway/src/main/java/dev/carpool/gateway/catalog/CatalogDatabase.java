package dev.carpool.gateway.catalog;

import static dev.carpool.core.SqlText.quoteLiteral;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.Database;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries on pg_catalog and information_schema from a private DuckDB database for each visible schema, so no
 * query can find what its user may not see. A database is opened at its first query. It holds no user data, has no access to files, and runs each query in a read-only transaction.
 */
public final class CatalogDatabase implements AutoCloseable {
    private static final int THREAD_COUNT = 2;
    private static final int MAX_DATABASE_COUNT = 16;
    private static final int MEMORY_LIMIT_MIB = 256;
    private static final int TIMEOUT_SECONDS = 10;
    private static final int MAX_RESULT_LENGTH = 16 << 20;
    private static final Set<String> SESSION_KEYWORDS =
            Set.of("current_user", "session_user", "current_role", "current_schema", "current_catalog");
    private static final Pattern SESSION_FUNCTION = Pattern.compile(
            "pg_(?!typeof).*|has_.*_privilege|version|current_(setting|database|schemas)|getdatabaseencoding|format_type|to_reg.*");
    private static final Pattern DERIVED_LABEL = Pattern.compile(
            "(?:CAST\\(|reg(?:class|type)\\()*+(?:\\w+\\.)?\"?([a-z_]\\w*?)(?:_star)?\"?(?:[()]| AS ).*",
            Pattern.DOTALL);
    private static final Map<String, ScalarType> TYPES_BY_DUCKDB_NAME = Map.ofEntries(
            Map.entry("BOOLEAN", ScalarType.BOOL),
            Map.entry("SMALLINT", ScalarType.INT2),
            Map.entry("INTEGER", ScalarType.INT4),
            Map.entry("UINTEGER", ScalarType.OID),
            Map.entry("BIGINT", ScalarType.INT8),
            Map.entry("HUGEINT", ScalarType.NUMERIC),
            Map.entry("FLOAT", ScalarType.FLOAT4),
            Map.entry("DOUBLE", ScalarType.FLOAT8),
            Map.entry("JSON", ScalarType.JSON));

    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().daemon().name("catalog-", 0).factory());
    /** A statement holds the read lock from before it looks up its database, and an evicted one is closed under the write lock. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private final LoadingCache<VisibleSchema, Database> databases = Caffeine.newBuilder()
            .maximumSize(MAX_DATABASE_COUNT)
            .<VisibleSchema, Database>removalListener(
                    (_, database, _) -> closeDatabase(Objects.requireNonNull(database)))
            .build(this::openDatabase);
    private volatile Set<String> forbiddenNames = Set.of();

    /** The result of a catalog query, in PostgreSQL's text format. */
    public record Answer(List<Field> fields, List<List<@Nullable String>> rows) {}

    private interface StatementReader<T> {
        T read(PreparedStatement statement) throws SQLException;
    }

    /**
     * Returns whether a query reads a catalog relation, or calls a session function and names none of the user's
     * tables. This database lacks those tables, so a query that is misrouted fails; it cannot see them as empty.
     */
    public boolean isCatalogQuery(String sql, Supplier<VisibleSchema> schema) {
        List<Token> tokens = Lexer.tokenize(sql);
        // The user's names can only make a query an ordinary one, and most queries are that without them.
        return isCatalogQuery(tokens, Set.of(), Set.of())
                && isCatalogQuery(
                        tokens, schema.get().getRelationNames(), schema.get().getColumnNames());
    }

    private static boolean isCatalogQuery(List<Token> tokens, Set<String> relationNames, Set<String> columnNames) {
        boolean hasSessionFunction = false;
        boolean hasUserTable = false;
        for (int index = 1; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            String name = token.text();
            if (!token.isIdentifier()) {
                continue;
            }
            if (index + 1 < tokens.size() && tokens.get(index + 1).is("(")) {
                hasSessionFunction |= SESSION_FUNCTION.matcher(name).matches();
            } else if (relationNames.contains(name) || columnNames.contains(name)) {
                hasUserTable |= relationNames.contains(name);
            } else if (name.equals("information_schema") || isCatalogRelation(name, tokens.get(index - 1))) {
                return true;
            }
            hasSessionFunction |= token.type() == Token.Type.WORD
                    && (SESSION_KEYWORDS.contains(name) || name.matches("reg(class|type)"));
        }
        return hasSessionFunction && !hasUserTable;
    }

    public List<Field> describeQuery(CatalogQuery query) {
        return runStatement(query, statement -> getFields(statement.getMetaData(), query));
    }

    public Answer executeQuery(CatalogQuery query) {
        return runStatement(query, statement -> {
            try (ResultSet result = statement.executeQuery()) {
                List<Field> fields = getFields(result.getMetaData(), query);
                return new Answer(fields, readRows(result, fields.size()));
            }
        });
    }

    @Override
    public void close() {
        executor.shutdown();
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

    private static boolean isCatalogRelation(String name, Token previous) {
        return name.startsWith("pg_")
                && !name.matches("pg_catalog|pg_temp")
                && Stream.of("from", "join", "table", ".").anyMatch(previous::is);
    }

    private <T> T runStatement(CatalogQuery query, StatementReader<T> reader) {
        try {
            return CompletableFuture.supplyAsync(
                            () -> {
                                closeLock.readLock().lock();
                                try {
                                    return databases
                                            .get(query.schema())
                                            .call(connection -> runStatement(connection, query, reader));
                                } finally {
                                    closeLock.readLock().unlock();
                                }
                            },
                            executor)
                    .join();
        } catch (CompletionException e) {
            throw CarpoolException.from(e);
        }
    }

    /** Such a word is a column's name after AS or a dot, as in Metabase's query for privileges. */
    private static boolean isWriteKeyword(Token token, Token previous) {
        return Stream.of("insert", "update", "delete", "merge").anyMatch(token::is)
                && !previous.is("as")
                && !previous.is(".");
    }

    private <T> T runStatement(Connection connection, CatalogQuery query, StatementReader<T> reader)
            throws SQLException {
        List<Token> tokens = Lexer.tokenize(query.sql());
        if (Stream.of("select", "with", "values", "table", "(").noneMatch(tokens.getFirst()::is)
                || IntStream.range(1, tokens.size())
                        .anyMatch(index -> isWriteKeyword(tokens.get(index), tokens.get(index - 1)))) {
            throw new CarpoolException(ErrorCode.FEATURE_NOT_SUPPORTED, "the catalog supports only SELECT");
        }
        String sql = CatalogTranslator.translateQuery(query, forbiddenNames);
        setSessionVariables(connection, query);
        Database.execute(connection, "BEGIN TRANSACTION READ ONLY");
        T value;
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setQueryTimeout(TIMEOUT_SECONDS);
            value = reader.read(statement);
        }
        Database.execute(connection, "ROLLBACK");
        return value;
    }

    private Database openDatabase(VisibleSchema schema) {
        Database opened = Database.open(new Database.Options(null, 1, MEMORY_LIMIT_MIB, null));
        opened.run(connection -> {
            setSessionVariables(connection, new CatalogQuery("", List.of(), "", 0, Map.of("", ""), schema));
            Database.execute(connection, CatalogLoader.createScript(schema));
        });
        forbiddenNames = Set.copyOf(opened.query("""
                    SELECT function_name FROM duckdb_functions()
                    WHERE function_type IN ('table', 'table_macro') AND database_name = 'system'
                        AND function_name NOT IN ('unnest', 'generate_series', 'range')
                    UNION SELECT view_name FROM duckdb_views() WHERE internal AND schema_name = 'main'
                    UNION VALUES ('system')""", row -> row.getString(1)));
        opened.execute("""
                    SET GLOBAL integer_division = true;
                    SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc';
                    SET enable_external_access = false;
                    SET lock_configuration = true""");
        return opened;
    }

    private static void setSessionVariables(Connection connection, CatalogQuery query) throws SQLException {
        Map<String, String> settings = new TreeMap<>();
        query.settings().forEach((name, value) -> settings.put(name.toLowerCase(Locale.ROOT), value));
        Database.execute(
                connection,
                "SET VARIABLE user_name = %s; SET VARIABLE process_id = %d; SET VARIABLE settings = %s"
                        .formatted(
                                quoteLiteral(query.userName()), query.processId(), CatalogLoader.formatMap(settings)));
    }

    private static List<Field> getFields(ResultSetMetaData metadata, CatalogQuery query) throws SQLException {
        List<Field> fields = new ArrayList<>();
        for (int number = 1; number <= metadata.getColumnCount(); number++) {
            String typeName = metadata.getColumnTypeName(number);
            ScalarType scalar = TYPES_BY_DUCKDB_NAME.getOrDefault(typeName.replace("[]", ""), ScalarType.TEXT);
            fields.add(new Field(
                    getColumnName(metadata.getColumnLabel(number), query),
                    new WireType(scalar, typeName.endsWith("[]"))));
        }
        return fields;
    }

    /** DuckDB labels a column that has no alias with its expression; PostgreSQL with its function or column name. */
    private static String getColumnName(String label, CatalogQuery query) {
        if (label.matches("[a-z_]\\w*") || query.sql().contains(SqlText.quoteIdentifier(label))) {
            return label;
        }
        Matcher matcher = DERIVED_LABEL.matcher(label);
        return matcher.matches() ? matcher.group(1) : "?column?";
    }

    private static List<List<@Nullable String>> readRows(ResultSet result, int columnCount) throws SQLException {
        List<List<@Nullable String>> rows = new ArrayList<>();
        long length = 0;
        while (result.next()) {
            List<@Nullable String> row = new ArrayList<>();
            for (int number = 1; number <= columnCount; number++) {
                String text = formatValue(result.getObject(number));
                row.add(text);
                length += 32 + (text == null ? 0 : text.length());
            }
            if (length > MAX_RESULT_LENGTH) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "the result of a catalog query exceeds %d bytes".formatted(MAX_RESULT_LENGTH));
            }
            rows.add(row);
        }
        return rows;
    }

    private static @Nullable String formatValue(@Nullable Object value) throws SQLException {
        return switch (value) {
            case null -> null;
            case Boolean flag -> flag ? "t" : "f";
            case Array array -> {
                List<@Nullable String> elements = new ArrayList<>();
                for (Object element : (Object[]) array.getArray()) {
                    elements.add(formatValue(element));
                }
                yield Values.formatOutput(elements, WireType.TEXT_ARRAY.toSqlType(), ZoneOffset.UTC);
            }
            default -> value.toString();
        };
    }
}
