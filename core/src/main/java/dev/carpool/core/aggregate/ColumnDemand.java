package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The columns of site tables from which a hub can compute a definition without the site.
 *
 * @param tables empty if a hub cannot compute the definition from columns
 * @param isSeparableByDate whether the aggregate rows of disjoint dates add up, so that columns may supply some dates only
 */
public record ColumnDemand(List<TableDemand> tables, boolean isSeparableByDate) {
    /**
     * The columns of one table. They include its date column, and never its site column.
     *
     * @param followsDates whether only the rows on the dates of the slice are read
     */
    public record TableDemand(String table, Set<String> columns, boolean followsDates) {
        public IntRanges selectDates(IntRanges sliceDates) {
            return followsDates ? sliceDates : IntRanges.ALL;
        }
    }

    public static ColumnDemand of(AggregateDefinition definition, Catalog catalog) {
        Source source = definition.source();
        Optional<Column> dateColumn = source.findDateColumn(catalog);
        List<TableDemand> tables = new ArrayList<>();
        for (Map.Entry<String, Set<String>> entry : definition.getReadColumns().entrySet()) {
            TableSchema table = catalog.getTable(entry.getKey());
            if (table.isReference()) {
                continue;
            }
            List<Lookup> lookups = definition
                    .streamExpressions()
                    .flatMap(Expressions::streamLookups)
                    .filter(lookup -> lookup.table().equals(table.name()))
                    .toList();
            boolean isSource = source.findDatedTable().equals(Optional.of(table.name()));
            boolean looksUpSameDate = source instanceof Source.Table
                    && lookups.stream().allMatch(lookup -> hasDateKey(lookup, table, dateColumn));
            boolean hasDate = table.findDateColumn().isPresent();
            Set<String> columns = completeColumns(table, entry.getValue(), !lookups.isEmpty());
            // A table has one set of rows in a read, so it cannot be both restricted to some dates and looked up on
            // all.
            if (columns.isEmpty() || (isSource && hasDate && !lookups.isEmpty() && !looksUpSameDate)) {
                return new ColumnDemand(List.of(), false);
            }
            tables.add(new TableDemand(table.name(), columns, hasDate && (isSource || looksUpSameDate)));
        }
        boolean hasDistinctCount =
                definition.measures().stream().anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT);
        return new ColumnDemand(
                List.copyOf(tables),
                source instanceof Source.Table
                        && (!hasDistinctCount
                                || dateColumn
                                        .filter(definition.keys()::contains)
                                        .isPresent()));
    }

    /** Returns the dates of a slice that columns cannot supply, given the dates on which each table's are held. */
    public IntRanges findMissingDates(IntRanges sliceDates, Function<TableDemand, IntRanges> getHeldDates) {
        IntRanges missingDates = tables.isEmpty() ? sliceDates : IntRanges.EMPTY;
        for (TableDemand table : tables) {
            IntRanges heldDates = getHeldDates.apply(table);
            if (!heldDates.containsAll(table.selectDates(sliceDates))) {
                if (!isSeparableByDate || !table.followsDates()) {
                    return sliceDates;
                }
                missingDates = missingDates.union(sliceDates.subtract(heldDates));
            }
        }
        return missingDates;
    }

    private static boolean hasDateKey(Lookup lookup, TableSchema table, Optional<Column> sourceDate) {
        int index = table.findDateColumn()
                .map(column -> table.primaryKey().indexOf(column.name()))
                .orElse(-1);
        return index >= 0 && sourceDate.filter(lookup.key().get(index)::equals).isPresent();
    }

    private static Set<String> completeColumns(TableSchema table, Set<String> readColumns, boolean isLookedUp) {
        Set<String> columns = new HashSet<>(readColumns);
        table.findDateColumn().ifPresent(column -> columns.add(column.name()));
        if (isLookedUp) {
            columns.addAll(table.primaryKey());
        }
        columns.remove(table.siteColumn());
        // A plain count(*) needs some column to carry its rows.
        return columns.isEmpty()
                ? table.columns().stream()
                        .map(ColumnSchema::name)
                        .filter(name -> !name.equals(table.siteColumn()))
                        .limit(1)
                        .collect(Collectors.toUnmodifiableSet())
                : Set.copyOf(columns);
    }
}
