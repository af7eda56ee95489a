package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.DATATYPE_MISMATCH;
import static dev.carpool.core.ErrorCode.INVALID_RECURSION;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;

/** The working table of one WITH RECURSIVE query. Its column types come from the non-recursive term. */
final class RecursiveUnion {
    private final BindContext context;
    private final String userName;
    private final String name;
    private final Plan seed;
    private final List<Column> output;
    private boolean isReferenced;

    RecursiveUnion(BindContext context, String userName, Plan seed) {
        this.context = context;
        this.userName = userName;
        this.name = context.createRelationName();
        this.seed = seed;
        // The scale of a numeric can grow in each iteration. The length of a character type decides its padding.
        this.output = seed.values().stream()
                .map(value -> context.createColumn(
                        value.type().isBlankPadded() ? value.type() : Types.removeModifiers(value.type())))
                .toList();
    }

    boolean isReferenced() {
        return isReferenced;
    }

    Plan scanWorkingTable() {
        if (isReferenced) {
            throw fail(
                    INVALID_RECURSION, "recursive reference to query \"%s\" must not appear more than once", userName);
        }
        isReferenced = true;
        Relation scan = new Relation.Scan(
                name,
                output.stream()
                        .map(column -> new ScanColumn(context.createColumn(column.type()), column.name()))
                        .toList());
        return new Plan(scan, seed.names(), List.copyOf(scan.getOutput()));
    }

    Plan complete(Plan step, boolean isAll) {
        SetOperations.checkWidths(SetKind.UNION, seed, step);

        return new Plan(
                new Relation.Recursive(name, isAll, convert(seed), convert(step), output),
                seed.names(),
                List.copyOf(output));
    }

    private Relation convert(Plan term) {
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < output.size(); index++) {
            SqlType expected = output.get(index).type();
            Expression value = term.values().get(index);
            boolean isOtherLength = expected.isBlankPadded()
                    && expected.precision() > 0
                    && !value.type().equals(expected);
            if (isOtherLength || !Types.convertsImplicitly(value.type(), expected)) {
                throw fail(
                        DATATYPE_MISMATCH,
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall",
                        userName,
                        index + 1,
                        expected.getPostgresName(),
                        value.type().getPostgresName());
            }
            values.add(cast(value, expected));
        }
        return new Plan(term.relation(), term.names(), values)
                .materialize(context)
                .relation();
    }
}
