package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.ResultColumn;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks the columns of a new view or temporary table. */
final class ColumnLists {
    private ColumnLists() {}

    /** Gives the first of a query's columns the names. */
    static List<ResultColumn> renameColumns(List<ResultColumn> columns, List<String> names) {
        if (names.size() > columns.size()) {
            throw fail(
                    ErrorCode.SYNTAX_ERROR,
                    "%d column names were specified for %d columns",
                    names.size(),
                    columns.size());
        }
        List<ResultColumn> renamed = IntStream.range(0, columns.size())
                .mapToObj(index -> index < names.size()
                        ? new ResultColumn(
                                names.get(index),
                                columns.get(index).type(),
                                columns.get(index).timePrecision(),
                                columns.get(index).intervalUnit())
                        : columns.get(index))
                .toList();
        checkDistinct(renamed.stream().map(ResultColumn::name).toList());
        return renamed;
    }

    static void checkDistinct(List<String> names) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw fail(ErrorCode.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
            }
        }
    }
}
