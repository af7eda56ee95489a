package dev.carpool.coordinator.query;

import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.QueryDescription;
import java.util.Set;
import java.util.function.Function;

/** Compiles SQL in its requester's namespace, and retries if this replica's views or catalog were outdated. */
final class NamespaceCompiler {
    private static final Set<ErrorCode> SCHEMA_INDEPENDENT_ERRORS =
            Set.of(ErrorCode.CANNOT_CONNECT_NOW, ErrorCode.QUERY_CANCELED, ErrorCode.SYNTAX_ERROR);

    private final CatalogService catalog;
    private final Namespaces namespaces;
    private final CompilerPool compiler;

    NamespaceCompiler(CatalogService catalog, Namespaces namespaces, CompilerPool compiler) {
        this.catalog = catalog;
        this.namespaces = namespaces;
        this.compiler = compiler;
    }

    QueryDescription describeQuery(Requester requester, String sql, QueryContext context) {
        ExplainPrefix prefix = ExplainPrefix.parse(sql);
        QueryDescription description = callInNamespace(
                requester,
                sql,
                resolution -> CarpoolException.joinOrThrow(
                        compiler.describe(prefix.query(), context.withNamespace(resolution.namespace()))));
        return new QueryDescription(
                ExplainPrefix.getResultColumns(prefix.mode(), description.columns()),
                description.parameterTypes(),
                description.selectsSnapshot(),
                description.selectsExcludedSites(),
                description.inputs(),
                description.declaredColumns());
    }

    /** This replica may lack the membership that SET ROLE needs. */
    private Namespaces.Resolution resolveNames(Requester requester, String sql) {
        try {
            return namespaces.resolveNames(requester, sql);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.INSUFFICIENT_PRIVILEGE) {
                throw e;
            }
            catalog.synchronizeWithLeader();
            return namespaces.resolveNames(requester, sql);
        }
    }

    /**
     * Runs an action that compiles sql. This replica may lack a view, role or schema change that another coordinator has
     * acknowledged, so after a failure it catches up, and runs the action again if the names in sql now mean something else.
     */
    <T> T callInNamespace(Requester requester, String sql, Function<Namespaces.Resolution, T> action) {
        while (true) {
            Namespaces.Resolution resolution = resolveNames(requester, sql);
            CatalogSnapshot usedCatalog = compiler.getCatalog();
            try {
                return action.apply(resolution);
            } catch (CarpoolException e) {
                if (e instanceof OverloadException || SCHEMA_INDEPENDENT_ERRORS.contains(e.getCode())) {
                    throw e;
                }
                catalog.synchronizeWithLeader();
                if (namespaces.resolveNames(requester, sql).equals(resolution)
                        && compiler.getCatalog().version() == usedCatalog.version()) {
                    throw e;
                }
            }
        }
    }
}
