package dev.carpool.core.aggregate;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows that a site aggregates. The relation as a whole is the multiset union over the sites. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
public sealed interface Source {
    /** Returns the table whose rows the dates of a slice select. */
    default Optional<String> findDatedTable() {
        return switch (this) {
            case Table table -> Optional.of(table.name());
            case Derived derived -> Optional.ofNullable(derived.datedInput()).map(DatedInput::table);
        };
    }

    /** Returns the column by which a definition must group, so that its aggregate rows can be selected by date. */
    default Optional<Column> findDateColumn(Catalog catalog) {
        boolean hasDate = !(this instanceof Derived derived)
                || (derived.datedInput() != null
                        && !derived.datedInput().transactionKey().isEmpty());
        return findDatedTable()
                .filter(_ -> hasDate)
                .flatMap(table -> catalog.getTable(table).findDateColumn())
                .map(column -> new Column(column.name(), column.type()));
    }

    /**
     * The input of a derived source that is restricted to the dates of a slice before the query runs.
     *
     * @param transactionKey empty, or columns of the table such that each output row depends only on the rows with
     *     one value of them. The output then has the table's date column, and is the union of the outputs of single
     *     dates while these columns determine the date. A site verifies that before it groups by the date.
     * @param summedColumns empty, or NOT NULL columns such that the output stays the same when rows that are equal in the
     *     other input columns are replaced by one row with their sums
     */
    record DatedInput(String table, List<String> transactionKey, List<String> summedColumns) {
        public DatedInput(String table, List<String> transactionKey) {
            this(table, transactionKey, List.of());
        }
    }

    /**
     * A site-local query as {@code SELECT outputs FROM aggregate rows WHERE conjuncts}, over one site's aggregate rows
     * of a definition.
     *
     * @param definition reads a {@link Table}
     */
    record Grouping(AggregateDefinition definition, List<Expression> conjuncts, List<Expression> outputs) {}

    /**
     * States that a transaction yields output only if one of its rows passes some conjuncts.
     *
     * @param condition if not null, the statement is about the output rows in which this column is true
     */
    record RequiredRow(List<Expression> conjuncts, @Nullable Column condition) {}

    /** The conjuncts that one scan of a site table applies, over the table's columns. */
    record ScanFilter(String table, List<Expression> conjuncts) {}

    /**
     * What the compiler knows about a site-local query, so that the engine can avoid its SQL or narrow its input.
     *
     * @param query the whole query. Equality ignores it, since the SQL determines it and stored definitions may lack it.
     * @param scanFilters for some tables, one for each scan. Equality ignores them too, and site links do not carry them.
     */
    record Structure(
            @Nullable Grouping grouping,
            List<RequiredRow> requiredRows,
            @JsonInclude(JsonInclude.Include.NON_NULL) RowPlan.@Nullable Query query,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ScanFilter> scanFilters) {
        public static final Structure UNKNOWN = new Structure(null, List.of());

        public Structure(
                @Nullable Grouping grouping,
                List<RequiredRow> requiredRows,
                RowPlan.@Nullable Query query,
                List<ScanFilter> scanFilters) {
            this.grouping = grouping;
            this.requiredRows = requiredRows;
            this.query = query;
            this.scanFilters = Objects.requireNonNullElse(scanFilters, List.of());
        }

        public Structure(@Nullable Grouping grouping, List<RequiredRow> requiredRows, RowPlan.@Nullable Query query) {
            this(grouping, requiredRows, query, List.of());
        }

        public Structure(@Nullable Grouping grouping, List<RequiredRow> requiredRows) {
            this(grouping, requiredRows, null);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Structure structure
                    && Objects.equals(grouping, structure.grouping)
                    && requiredRows.equals(structure.requiredRows);
        }

        @Override
        public int hashCode() {
            return 31 * Objects.hashCode(grouping) + requiredRows.hashCode();
        }
    }

    /** A site table. Its columns keep their names, except that the site column is {@link AggregateRows#SITE}. */
    record Table(String name) implements Source {}

    /**
     * A site-local query: a many-to-many join or semi-join on the site column, or an aggregate grouped by it. It
     * cannot fail.
     *
     * @param sql a DuckDB SELECT without top-level WITH that reads site and reference tables by their quoted names
     * @param columns names for the output of {@code sql}, by position; {@link AggregateRows#SITE} is available in addition
     * @param inputs the columns that {@code sql} reads, by table name
     * @param datedInput null if the dates of a slice do not apply
     * @param maxRowCount the most rows that sql returns at one site, for estimates; Long.MAX_VALUE if it has no limit
     *
     */
    record Derived(
            String sql,
            List<Column> columns,
            Map<String, List<String>> inputs,
            @Nullable DatedInput datedInput,
            long maxRowCount,
            Structure structure)
            implements Source {
        public Derived(String sql, List<Column> columns, Map<String, List<String>> inputs) {
            this(sql, columns, inputs, null, Long.MAX_VALUE);
        }

        public Derived(
                String sql,
                List<Column> columns,
                Map<String, List<String>> inputs,
                @Nullable DatedInput datedInput,
                long maxRowCount) {
            this(sql, columns, inputs, datedInput, maxRowCount, Structure.UNKNOWN);
        }

        public Derived {
            columns = List.copyOf(columns);
            inputs = Collections.unmodifiableMap(new TreeMap<>(inputs));
        }

        /** Returns a relation with the output columns. {@code tableSql} maps an input to a relation that is valid after FROM. */
        public String toSql(UnaryOperator<String> tableSql) {
            String tablesSql = inputs.keySet().stream()
                    .map(table -> "%s AS NOT MATERIALIZED (FROM %s)"
                            .formatted(SqlText.quoteIdentifier(table), tableSql.apply(table)))
                    .collect(Collectors.joining(", "));
            String columnsSql = columns.stream()
                    .map(column -> SqlText.quoteIdentifier(column.name()))
                    .collect(Collectors.joining(", "));
            return "(WITH %s SELECT * FROM (%s) AS d%s)"
                    .formatted(tablesSql, sql, columnsSql.isEmpty() ? "" : "(" + columnsSql + ")");
        }
    }
}
