package dev.carpool.sql.rewrite;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates.Equality;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A many-to-one join to a filtered and projected table, restated over the columns of the other input.
 *
 * @param block the table's side of the join
 * @param conjuncts true exactly for the rows that have a match; they include the remaining join conditions
 */
record LookupMatch(LookupTable table, SelectBlock block, List<Expression> conjuncts) {
    /**
     * Matches if condition equates each primary key column of a reference table with a value that cannot fail.
     *
     * @param keyColumns the columns that those values may read
     */
    static Optional<LookupMatch> findReferenceMatch(
            SelectBlock block, List<Expression> condition, Set<Column> keyColumns, Catalog catalog) {
        return findTable(block, catalog)
                .filter(TableSchema::isReference)
                .flatMap(table -> match(
                        table, block, inline(block, condition), value -> Predicates.isSafeOver(value, keyColumns)));
    }

    /** Matches a site table if condition also equates its site column with that of other, a filtered site table. */
    static Optional<LookupMatch> findSiteMatch(
            SelectBlock block, List<Expression> condition, Relation other, Catalog catalog) {
        Optional<TableSchema> table = findTable(block, catalog);
        Optional<Column> site = findSiteColumn(block, catalog);
        SelectBlock otherBlock = SelectBlock.of(other);
        Optional<Column> otherSite = findSiteColumn(otherBlock, catalog);
        if (table.isEmpty() || site.isEmpty() || otherSite.isEmpty()) {
            return Optional.empty();
        }
        List<Expression> conjuncts = new ArrayList<>(inline(block, condition));

        Optional<Equality> siteEquality = Predicates.findEqualities(conjuncts).stream()
                .filter(equality -> equality.left().equals(site.get())
                        && otherBlock.getInlining().apply(equality.right()).equals(otherSite.get()))
                .findFirst();
        if (siteEquality.isEmpty()) {
            return Optional.empty();
        }
        // A lookup reads the rows of its own site only, so the equality always holds.
        conjuncts.remove(siteEquality.get().conjunct());
        if (table.get().primaryKey().contains(table.get().siteColumn())) {
            conjuncts.addFirst(siteEquality.get().conjunct());
        }
        List<Column> scanColumns = otherBlock.base().getOutput();
        return match(table.get(), block, conjuncts, value -> {
            Expression inlined = otherBlock.getInlining().apply(value);
            return Predicates.usesAny(inlined, scanColumns) && Predicates.isSafeOver(inlined, scanColumns);
        });
    }

    /** Returns the table's outputs on the rows that have a match. */
    List<Assignment> getMatchedValues() {
        return table.getSubstitution(true).applyToValues(block.assignments());
    }

    /** Returns the table's outputs as a LEFT join gives them: NULL on the rows without a match. */
    List<Assignment> getNullableValues() {
        boolean isUnfiltered = conjuncts.equals(List.of(table.getExistence()));
        List<Assignment> values = new ArrayList<>();
        for (Assignment assignment : block.assignments()) {
            Expression value = assignment.value();
            boolean isNullWithoutRow = isUnfiltered
                    && Literals.isNull(
                            NullPropagation.assumeNull(value, table.scan().getOutput()));
            values.add(new Assignment(
                    assignment.output(),
                    isNullWithoutRow
                            ? table.getSubstitution(false).apply(value)
                            : CaseBranch.createGuard(
                                    ExpressionFactory.and(conjuncts),
                                    table.getSubstitution(true).apply(value))));
        }
        return values;
    }

    private static List<Expression> inline(SelectBlock block, List<Expression> condition) {
        return Predicates.splitConjuncts(Predicates.concat(block.getInlining().applyAll(condition), block.conjuncts()));
    }

    private static Optional<TableSchema> findTable(SelectBlock block, Catalog catalog) {
        return block.base() instanceof Scan scan
                ? catalog.findTable(scan.name())
                        .filter(table -> !table.primaryKey().isEmpty())
                : Optional.empty();
    }

    private static Optional<Column> findSiteColumn(SelectBlock block, Catalog catalog) {
        return block.base() instanceof Scan scan
                ? catalog.findTable(scan.name()).flatMap(table -> Relations.findScanColumn(scan, table.siteColumn()))
                : Optional.empty();
    }

    private static Optional<LookupMatch> match(
            TableSchema table, SelectBlock block, List<Expression> condition, Predicate<Expression> isKeyValue) {
        Scan scan = (Scan) block.base();
        List<Equality> equalities = Predicates.findEqualities(condition);
        List<Expression> remaining = new ArrayList<>(condition);
        List<Expression> key = new ArrayList<>();
        for (String name : table.primaryKey()) {
            Optional<Column> column = Relations.findScanColumn(scan, name);
            Optional<Equality> equality = equalities.stream()
                    .filter(candidate -> column.filter(candidate.left()::equals).isPresent())
                    .filter(candidate -> !Predicates.usesAny(candidate.right(), scan.getOutput())
                            && isKeyValue.test(candidate.right()))
                    .filter(candidate -> haveSameRepresentation(
                            candidate.left().type(), candidate.right().type()))
                    .min(Comparator.comparing(candidate -> !(candidate.right() instanceof Column)));
            if (equality.isEmpty()) {
                return Optional.empty();
            }
            key.add(equality.get().right());
            remaining.remove(equality.get().conjunct());
        }
        LookupTable lookups = new LookupTable(table, scan, key);
        return Optional.of(new LookupMatch(
                lookups,
                block,
                Predicates.splitConjuncts(Predicates.concat(
                        List.of(lookups.getExistence()),
                        lookups.getSubstitution(true).applyAll(remaining)))));
    }

    private static boolean haveSameRepresentation(SqlType left, SqlType right) {
        return left.getDuckDbType().equals(right.getDuckDbType()) || (left.isExactNumber() && right.isExactNumber());
    }
}
