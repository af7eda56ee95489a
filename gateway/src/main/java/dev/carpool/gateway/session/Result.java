package dev.carpool.gateway.session;

import dev.carpool.gateway.types.Field;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The output of an executed statement.
 *
 * @param fields null if the statement is not one that returns rows
 * @param rows fetches pages on demand, so that a slow client holds one page in memory
 * @param tag returns the command tag, given the number of rows that were sent
 */
public record Result(
        @Nullable List<Field> fields,
        Iterator<List<@Nullable String>> rows,
        LongFunction<String> tag,
        List<Notice> notices) {
    static Result ofCommand(String tag) {
        return new Result(null, Collections.emptyIterator(), _ -> tag, List.of());
    }

    static Result ofSelect(List<Field> fields, Iterator<List<@Nullable String>> rows, List<Notice> notices) {
        return new Result(fields, rows, rowCount -> "SELECT " + rowCount, notices);
    }

    Result withTag(LongFunction<String> newTag) {
        return new Result(fields, rows, newTag, notices);
    }
}
