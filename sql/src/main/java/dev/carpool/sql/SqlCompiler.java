package dev.carpool.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.Binder;
import dev.carpool.sql.decompose.ScanRestriction;
import dev.carpool.sql.decompose.TimestampBoundFinder;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.parser.SystemObjects;
import dev.carpool.sql.plan.BoundQuery;
import dev.carpool.sql.plan.ClockUse;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.AttributeOrder;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Normalizer;
import dev.carpool.sql.rewrite.OrderedRelation;
import dev.carpool.sql.rewrite.Predicates;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles SQL into fragments and a residual query. Thread-safe. */
public final class SqlCompiler {
    /** Every node hashes and decodes a fragment's expressions by recursion, on threads with the default stack. */
    private static final int MAX_FRAGMENT_DEPTH = 350;

    /** Bounds the cache by the characters of SQL in it, to which the size of a compiled query is proportional. */
    private static final long MAX_CACHED_CHARACTERS =
            Math.min(32_000_000, Runtime.getRuntime().maxMemory() / 64);

    private static final int CHARACTERS_PER_COLUMN = 64;

    private final Catalog catalog;
    private final Binder binder;
    private final boolean isSystemCatalog;
    private final boolean usesPeriods;
    private final StatementCache statements = new StatementCache(MAX_CACHED_CHARACTERS);

    private final ShapeCache boundShapes = new ShapeCache(MAX_CACHED_CHARACTERS / 16);
    private final ShapeCache normalizedShapes = new ShapeCache(MAX_CACHED_CHARACTERS / 4);

    /** Only statements with parameters are described again and again. The contexts have no timestamps. */
    private final Cache<StatementCache.Key, QueryDescription> descriptions = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_CHARACTERS / 16)
            .weigher((StatementCache.Key key, QueryDescription description) -> key.getLength()
                    + CHARACTERS_PER_COLUMN * description.columns().size())
            .build();

    /** A query, and how much of its context's time it has read. */
    public record Compilation(CompiledQuery query, ClockUse clockUse) {}

    public SqlCompiler(Catalog catalog) {
        this(catalog, null);
    }

    /** With systemObjects, catalog holds the tables of pg_catalog by their names, and those of other schemas by their qualified names. */
    public SqlCompiler(Catalog catalog, @Nullable SystemObjects systemObjects) {
        this(catalog, systemObjects, true);
    }

    private SqlCompiler(Catalog catalog, @Nullable SystemObjects systemObjects, boolean usesPeriods) {
        this.usesPeriods = usesPeriods;
        this.catalog = catalog;
        this.binder = new Binder(catalog, systemObjects);
        this.isSystemCatalog = systemObjects != null;
    }

    /** Returns a compiler that leaves date conditions in the measures, as they are in the aggregates that commit 77df4f52 has retained. */
    public static SqlCompiler createWithoutPeriods(Catalog catalog) {
        return new SqlCompiler(catalog, null, false);
    }

    /** Throws a {@link CarpoolException} with an SQLSTATE if {@code sql} is invalid or unsupported. */
    public CompiledQuery compile(String sql, QueryContext context) {
        return findCached(sql, context)
                .orElseGet(() -> compileUncached(sql, context).query());
    }

    /** Like {@link #compile}, for a text that {@link #findCached} has not found. */
    public Compilation compileUncached(String sql, QueryContext context) {
        try {
            BoundQuery bound = binder.bind(sql, context);
            BindingSession session = new BindingSession(context, usesPeriods);
            CompiledQuery compiled = session.run(() -> addTimestampBounds(
                    SiteRestriction.restrictQuery(
                            compileBound(bound, context, session),
                            context.namespace().privileges().sites()),
                    bound,
                    context));
            compiled.fragments().forEach(SqlCompiler::checkDepth);
            Compilation compilation =
                    new Compilation(compiled, Collections.max(List.of(bound.clockUse(), session.getClockUse())));
            addCompilation(sql, context, compilation);
            return compilation;
        } catch (StackOverflowError error) {
            throw new CarpoolException(ErrorCode.STATEMENT_TOO_COMPLEX, "the query is nested too deeply", error);
        }
    }

    /** Caches a result of {@link #compileUncached}, from any compiler of the same kind with an equal catalog. */
    public void addCompilation(String sql, QueryContext context, Compilation compilation) {
        statements.putQuery(sql, context, compilation.clockUse(), compilation.query());
    }

    /** Returns what {@link #compile} would, if that needs no work. */
    public Optional<CompiledQuery> findCached(String sql, QueryContext context) {
        return statements.findQuery(sql, context);
    }

    /** Returns the result columns and parameter types. The context may omit parameters, or their values. */
    public QueryDescription describe(String sql, QueryContext context) {
        BoundQuery bound = binder.describe(sql, context);
        QueryDescription description = new QueryDescription(
                bound.columns(),
                bound.parameterTypes(),
                SnapshotColumns.selectsSnapshot(bound.root()),
                SnapshotColumns.selectsExcludedSites(bound.root()),
                bound.inputs().get(),
                bound.declaredColumns().get());
        if (bound.clockUse() == ClockUse.NONE && !bound.parameterTypes().isEmpty()) {
            descriptions.put(new StatementCache.Key(sql, context.withoutTimestamps()), description);
        }
        return description;
    }

    /** Returns what {@link #describe} would, if that needs no work. */
    public Optional<QueryDescription> findDescription(String sql, QueryContext context) {
        return Optional.ofNullable(descriptions.getIfPresent(new StatementCache.Key(sql, context.withoutTimestamps())));
    }

    /** Like {@link #compile}, but decomposes the query with all of its conditions, and uses no cache. */
    CompiledQuery compileWhole(String sql, QueryContext context) {
        BoundQuery bound = binder.bind(sql, context);
        ColumnAllocator allocator = new ColumnAllocator();
        return new BindingSession(context)
                .run(() -> normalize(bound, context, allocator).decompose(catalog, allocator));
    }

    private static void checkDepth(Fragment fragment) {
        List<Expression> level = Stream.of(
                        fragment.definition().streamExpressions(),
                        fragment.siteFilter().stream(),
                        fragment.dateFilter().stream())
                .flatMap(Function.identity())
                .toList();
        for (int depth = 1; !level.isEmpty(); depth++) {
            if (depth > MAX_FRAGMENT_DEPTH) {
                throw new CarpoolException(
                        ErrorCode.STATEMENT_TOO_COMPLEX,
                        "the query is nested too deeply: with its subqueries and views merged, an expression has over %d levels"
                                .formatted(MAX_FRAGMENT_DEPTH));
            }
            List<Expression> children = new ArrayList<>();
            level.forEach(expression -> children.addAll(expression.getChildren()));
            level = children;
        }
    }

    /** A miss compiles the same remainder that a hit finds, so the result does not depend on the caches' content. */
    private CompiledQuery compileBound(BoundQuery bound, QueryContext context, BindingSession session) {
        Optional<BoundSelection> found =
                bound.clockUse() == ClockUse.INSTANT ? Optional.empty() : BoundSelection.find(bound.root(), catalog);
        return found.flatMap(selection -> {
                    Relation root = selection.remainder();
                    CompiledQuery compiled = boundShapes.getOrCompile(
                            new NormalizedQuery(root, List.of(), List.of(), bound.columns(), context.getSettings()),
                            session,
                            () -> decompose(bound.withRoot(root), context, session));
                    return selection.restriction().restrictQuery(compiled);
                })
                .orElseGet(() -> decompose(bound, context, session));
    }

    private CompiledQuery decompose(BoundQuery bound, QueryContext context, BindingSession session) {
        ColumnAllocator allocator = new ColumnAllocator();
        NormalizedQuery query = normalize(bound, context, allocator);
        return ScanRestriction.find(query.relation(), catalog, bound.clockUse() == ClockUse.INSTANT)
                .flatMap(restriction -> {
                    OutputTimestamps timestamps = restriction.predicate().isEmpty()
                            ? new OutputTimestamps(restriction.remainder(), List.of())
                            : OutputTimestamps.extractFrom(restriction.remainder());
                    NormalizedQuery shape = query.withRelation(timestamps.relation());
                    CompiledQuery compiled = normalizedShapes.getOrCompile(shape, session, () -> {
                        Metrics.counter("carpool.compiler.shapes", "source", "compiled")
                                .increment();
                        return shape.decompose(catalog, allocator);
                    });
                    return restriction.restrictQuery(compiled).flatMap(timestamps::insertInto);
                })
                .orElseGet(() -> query.decompose(catalog, allocator));
    }

    /** A derived source has its bounds only in its SQL, so they are taken from the query's scan. */
    private CompiledQuery addTimestampBounds(CompiledQuery query, BoundQuery bound, QueryContext context) {
        Optional<ScanRestriction> scan = TimestampBoundFinder.hasDerivedTimestamp(query, catalog)
                ? ScanRestriction.find(
                        normalize(bound, context, new ColumnAllocator()).relation(), catalog, true)
                : Optional.empty();
        return TimestampBoundFinder.addBounds(
                query, scan.map(ScanRestriction::predicate).orElse(List.of()), catalog);
    }

    private NormalizedQuery normalize(BoundQuery bound, QueryContext context, ColumnAllocator allocator) {
        List<Expression.Column> output = bound.root().getOutput();
        Relation root = isSystemCatalog ? AttributeOrder.sortAttributes(bound.root()) : bound.root();
        OrderedRelation ordered = OrderedRelation.of(root, allocator);
        return new NormalizedQuery(
                Normalizer.normalize(ordered.relation(), Predicates.concat(output, ordered.getKeyColumns()), catalog),
                output,
                ordered.keys(),
                bound.columns(),
                context.getSettings());
    }
}
