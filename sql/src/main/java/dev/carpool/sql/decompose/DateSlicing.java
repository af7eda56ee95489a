package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A site-local subplan without its date conditions, so that queries over different dates have the same source.
 *
 * @param dateColumn the date column of the input's table, under its stored name
 * @param conjuncts the removed conditions, over dateColumn. Each of them selects dates in a {@link FragmentFilter}.
 * @param dateOutput the output of relation that has the date of each row; null if the input has no transaction key
 */
record DateSlicing(
        Relation relation,
        Source.DatedInput input,
        Column dateColumn,
        List<Expression> conjuncts,
        @Nullable Column dateOutput) {
    /** Matches if the result is empty without the rows of some table, and all of its scans read the same dates. */
    static Optional<DateSlicing> find(Relation relation, Catalog catalog, ColumnAllocator allocator) {
        return findRequiredScan(relation, catalog)
                .map(scan -> catalog.getTable(scan.name()))
                .filter(table -> table.findDateColumn().isPresent() && !looksUp(relation, table))
                .flatMap(table -> new Slicer(table, catalog, allocator).sliceRelation(relation));
    }

    private static Optional<Scan> findRequiredScan(Relation relation, Catalog catalog) {
        return relation instanceof Scan scan
                ? Optional.of(scan)
                : findRequiredInput(relation, catalog).flatMap(input -> findRequiredScan(input, catalog));
    }

    /** Returns an input that reads a site table, and without whose rows the operator returns none. */
    private static Optional<Relation> findRequiredInput(Relation relation, Catalog catalog) {
        int requiredInputCount = switch (relation) {
            case Join join when join.kind() == JoinKind.FULL -> 0;
            case Join join when join.kind() == JoinKind.INNER -> 2;
            default -> 1;
        };
        return Relations.getInputs(relation).stream()
                .limit(requiredInputCount)
                .filter(input -> Relations.readsSiteTable(input, catalog))
                .findFirst();
    }

    private static boolean looksUp(Relation relation, TableSchema table) {
        return Relations.streamNodes(relation)
                .flatMap(Relations::streamExpressions)
                .flatMap(Expressions::streamLookups)
                .anyMatch(lookup -> lookup.table().equals(table.name()));
    }

    private static final class Slicer {
        private final TableSchema table;
        private final Catalog catalog;
        private final ColumnAllocator allocator;
        private final Column dateColumn;
        private final Set<List<Expression>> conjunctsOfScans = new HashSet<>();

        Slicer(TableSchema table, Catalog catalog, ColumnAllocator allocator) {
            this.table = table;
            this.catalog = catalog;
            this.allocator = allocator;
            dateColumn = new Source.Table(table.name()).findDateColumn(catalog).orElseThrow();
        }

        /** A relation and its output with the date of each row. */
        private record Dated(Relation relation, Column date) {}

        Optional<DateSlicing> sliceRelation(Relation original) {
            Relation relation = removeDateConjuncts(original);
            if (conjunctsOfScans.size() != 1) {
                return Optional.empty();
            }
            boolean scansOtherSiteTable = Relations.streamNodes(relation)
                    .anyMatch(node -> node instanceof Scan scan
                            && !scan.name().equals(table.name())
                            && Relations.readsSiteTable(scan, catalog));
            List<String> transactionKey = scansOtherSiteTable
                    ? List.of()
                    : new SiteLocality(catalog).findLocalTransactionKey(relation, table);
            Dated dated = transactionKey.isEmpty() ? null : exposeDate(relation);
            return Optional.of(new DateSlicing(
                    dated == null ? relation : dated.relation(),
                    new Source.DatedInput(table.name(), transactionKey),
                    dateColumn,
                    conjunctsOfScans.iterator().next(),
                    dated == null ? null : dated.date()));
        }

        private Relation removeDateConjuncts(Relation relation) {
            Relation base = relation instanceof Filter filter ? filter.input() : relation;
            if (!(base instanceof Scan scan) || !scan.name().equals(table.name())) {
                return Relations.mapInputs(relation, this::removeDateConjuncts);
            }
            Column date = Relations.findScanColumn(scan, dateColumn.name()).orElse(dateColumn);
            Substitution toStored = Substitution.of(Map.of(date, dateColumn));
            List<Expression> conjuncts =
                    new ArrayList<>(SelectBlock.of(relation).conjuncts());
            List<Expression> candidates = toStored.applyAll(conjuncts.stream()
                    .filter(conjunct -> Predicates.usesAny(conjunct, List.of(date))
                            && Predicates.dependsOnlyOn(conjunct, date, catalog))
                    .toList());
            List<Expression> removed = Predicates.subtract(
                    candidates,
                    FragmentFilter.of(
                                    candidates,
                                    List.of(),
                                    table.findDateColumn().orElseThrow(),
                                    catalog)
                            .predicate());
            conjunctsOfScans.add(Expressions.toCanonicalList(removed));
            conjuncts.removeIf(conjunct -> removed.contains(toStored.apply(conjunct)));
            return Relations.createFilter(scan, conjuncts);
        }

        /** Follows the required inputs. All rows behind one output row belong to one transaction. */
        private Dated exposeDate(Relation relation) {
            if (relation instanceof Scan scan) {
                Column date = allocator.createColumn(dateColumn.type());
                return new Dated(
                        new Scan(
                                scan.name(),
                                Predicates.concat(scan.columns(), List.of(new ScanColumn(date, dateColumn.name())))),
                        date);
            }
            Relation required = findRequiredInput(relation, catalog).orElseThrow();
            Dated input = exposeDate(required);
            return switch (relation) {
                case Project project ->
                    new Dated(
                            new Project(
                                    input.relation(),
                                    Predicates.concat(
                                            project.assignments(), Relations.toIdentity(List.of(input.date())))),
                            input.date());
                case Aggregate aggregate -> {
                    Column date = allocator.createColumn(dateColumn.type());
                    AggregateCall call = new AggregateCall(date, "min", List.of(input.date()), false, null, List.of());
                    yield new Dated(
                            new Aggregate(
                                    input.relation(),
                                    aggregate.keys(),
                                    aggregate.groupingSets(),
                                    Predicates.concat(aggregate.calls(), List.of(call))),
                            date);
                }
                default ->
                    new Dated(
                            Relations.mapInputs(relation, other -> other.equals(required) ? input.relation() : other),
                            input.date());
            };
        }
    }
}
