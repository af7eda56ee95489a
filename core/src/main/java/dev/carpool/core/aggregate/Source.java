package dev.carpool.core.aggregate;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.expression.Expression.Column;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rows that a site aggregates. The relation as a whole is the multiset union over the sites. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
public sealed interface Source {
    /** A site table. Its columns keep their names, except that the site column is {@link Cells#SITE}. */
    record Table(String name) implements Source {}

    /**
     * A site-local query: a many-to-many join or semi-join on the site column, or an aggregate grouped by it. It
     * cannot fail. It has no date column.
     *
     * @param sql a DuckDB SELECT without top-level WITH that reads site and reference tables by their quoted names
     * @param columns the output of {@code sql}; {@link Cells#SITE} is available in addition
     * @param inputs the columns that {@code sql} reads, by table name
     */
    record Derived(String sql, List<Column> columns, Map<String, List<String>> inputs) implements Source {
        public Derived {
            columns = List.copyOf(columns);
            inputs = Collections.unmodifiableMap(new TreeMap<>(inputs));
        }
    }
}
