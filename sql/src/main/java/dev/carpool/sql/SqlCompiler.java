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
import java.util.Collections;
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
    private final StatementCache statements = new StatementCache(MAX_CACHED_CHARACTERS);

    /** The decompositions of queries without their {@link ScanRestriction}. Their keys are large for their characters. */
    private final Cache<NormalizedQuery, CompiledQuery> shapes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_CHARACTERS / 4)
            .weigher((NormalizedQuery key, CompiledQuery query) ->
                    Math.clamp(key.estimateLength() + query.residualSql().length(), 0, Integer.MAX_VALUE))
            .build();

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
            BindingSession session = new BindingSession(context);
            CompiledQuery compiled = TimestampBoundFinder.addBounds(
                    SiteRestriction.restrictQuery(
                            session.run(() -> decompose(bound, context, session)),
                            context.namespace().privileges().sites()),
                    catalog);
            statements.putQuery(
                    sql, context, Collections.max(List.of(bound.clockUse(), session.getClockUse())), compiled);
            return compiled;
        } catch (StackOverflowError error) {
            throw new CarpoolException(ErrorCode.STATEMENT_TOO_COMPLEX, "the query is nested too deeply", error);
        }
    }

    /** Returns what {@link #compile} would, if that needs no work. */
    public Optional<CompiledQuery> findCached(String sql, QueryContext context) {
        return statements.findQuery(sql, context);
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

    /** Like {@link #compile}, but decomposes the query with all of its conditions, and uses no cache. */
    CompiledQuery compileWhole(String sql, QueryContext context) {
        BoundQuery bound = binder.bind(sql, context);
        ColumnAllocator allocator = new ColumnAllocator();
        return new BindingSession(context)
                .run(() -> normalize(bound, context, allocator).decompose(catalog, allocator));
    }

    /** A miss decomposes the same remainder that a hit finds, so the result does not depend on the cache's content. */
    private CompiledQuery decompose(BoundQuery bound, QueryContext context, BindingSession session) {
        ColumnAllocator allocator = new ColumnAllocator();
        NormalizedQuery query = normalize(bound, context, allocator);
        return ScanRestriction.find(query.relation(), catalog, bound.clockUse() == ClockUse.INSTANT)
                .flatMap(restriction -> {
                    OutputTimestamps timestamps = restriction.predicate().isEmpty()
                            ? new OutputTimestamps(restriction.remainder(), List.of())
                            : OutputTimestamps.extractFrom(restriction.remainder());
                    NormalizedQuery shape = query.withRelation(timestamps.relation());
                    CompiledQuery compiled = shapes.getIfPresent(shape);
                    Metrics.counter("carpool.compiler.shapes", "source", compiled == null ? "compiled" : "cache")
                            .increment();
                    if (compiled == null) {
                        compiled = shape.decompose(catalog, allocator);
                        if (session.getClockUse() == ClockUse.NONE) {
                            shapes.put(shape, compiled);
                        }
                    }
                    return restriction.restrictQuery(compiled).flatMap(timestamps::insertInto);
                })
                .orElseGet(() -> query.decompose(catalog, allocator));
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
