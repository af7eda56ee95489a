package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.cost.TableProfile.SiteVolume;
import dev.carpool.planner.share.CandidateGenerator.Candidate;
import dev.carpool.planner.share.Need.Family;
import dev.carpool.planner.share.Portfolio.Quote;
import dev.carpool.planner.share.RentLedger.Account;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The wide aggregates that one family could fetch, and the rent-or-buy rule that chooses among them. */
final class Market {
    /** A wide aggregate carries every measure that accounts for this share of its family's demand. */
    private static final double MIN_MEASURE_SHARE = 0.01;

    /** Weighs the needs that a wider purchase would add. Adding them later would fetch all of its cells again. */
    private static final double WIDENING_MULTIPLIER = 4;

    private static final double MAX_WIDENING_PRICE_RATIO = 1.6;

    /** Favours a definition that is held already, since a fragment reads one more cover for each new one. */
    private static final double HELD_PRICE_FACTOR = 0.95;

    private final Context context;
    private final Family family;
    private final RentLedger ledger;
    private final Set<Measure> commonMeasures = new HashSet<>();
    private final Set<Offer> offers = new LinkedHashSet<>();
    private int seededAccountCount;

    /** What the markets of one planner share. */
    record Context(Catalog catalog, CostModel costModel, CandidateGenerator generator, RetainedIndex retained) {}

    /**
     * The limits of the purchases in one window.
     *
     * @param connectedSites a purchase includes only these, besides the sites of its request
     */
    record Terms(double rentMultiplier, WaitLimit waitLimit, IntRanges connectedSites) {}

    Market(Context context, Family family, RentLedger ledger, BooleanSupplier isExpired) {
        this.context = context;
        this.family = family;
        this.ledger = ledger;
        Map<Need, Double> weights = new LinkedHashMap<>();
        Map<Measure, Double> measureBytes = new HashMap<>();
        for (Account account : ledger.getAccounts()) {
            weights.put(account.need, account.demandBytes);
            account.need.measures().forEach(measure -> measureBytes.merge(measure, account.demandBytes, Double::sum));
        }
        measureBytes.forEach((measure, bytes) -> {
            boolean isPlain = measure.streamExpressions().allMatch(Expression.Column.class::isInstance);
            if (isPlain && bytes >= MIN_MEASURE_SHARE * ledger.getDemandBytes()) {
                commonMeasures.add(measure);
            }
        });
        for (Candidate candidate : context.generator.generate(family, weights, isExpired)) {
            offers.add(ledger.getOffer(candidate.getDatedDefinition(commonMeasures)));
            offers.add(ledger.getOffer(candidate.getDatedDefinition(Set.of())));
        }
    }

    /**
     * Returns the wide cover to fetch for a request's gap, if the cheapest portfolio for the predicted rent of those dates
     * has one. It has all sites that the family reads, so that holdings stay rectangular. Past the wait limit, it has
     * only the latest dates of the gap.
     *
     * @param budgetBytes if the purchase costs more, the budget is saved for it and not spent on a worse one
     */
    Optional<Slice> findPurchase(Need need, Match match, Terms terms, double budgetBytes) {
        Request request = match.request;
        TableProfile profile = context.costModel.getProfile(family.source());
        IntRanges sites = ledger.getSites().intersect(terms.connectedSites).union(request.fragment.sites());
        BitSet days = profile.toDayIndexes(match.gap);
        List<Account> accounts = ledger.getAccounts();
        double[] rents = new double[accounts.size()];
        Arrays.setAll(rents, index -> accounts.get(index).getRentBytes(days) * terms.rentMultiplier);

        int accountIndex = ledger.indexOf(need);
        double maxBytes = terms.waitLimit.getMaxBytes(request)
                * profile.getVolume(sites).nonEmptySiteCount()
                / Math.max(1, request.volume.nonEmptySiteCount());
        List<Quote> quotes = getQuotes(sites, match.gap);
        quotes.removeIf(quote -> quote.bytes() > maxBytes * (match.isSplittable ? days.cardinality() : 1));
        if (accountIndex < 0
                || quotes.stream()
                        .noneMatch(quote -> quote.accounts().get(accountIndex)
                                && Portfolio.sum(rents, quote.accounts()) > quote.price())) {
            return Optional.empty();
        }
        Quote purchase = findCheapest(
                        Portfolio.choose(quotes, rents),
                        request,
                        quote -> quote.accounts().get(accountIndex))
                .map(justified -> widen(justified, quotes, rents, request))
                .orElse(null);
        if (purchase == null || Math.min(purchase.bytes(), maxBytes) > budgetBytes) {
            return Optional.empty();
        }
        IntRanges dates = match.gap;
        if (purchase.bytes() > maxBytes) {
            int skippedCount = (int) (days.cardinality() * (1 - maxBytes / purchase.bytes()));
            int start = days.stream().skip(skippedCount).findFirst().orElseThrow();
            days.clear(0, start);
            dates = skippedCount == 0
                    ? dates
                    : dates.intersect(IntRanges.range(profile.getSpanStart() + start, Integer.MAX_VALUE));
        }
        purchase.accounts().stream().forEach(index -> accounts.get(index).settle(days));
        return dates.isEmpty() ? Optional.empty() : Optional.of(new Slice(purchase.offer().definition, sites, dates));
    }

    /** Returns the candidates, and the narrowest aggregates of every need. */
    Set<Offer> getOffers() {
        for (; seededAccountCount < ledger.getAccounts().size(); seededAccountCount++) {
            Need need = ledger.getAccounts().get(seededAccountCount).need;
            // A further measure costs little beside the first, and a cover that lacks one is fetched twice.
            Set<Measure> measures = new HashSet<>(need.measures().isEmpty() ? Set.of() : commonMeasures);
            measures.addAll(need.measures());
            for (Candidate seed : context.generator.getSeeds(family, need.attributes())) {
                offers.add(ledger.getOffer(seed.getDatedDefinition(measures)));
            }
        }
        return offers;
    }

    /** A holding is priced by what it lacks. */
    private List<Quote> getQuotes(IntRanges sites, IntRanges dates) {
        TableProfile profile = context.costModel.getProfile(family.source());
        List<Quote> quotes = new ArrayList<>();
        Set<Offer> heldOffers = new HashSet<>();
        for (Holding holding : context.retained.findByPredicate(family.source(), family.predicate())) {
            if (holding.isDated || profile.getDateColumn() == null) {
                Offer offer = ledger.getOffer(holding.definition);
                Holding.Missing missing = holding.getMissing(sites, dates);
                if (missing.bytes() == 0
                        || holding.definition.measures().isEmpty()
                        || offer.hasMeasures(commonMeasures)) {
                    heldOffers.add(offer);
                    quotes.add(new Quote(
                            offer,
                            offer.getServedAccounts(),
                            HELD_PRICE_FACTOR * offer.priceFactor * missing.cost(),
                            missing.bytes()));
                }
            }
        }
        SiteVolume volume = profile.getVolume(sites);
        int dayCount = profile.countDays(dates);
        for (Offer offer : getOffers()) {
            if (!heldOffers.contains(offer)) {
                SizeEstimate estimate = context.costModel.getEstimate(offer.definition);
                quotes.add(new Quote(
                        offer,
                        offer.getServedAccounts(),
                        offer.priceFactor * estimate.getCost(volume, dayCount),
                        estimate.getBytes(volume, dayCount)));
            }
        }
        return quotes;
    }

    /**
     * Returns a slightly dearer purchase that serves more needs, if the portfolio for a longer horizon has one. The rent
     * of a few dates is noisy, so that portfolio also counts each need's share of the demand on all dates.
     */
    private Quote widen(Quote justified, List<Quote> quotes, double[] rents, Request request) {
        double[] demands = ledger.getAccounts().stream()
                .mapToDouble(account -> account.demandBytes)
                .toArray();
        double rentPerDemand = justified.price() / Portfolio.sum(demands, justified.accounts());
        double[] longRents = new double[rents.length];
        Arrays.setAll(longRents, index -> WIDENING_MULTIPLIER * Math.max(rents[index], rentPerDemand * demands[index]));
        List<Quote> affordable = quotes.stream()
                .filter(quote -> quote.price() <= MAX_WIDENING_PRICE_RATIO * justified.price())
                .toList();
        return findCheapest(
                        Portfolio.choose(affordable, longRents),
                        request,
                        quote -> justified.accounts().stream()
                                .allMatch(index ->
                                        rents[index] == 0 || quote.accounts().get(index)))
                .orElse(justified);
    }

    private Optional<Quote> findCheapest(List<Quote> quotes, Request request, Predicate<Quote> isEligible) {
        return quotes.stream()
                .filter(isEligible)
                .filter(quote -> Rollup.fromCells(
                                quote.offer().definition, request.fragment.definition(), context.catalog)
                        .isPresent())
                .min(Comparator.comparingDouble(Quote::price));
    }
}
