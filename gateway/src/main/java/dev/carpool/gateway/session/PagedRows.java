package dev.carpool.gateway.session;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.protocol.PageValues;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of a stored result, which an export can read by whole pages instead. */
public interface PagedRows extends Iterator<List<@Nullable String>> {
    List<SqlType> getTypes();

    int getPageCount();

    /** Consumes the rows, and returns each page's encoding, in order. Other threads read and encode a few pages ahead. */
    <T> Iterator<T> encodePages(Function<PageValues, T> encoder);
}
