package dev.carpool.sql;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;

/** Compiles SQL into fragments and a residual query. Thread-safe. */
public final class SqlCompiler {
    private final Catalog catalog;

    public SqlCompiler(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Throws a {@link CarpoolException} with an SQLSTATE if {@code sql} is invalid or unsupported. */
    public CompiledQuery compile(String sql, QueryContext context) {
        throw new CarpoolException(ErrorCode.FEATURE_NOT_SUPPORTED, "no binder for " + catalog);
    }

    /** Returns the result columns and parameter types. The context may omit parameters, or their values. */
    public QueryDescription describe(String sql, QueryContext context) {
        throw new CarpoolException(ErrorCode.FEATURE_NOT_SUPPORTED, "no binder for " + catalog);
    }
}
