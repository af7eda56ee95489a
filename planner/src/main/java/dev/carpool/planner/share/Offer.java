package dev.carpool.planner.share;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.share.RentLedger.Account;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** A definition that could be fetched, and the accounts of a ledger that it serves. Instances compare by identity. */
final class Offer {
    /** An aggregate by looked-up attributes costs diffs when they change, and serves no other attribute later. */
    private static final double LOOKUP_PRICE_FACTOR = 3;

    final AggregateDefinition definition;
    final double priceFactor;

    private final Catalog catalog;
    private final List<Account> accounts;
    private final BitSet servedAccounts = new BitSet();
    private int testedCount;

    /** {@code accounts} may grow. */
    Offer(AggregateDefinition definition, List<Account> accounts, Catalog catalog) {
        this.definition = definition;
        this.accounts = accounts;
        this.catalog = catalog;
        priceFactor = Holding.hasLookup(definition) ? LOOKUP_PRICE_FACTOR : 1;
    }

    /** Returns indexes into the accounts. */
    BitSet getServedAccounts() {
        for (; testedCount < accounts.size(); testedCount++) {
            Need need = accounts.get(testedCount).need;
            servedAccounts.set(
                    testedCount,
                    need.attributes().stream().allMatch(this::isComputable) && hasMeasures(need.measures()));
        }
        return servedAccounts;
    }

    boolean hasMeasures(Set<Measure> measures) {
        for (Measure measure : measures) {
            if (!definition.measures().contains(measure)
                    && !measure.streamExpressions().allMatch(this::isComputable)) {
                return false;
            }
        }
        return true;
    }

    private boolean isComputable(Expression expression) {
        return Rollup.isComputable(expression, definition.keys(), catalog);
    }
}
