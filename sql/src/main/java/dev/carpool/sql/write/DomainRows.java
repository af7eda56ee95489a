package dev.carpool.sql.write;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.List;

/**
 * The results of a subquery for all rows of its {@link Domain}.
 *
 * @param keys the columns of relation that identify the domain row
 */
record DomainRows(Relation relation, List<Column> keys) {
    DomainRows withRelation(Relation newRelation) {
        return new DomainRows(newRelation, keys);
    }

    /** Returns exactly the given columns, followed by the keys. */
    Relation selectColumns(List<Column> columns) {
        return new Project(relation, Relations.toIdentity(Predicates.concat(columns, keys)));
    }

    /** Returns one row for each domain row that has results. */
    DomainRows aggregateByKeys(List<AggregateCall> calls) {
        return withRelation(Relations.createAggregate(relation, Relations.toIdentity(keys), calls));
    }
}
