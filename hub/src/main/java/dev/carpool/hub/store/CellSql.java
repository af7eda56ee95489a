package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The SQL that selects segments of a {@link CellTable} and applies patches to their bases. */
final class CellSql {
    private static final int MAX_HINTED_ROWS = 8000;

    private CellSql() {}

    /** Returns a relation with the stored rows, in which a key can repeat and counts can be negative. */
    static String selectRows(CellTable table, List<Segment> segments, IntRanges dates) {
        // The limit cuts nothing. It tells the optimizer to build hash tables on these rows, not on reference tables.
        long rowCount = Segment.countRows(segments);
        return "(FROM %s WHERE %s AND %s%s)"
                .formatted(
                        table.name,
                        CellTable.toSegmentPredicateSql(Segment.getIds(segments)),
                        toDateSql(table, dates),
                        rowCount <= MAX_HINTED_ROWS ? " LIMIT " + (rowCount + 1) : "");
    }

    /**
     * Returns a relation with the site id and the cells, with one row for each site and key that exists. Each patch
     * comes after the earlier segments of its partition. Only the dates that a patch touches pay for consolidation.
     */
    static String selectCells(CellTable table, List<Segment> segments, IntRanges dates) {
        List<Segment> patches =
                segments.stream().filter(segment -> !segment.isBase()).toList();
        if (patches.isEmpty()) {
            return selectRows(table, segments, dates);
        }
        List<Segment> bases = segments.stream().filter(Segment::isBase).toList();
        IntRanges patchedDates = table.dateKey == null
                ? dates
                : patches.stream()
                        .map(Segment::dates)
                        .reduce(IntRanges.EMPTY, IntRanges::union)
                        .intersect(dates);
        List<Column> identity = getIdentityColumns(table.definition);
        String baseSql = selectRows(table, bases, patchedDates);
        String patchSql = selectRows(table, patches, patchedDates);
        String sameKeys = identity.stream()
                .map(column -> column.type().toIdentitySql("b." + toSql(column)) + " IS NOT DISTINCT FROM "
                        + column.type().toIdentitySql("p." + toSql(column)))
                .collect(Collectors.joining(" AND "));
        String changedRowsSql = table.definition.isAdditive()
                ? "(FROM %s b SEMI JOIN %s p ON %s UNION ALL FROM %s)".formatted(baseSql, patchSql, sameKeys, patchSql)
                : patchSql;
        return """
                (SELECT * EXCLUDE (%1$s) FROM %2$s
                UNION ALL SELECT * EXCLUDE (%1$s) FROM %3$s b ANTI JOIN %4$s p ON %5$s
                UNION ALL FROM (%6$s) WHERE row_count > 0)""".formatted(
                        CellTable.SEGMENT_SQL,
                        selectRows(table, bases, dates.subtract(patchedDates)),
                        baseSql,
                        patchSql,
                        sameKeys,
                        consolidate(table.definition, changedRowsSql, identity, patches));
    }

    /** Returns a SELECT that merges each list of consecutive segments of a partition into the segment it maps from. */
    static String mergeSegments(CellTable table, Map<Segment, List<Segment>> merges) {
        List<Segment> inputs = merges.values().stream().flatMap(List::stream).toList();
        String mapping = merges.entrySet().stream()
                .flatMap(merge -> merge.getValue().stream()
                        .map(input -> "(%d, %d, %b)"
                                .formatted(
                                        input.id(),
                                        merge.getKey().id(),
                                        merge.getKey().isBase())))
                .collect(Collectors.joining(", "));
        String rowsSql = "(FROM %s JOIN (VALUES %s) mapping(input_id, output_id, is_base) ON %s = input_id)"
                .formatted(selectRows(table, inputs, IntRanges.ALL), mapping, CellTable.SEGMENT_SQL);
        List<Column> identity = new ArrayList<>(
                List.of(new Column("is_base", SqlType.BOOLEAN), new Column("output_id", SqlType.BIGINT)));
        identity.addAll(getIdentityColumns(table.definition));
        // A replacement patch keeps its removals, which still apply to the base.
        String isEffective =
                table.definition.isAdditive() ? toNonZeroSql(table.definition) : "row_count > 0 OR NOT is_base";
        return "SELECT * EXCLUDE (is_base) FROM (%s) WHERE %s"
                .formatted(consolidate(table.definition, rowsSql, identity, inputs), isEffective);
    }

    /** Returns a SELECT that adds up the rows of a relation with the columns of an additive definition's cells. */
    static String sumCells(AggregateDefinition definition, String rowsSql) {
        return consolidate(definition, rowsSql, getKeyColumns(definition), List.of());
    }

    /** Returns a SELECT of the cells that cancel those of another. */
    static String negateCells(AggregateDefinition definition, String cellsSql) {
        return Stream.concat(
                        getKeyColumns(definition).stream().map(CellSql::toSql),
                        getValueColumns(definition).stream().map(column -> "-" + column))
                .collect(Collectors.joining(", ", "SELECT ", " FROM (" + cellsSql + ")"));
    }

    /** Returns a predicate that rejects signed cells without an effect. */
    static String toNonZeroSql(AggregateDefinition definition) {
        return getValueColumns(definition).stream()
                .map(column -> column + " <> 0")
                .collect(Collectors.joining(" OR "));
    }

    /** Returns one row for each identity: the sum of signed rows, or the replacement from the last segment. */
    private static String consolidate(
            AggregateDefinition definition, String rowsSql, List<Column> identity, List<Segment> segments) {
        String order =
                "list_position([%s], %s)".formatted(CellTable.joinIds(Segment.getIds(segments)), CellTable.SEGMENT_SQL);
        Stream<String> values = getValueColumns(definition).stream()
                .map(column -> definition.isAdditive()
                        ? "sum(%1$s) AS %1$s".formatted(column)
                        : "arg_max_null(%1$s, %2$s) AS %1$s".formatted(column, order));
        String groupingSql = identity.stream()
                .map(column -> column.type().toGroupingSql(toSql(column)))
                .collect(Collectors.joining(", "));
        return Stream.concat(identity.stream().map(CellSql::toSql), values)
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + rowsSql + " GROUP BY (" + groupingSql + ")"));
    }

    private static String toSql(Column column) {
        return SqlText.quoteIdentifier(column.name());
    }

    private static String toDateSql(CellTable table, IntRanges dates) {
        return table.dateKey == null
                ? Boolean.toString(!dates.isEmpty())
                : DateRanges.toPredicateSql(table.dateKey.name(), dates);
    }

    private static List<Column> getIdentityColumns(AggregateDefinition definition) {
        return Stream.concat(Stream.of(Cells.SITE), getKeyColumns(definition).stream())
                .toList();
    }

    private static List<Column> getKeyColumns(AggregateDefinition definition) {
        return Cells.getColumns(definition).subList(0, definition.keys().size());
    }

    private static List<String> getValueColumns(AggregateDefinition definition) {
        return Cells.getColumns(definition).stream()
                .skip(definition.keys().size())
                .map(Column::name)
                .toList();
    }
}
