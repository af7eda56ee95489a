package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.gateway.catalog.CatalogDatabase;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks the columns of a new view or table. */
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
                .mapToObj(index ->
                        index < names.size() ? columns.get(index).withName(names.get(index)) : columns.get(index))
                .toList();
        checkDistinct(Lists.map(renamed, column -> checkUnreserved(column.name())));
        return renamed;
    }

    /** Returns the name of a new relation or column, unless it would keep catalog queries from being recognized. */
    static String checkUnreserved(String name) {
        if (CatalogDatabase.isReservedName(name)) {
            throw fail(ErrorCode.RESERVED_NAME, "the name \"%s\" is reserved for the system catalogs", name);
        }
        return name;
    }

    /** Returns the indexes of the named columns, or of all if there are no names. */
    static List<Integer> getIndexes(List<String> allNames, List<String> names) {
        checkDistinct(names);
        for (String name : names) {
            if (!allNames.contains(name)) {
                throw fail(ErrorCode.UNDEFINED_COLUMN, "column \"%s\" does not exist", name);
            }
        }
        return Lists.map(names.isEmpty() ? allNames : names, allNames::indexOf);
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
