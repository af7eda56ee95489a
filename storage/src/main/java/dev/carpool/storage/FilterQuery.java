package dev.carpool.storage;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.FragmentFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Evaluates a site filter or a date filter on reference tables. */
public final class FilterQuery {
    private FilterQuery() {}

    /** Returns the ids among sites, or the dates, that pass the filter. */
    public static IntRanges evaluate(
            Database database,
            Catalog catalog,
            FragmentFilter filter,
            IntRanges sites,
            UnaryOperator<String> tableSql) {
        List<Expression> conjuncts = new ArrayList<>();
        IntRanges selected = IntRanges.ALL;
        for (Expression conjunct : filter.conjuncts()) {
            DateBound bound = DateBound.fromConjunct(conjunct).orElse(null);
            if (bound == null) {
                conjuncts.add(conjunct);
            } else {
                selected = selected.intersect(queryRows(
                                database, bound.toSql(tableSql), row -> bound.selectDates(row.getObject(1, Long.class)))
                        .getFirst());
            }
        }
        return conjuncts.isEmpty() && filter.domain() == FragmentFilter.Domain.DATES
                ? selected
                : selected.intersect(selectCandidates(
                        database, catalog, new FragmentFilter(filter.domain(), conjuncts), sites, tableSql));
    }

    private static IntRanges selectCandidates(
            Database database,
            Catalog catalog,
            FragmentFilter filter,
            IntRanges sites,
            UnaryOperator<String> tableSql) {
        LookupJoins joins = new LookupJoins(catalog, tableSql);
        String where = " WHERE " + joins.toConjunctionSql(filter.conjuncts());
        String sql = switch (filter.domain()) {
            case SITES ->
                "SELECT " + joins.toSql(AggregateRows.SITE) + joins.getFromSql(toCandidateSitesSql(sites)) + where;
            case DATES -> {
                Column date = filter.conjuncts().stream()
                        .flatMap(Expressions::streamColumns)
                        .findFirst()
                        .orElseThrow();
                yield "SELECT " + DateRanges.toNumberSql(joins.toSql(date), date.type())
                        + joins.getFromSql(toCandidateDatesSql(catalog, filter, date, tableSql)) + where;
            }
        };
        return IntRanges.from(queryRows(database, sql, row -> row.getLong(1)).stream()
                .mapToInt(filter.domain() == FragmentFilter.Domain.DATES ? DateRanges::toExactDate : Math::toIntExact));
    }

    private static String toCandidateSitesSql(IntRanges sites) {
        return "(SELECT unnest(CAST(%s AS INTEGER[])) AS %s)"
                .formatted(sites.stream().boxed().toList(), SqlText.quoteIdentifier(AggregateRows.SITE.name()));
    }

    /** A date filter accepts only keys of the tables that it looks up by the date column. */
    private static String toCandidateDatesSql(
            Catalog catalog, FragmentFilter filter, Column date, UnaryOperator<String> tableSql) {
        return filter.streamLookups()
                .filter(lookup -> lookup.key().equals(List.of(date)))
                .map(Expression.Lookup::table)
                .distinct()
                .map(table -> "SELECT TRY_CAST(%s AS %s) AS %s FROM %s AS t"
                        .formatted(
                                SqlText.quoteIdentifier(
                                        catalog.getTable(table).primaryKey().getFirst()),
                                date.type().getDuckDbType(),
                                SqlText.quoteIdentifier(date.name()),
                                tableSql.apply(table)))
                .collect(Collectors.joining(" UNION ", "(", ")"));
    }

    private static <T> List<T> queryRows(Database database, String sql, Database.RowMapper<T> mapper) {
        return CancellationScope.callDatabase(database, connection -> Database.query(connection, sql, mapper));
    }
}
