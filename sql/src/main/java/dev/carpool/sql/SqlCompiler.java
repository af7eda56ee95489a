package dev.carpool.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.Binder;
import dev.carpool.sql.decompose.Decomposer;
import dev.carpool.sql.decompose.ResidualPartitioner;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.TextFormat;
import dev.carpool.sql.parser.SystemObjects;
import dev.carpool.sql.plan.BoundQuery;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.AttributeOrder;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Normalizer;
import dev.carpool.sql.rewrite.OrderedRelation;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.write.RelationWriter;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compiles SQL into fragments and a residual query. Thread-safe. */
public final class SqlCompiler {
    /** Bounds the cache by the characters of SQL in it, to which the size of a compiled query is proportional. */
    private static final long MAX_CACHED_CHARACTERS =
            Math.min(32_000_000, Runtime.getRuntime().maxMemory() / 64);

    private final Catalog catalog;
    private final Binder binder;
    private final boolean isSystemCatalog;
    private final Cache<CacheKey, CompiledQuery> cache = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((CacheKey key, CompiledQuery query) ->
                    key.getLength() + query.residualSql().length())
            .build();

    /** The context has no timestamps unless dependsOnTime, which is set for a query that reads {@code now()}. */
    private record CacheKey(String sql, QueryContext context, boolean dependsOnTime) {
        int getLength() {
            return sql.length()
                    + Math.toIntExact(context.namespace().getLength())
                    + context.parameters().stream()
                            .mapToInt(parameter ->
                                    String.valueOf(parameter.text()).length())
                            .sum();
        }
    }

    public SqlCompiler(Catalog catalog) {
        this(catalog, null);
    }

    /** With systemObjects, catalog holds the tables of pg_catalog by their names, and those of other schemas by their qualified names. */
    public SqlCompiler(Catalog catalog, @Nullable SystemObjects systemObjects) {
        this.catalog = catalog;
        this.binder = new Binder(catalog, systemObjects);
        this.isSystemCatalog = systemObjects != null;
    }

    /** Throws a {@link CarpoolException} with an SQLSTATE if {@code sql} is invalid or unsupported. */
    public CompiledQuery compile(String sql, QueryContext context) {
        Optional<CompiledQuery> cached = findCached(sql, context);
        if (cached.isPresent()) {
            return cached.get();
        }
        try {
            BoundQuery bound = binder.bind(sql, context);
            CompiledQuery compiled = new BindingSession(context)
                    .run(() -> SiteRestriction.restrictQuery(
                            decompose(bound, context),
                            context.namespace().privileges().sites()));
            cache.put(createKey(sql, context, bound.dependsOnTime()), compiled);
            return compiled;
        } catch (StackOverflowError error) {
            throw new CarpoolException(ErrorCode.STATEMENT_TOO_COMPLEX, "the query is nested too deeply", error);
        }
    }

    /** Returns what {@link #compile} would, if that needs no work. */
    public Optional<CompiledQuery> findCached(String sql, QueryContext context) {
        return Optional.ofNullable(cache.getIfPresent(createKey(sql, context, false)))
                .or(() -> Optional.ofNullable(cache.getIfPresent(createKey(sql, context, true))));
    }

    /** Returns the result columns and parameter types. The context may omit parameters, or their values. */
    public QueryDescription describe(String sql, QueryContext context) {
        BoundQuery bound = binder.describe(sql, context);
        return new QueryDescription(
                bound.columns(),
                bound.parameterTypes(),
                SnapshotColumns.isAnySelected(bound.root()),
                bound.inputs().get(),
                bound.declaredColumns().get());
    }

    private static CacheKey createKey(String sql, QueryContext context, boolean dependsOnTime) {
        return new CacheKey(sql, dependsOnTime ? context : context.withoutTimestamps(), dependsOnTime);
    }

    private CompiledQuery decompose(BoundQuery bound, QueryContext context) {
        ColumnAllocator allocator = new ColumnAllocator();
        List<Expression.Column> output = bound.root().getOutput();
        Relation root = isSystemCatalog ? AttributeOrder.sortAttributes(bound.root()) : bound.root();
        OrderedRelation ordered = OrderedRelation.of(root, allocator);
        Relation normalized =
                Normalizer.normalize(ordered.relation(), Predicates.concat(output, ordered.getKeyColumns()), catalog);
        Decomposer decomposer = new Decomposer(catalog, allocator);
        Relation residual = decomposer.decompose(normalized);
        RelationWriter writer = new RelationWriter(catalog);
        List<Expression> values = output.stream()
                .map(column -> TextFormat.toText(column, context))
                .toList();
        String residualSql = writer.toQuerySql(residual, values, ordered.keys());
        return new CompiledQuery(
                decomposer.getFragments(),
                residualSql,
                writer.getStoredColumns(),
                bound.columns(),
                keepsEveryRow(residual) && !bound.columns().isEmpty(),
                decomposer.findReductions(normalized),
                new ResidualPartitioner(catalog, allocator, decomposer.getFragments())
                        .partitionResidual(
                                residual,
                                relation -> new RelationWriter(catalog).toQuerySql(relation, values, ordered.keys())));
    }

    private static boolean keepsEveryRow(Relation relation) {
        return switch (relation) {
            case Relation.Scan _ -> true;
            case Relation.Project project -> keepsEveryRow(project.input());
            case Relation.Window window -> keepsEveryRow(window.input());
            default -> false;
        };
    }
}
