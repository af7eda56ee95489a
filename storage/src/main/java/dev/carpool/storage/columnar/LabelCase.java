package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A CASE whose results are literals, divided into two steps. A scan can then group by it like by a coded column, even if its
 * conditions read several columns and its results are text.
 *
 * @param branchIndex the index of the first true condition, or their number
 * @param label the result, as a function of {@link #BRANCH}
 */
record LabelCase(Expression branchIndex, Expression label) {
    static final Column BRANCH = new Column("$branch", SqlType.INTEGER);

    static @Nullable LabelCase find(Expression expression) {
        if (!(expression instanceof Call call) || !call.name().equals("case")) {
            return null;
        }
        int count = call.arguments().size();
        if (count % 2 == 0
                || count > FunctionCompiler.MAX_ARGUMENT_COUNT
                || call.type().equals(SqlType.BOOLEAN)) {
            return null;
        }
        List<Expression> indexArguments = new ArrayList<>(call.arguments());
        List<Expression> labelArguments = new ArrayList<>(call.arguments());
        for (int index = 0; index < count; index++) {
            Literal branch = new Literal(Integer.toString(index / 2), SqlType.INTEGER);
            if (index % 2 == 0 && index < count - 1) {
                labelArguments.set(
                        index, new Call("=", "({0} = {1})", List.of(BRANCH, branch), SqlType.BOOLEAN, false));
            } else if (call.arguments().get(index) instanceof Literal) {
                indexArguments.set(index, branch);
            } else {
                return null;
            }
        }
        return new LabelCase(
                new Call("case", call.template(), indexArguments, SqlType.INTEGER, false),
                new Call("case", call.template(), labelArguments, call.type(), false));
    }
}
