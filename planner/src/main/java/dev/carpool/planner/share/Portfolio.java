package dev.carpool.planner.share;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Set cover with penalties: chooses quotes so as to minimize their prices plus the rent of the accounts that none of
 * them serves. It is greedy by rent ended for each byte, and then replaces quotes by wider ones while that is cheaper.
 */
final class Portfolio {
    private final double[] rents;

    /**
     * The price of an offer for some sites and dates.
     *
     * @param accounts the indexes of the accounts that it serves
     */
    record Quote(Offer offer, BitSet accounts, double price, double bytes) {}

    private Portfolio(double[] rents) {
        this.rents = rents;
    }

    /** {@code rents} has the future rent of each account. */
    static List<Quote> choose(List<Quote> quotes, double[] rents) {
        Portfolio portfolio = new Portfolio(rents);
        List<Quote> profitable = quotes.stream()
                .filter(quote -> sum(rents, quote.accounts) > quote.price)
                .toList();
        return portfolio.improve(portfolio.chooseGreedily(profitable), profitable);
    }

    static double sum(double[] values, BitSet indexes) {
        double sum = 0;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            sum += values[index];
        }
        return sum;
    }

    private List<Quote> chooseGreedily(List<Quote> quotes) {
        List<Quote> chosen = new ArrayList<>();
        List<Quote> remaining = new ArrayList<>(quotes);
        double[] openRents = rents.clone();
        while (true) {
            remaining.removeIf(quote -> sum(openRents, quote.accounts) <= quote.price);
            Quote best = findBestRatio(remaining, openRents);
            if (best == null) {
                return dropUnprofitable(chosen, 0);
            }
            chosen.add(best);
            best.accounts.stream().forEach(index -> openRents[index] = 0);
        }
    }

    private static @Nullable Quote findBestRatio(List<Quote> quotes, double[] openRents) {
        Quote best = null;
        double bestRatio = 0;
        for (Quote quote : quotes) {
            double ratio = sum(openRents, quote.accounts) / Math.max(1, quote.price);
            if (ratio > bestRatio) {
                best = quote;
                bestRatio = ratio;
            }
        }
        return best;
    }

    private List<Quote> improve(List<Quote> start, List<Quote> quotes) {
        List<Quote> best = start;
        double bestSurplus = getSurplus(best);
        for (boolean isImproved = true; isImproved; ) {
            isImproved = false;
            for (Quote quote : quotes) {
                List<Quote> trial = new ArrayList<>(best);
                trial.addFirst(quote);
                trial = dropUnprofitable(trial, 1);
                double surplus = getSurplus(trial);
                if (surplus > bestSurplus + 1) {
                    best = trial;
                    bestSurplus = surplus;
                    isImproved = true;
                }
            }
        }
        return best;
    }

    /** Removes the quotes from firstIndex on that cost more than the rent that only they end, the dearest first. */
    private List<Quote> dropUnprofitable(List<Quote> chosen, int firstIndex) {
        chosen.subList(firstIndex, chosen.size()).sort(Comparator.comparingDouble(Quote::price));
        BitSet exclusive = new BitSet();
        for (int index = chosen.size() - 1; index >= firstIndex; index--) {
            exclusive.clear();
            exclusive.or(chosen.get(index).accounts);
            for (int other = 0; other < chosen.size(); other++) {
                if (other != index) {
                    exclusive.andNot(chosen.get(other).accounts);
                }
            }
            if (sum(rents, exclusive) <= chosen.get(index).price) {
                chosen.remove(index);
            }
        }
        return chosen;
    }

    private double getSurplus(List<Quote> chosen) {
        BitSet served = new BitSet();
        double price = 0;
        for (Quote quote : chosen) {
            served.or(quote.accounts);
            price += quote.price;
        }
        return sum(rents, served) - price;
    }
}
