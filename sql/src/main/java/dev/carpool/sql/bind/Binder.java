package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.SqlParser;
import dev.carpool.sql.parser.SystemObjects;
import dev.carpool.sql.plan.BoundQuery;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns PostgreSQL SELECT text into a typed relational plan. Thread-safe. */
public final class Binder {
    private final Catalog catalog;

    private final @Nullable SystemObjects systemObjects;

    public Binder(Catalog catalog) {
        this(catalog, null);
    }

    public Binder(Catalog catalog, @Nullable SystemObjects systemObjects) {
        this.catalog = catalog;
        this.systemObjects = systemObjects;
    }

    /** Binds a query whose parameters all have values, without listing their types. Invalid SQL throws a CarpoolException with its SQLSTATE. */
    public BoundQuery bind(String sql, QueryContext context) {
        return bind(sql, context, false);
    }

    /** Binds a query for its column and parameter types. Parameters that the context lacks are NULL. */
    public BoundQuery describe(String sql, QueryContext context) {
        return bind(sql, context, true);
    }

    private BoundQuery bind(String sql, QueryContext context, boolean allowsMissingParameters) {
        BindingSession session = new BindingSession(context);
        BindContext bindContext =
                new BindContext(catalog, systemObjects, context.parameters(), allowsMissingParameters, session);
        TableBinder tables = new TableBinder(bindContext, context.namespace(), null, null);
        try {
            Query query = SqlParser.parse(sql);
            Plan plan = session.run(() -> new QueryBinder(bindContext, tables)
                    .bind(query, null)
                    .materialize(bindContext)
                    .mapRelation(OptimizationFences::removeNeedlessFences)
                    .mapRelation(SecurityBarriers::removeNeedlessBarriers));
            if (plan.values().isEmpty()) {
                throw unsupported("a result without columns");
            }
            List<ResultColumn> columns = IntStream.range(0, plan.values().size())
                    .mapToObj(index -> new ResultColumn(
                            plan.names().get(index), plan.values().get(index).type()))
                    .toList();
            return new BoundQuery(
                    plan.relation(),
                    columns,
                    allowsMissingParameters ? bindContext.getParameterTypes() : List.of(),
                    session.getClockUse(),
                    () -> tables.getInputs(plan.relation(), session.getNamedValues()),
                    () -> new DeclaredTypes(plan.relation(), session).getColumns(columns));
        } catch (StackOverflowError _) {
            throw fail(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
    }
}
