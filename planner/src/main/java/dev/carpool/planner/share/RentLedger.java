package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.planner.cost.DefinitionCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bytes that one family's fragments have cost outside wide covers, by need and day. */
final class RentLedger {
    private final Map<Need, Account> accountsByNeed = new HashMap<>();
    private final List<Account> accounts = new ArrayList<>();
    private final DefinitionCache<Offer> offers;
    private final int spanStart;
    private IntRanges sites = IntRanges.EMPTY;

    private double demandBytes;

    RentLedger(int spanStart, Catalog catalog) {
        offers = new DefinitionCache<>(definition -> new Offer(definition, accounts, catalog));
        this.spanStart = spanStart;
    }

    int getSpanStart() {
        return spanStart;
    }

    /** Returns the sites that the family's fragments have read. */
    IntRanges getSites() {
        return sites;
    }

    double getDemandBytes() {
        return demandBytes;
    }

    List<Account> getAccounts() {
        return accounts;
    }

    /** Returns -1 if the need has no account. */
    int indexOf(Need need) {
        return accounts.indexOf(accountsByNeed.get(need));
    }

    Offer getOffer(AggregateDefinition definition) {
        return offers.get(definition);
    }

    /** Spreads the bytes that a request is about to cost evenly over its days. */
    void charge(Need need, IntRanges readSites, BitSet days, double bytes) {
        sites = sites.containsAll(readSites) ? sites : sites.union(readSites);
        Account account = accountsByNeed.computeIfAbsent(need, _ -> {
            accounts.add(new Account(need));
            return accounts.getLast();
        });
        demandBytes += bytes;
        account.demandBytes += bytes;
        if (account.dailyBytes.length < days.length()) {
            account.dailyBytes = Arrays.copyOf(account.dailyBytes, days.length());
        }
        double dailyBytes = bytes / Math.max(1, days.cardinality());
        days.stream().forEach(day -> account.dailyBytes[day] += dailyBytes);
        account.cumulativeBytes = null;
    }

    /** Halves all history, so that the ledger follows a drifting workload. */
    void decay() {
        demandBytes /= 2;
        for (Account account : accounts) {
            account.demandBytes /= 2;
            Arrays.setAll(account.dailyBytes, day -> account.dailyBytes[day] / 2);
            account.cumulativeBytes = null;
        }
    }

    void keepHeaviest(int maxAccountCount) {
        accounts.sort(Comparator.comparingDouble(account -> -account.demandBytes));
        while (accounts.size() > maxAccountCount) {
            accountsByNeed.remove(accounts.removeLast().need);
        }
        offers.clear();
    }

    /** The rent of one need. */
    static final class Account {
        final Need need;

        /** All bytes charged, including those that a purchase has settled. */
        double demandBytes;

        private double[] dailyBytes = new double[0];
        private double @Nullable [] cumulativeBytes;

        private Account(Need need) {
            this.need = need;
        }

        double getRentBytes(BitSet days) {
            double[] cumulative = cumulativeBytes;
            if (cumulative == null) {
                cumulative = new double[dailyBytes.length + 1];
                for (int day = 0; day < dailyBytes.length; day++) {
                    cumulative[day + 1] = cumulative[day] + dailyBytes[day];
                }
                cumulativeBytes = cumulative;
            }
            double bytes = 0;
            int start = days.nextSetBit(0);
            while (start >= 0 && start < dailyBytes.length) {
                int end = Math.min(days.nextClearBit(start), dailyBytes.length);
                bytes += cumulative[end] - cumulative[start];
                start = days.nextSetBit(end);
            }
            return bytes;
        }

        /** Clears days that a retained cover now serves: their rent predicts no further bytes. */
        void settle(BitSet days) {
            days.stream().filter(day -> day < dailyBytes.length).forEach(day -> dailyBytes[day] = 0);
            cumulativeBytes = null;
        }
    }
}
