package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bytes that one family's fragments have cost outside wide covers, by need and day. */
final class RentLedger {
    private final Map<Need, Account> accounts = new LinkedHashMap<>();
    private final int spanStart;
    private IntRanges sites = IntRanges.EMPTY;

    RentLedger(int spanStart) {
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
        return accounts.values().stream()
                .mapToDouble(account -> account.demandBytes)
                .sum();
    }

    Collection<Account> getAccounts() {
        return accounts.values();
    }

    /** Spreads the bytes that a request is about to cost evenly over its days. */
    void charge(Need need, Request request, double bytes) {
        sites = sites.union(request.fragment.sites());
        Account account = accounts.computeIfAbsent(need, Account::new);
        account.demandBytes += bytes;
        if (account.dailyBytes.length < request.days.length()) {
            account.dailyBytes = Arrays.copyOf(account.dailyBytes, request.days.length());
        }
        double dailyBytes = bytes / Math.max(1, request.days.cardinality());
        request.days.stream().forEach(day -> account.dailyBytes[day] += dailyBytes);
        account.cumulativeBytes = null;
    }

    /** Halves all history, so that the ledger follows a drifting workload. */
    void decay() {
        for (Account account : accounts.values()) {
            account.demandBytes /= 2;
            Arrays.setAll(account.dailyBytes, day -> account.dailyBytes[day] / 2);
            account.cumulativeBytes = null;
        }
    }

    void keepHeaviest(int maxAccountCount) {
        accounts.values().stream()
                .sorted(Comparator.comparingDouble(account -> -account.demandBytes))
                .skip(maxAccountCount)
                .toList()
                .forEach(account -> accounts.remove(account.need));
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
