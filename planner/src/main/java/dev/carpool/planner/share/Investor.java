package dev.carpool.planner.share;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.share.CandidateGenerator.Candidate;
import dev.carpool.planner.share.Need.Family;
import dev.carpool.planner.share.RentLedger.Account;
import dev.carpool.planner.share.RetainedIndex.Holding;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The rent-or-buy rule. A fragment that no retained aggregate serves pays rent; a wide aggregate is fetched for some
 * dates once the rent that it would have saved on those dates predicts more than its cost.
 */
final class Investor {
    /** The future rent expected for each byte of past rent. journal/rent-or-buy.md has the sweep. */
    private static final double RENT_MULTIPLIER = 2;

    /** A wide aggregate carries every measure that accounts for this share of its family's demand. */
    private static final double MIN_MEASURE_SHARE = 0.01;

    /** Above 1, so that a need's narrowest aggregate is itself worth buying. */
    private static final double NARROW_PRICE_FACTOR = 1.3;

    private static final double MARKET_REFRESH_GROWTH = 1.05;
    private static final int DECAY_CHARGE_COUNT = 10_000;
    private static final int MAX_ACCOUNT_COUNT = 300;
    private static final int MAX_FAMILY_COUNT = 1_000;

    private final Catalog catalog;
    private final CostModel costModel;
    private final CandidateGenerator generator;
    private final RetainedIndex retained;
    private final Map<Family, RentLedger> ledgers = new LinkedHashMap<>();
    private final Map<Family, Market> markets = new HashMap<>();
    private int chargeCount;

    Investor(Catalog catalog, CostModel costModel, CandidateGenerator generator, RetainedIndex retained) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.generator = generator;
        this.retained = retained;
    }

    void charge(Need need, Request request, double bytes) {
        RentLedger charged = getLedger(need.family());
        charged.charge(need, request, bytes);
        if (charged.getAccounts().size() > 2 * MAX_ACCOUNT_COUNT) {
            charged.keepHeaviest(MAX_ACCOUNT_COUNT);
            markets.remove(need.family());
        }
        if (++chargeCount % DECAY_CHARGE_COUNT == 0) {
            ledgers.values().forEach(RentLedger::decay);
            markets.clear();
        }
    }

    /** Returns a family's candidates. They are generated again when its demand has grown. */
    Market getMarket(Family family, BooleanSupplier isExpired) {
        RentLedger ledger = getLedger(family);
        Market market = markets.get(family);
        if (market == null
                || market.ledger != ledger
                || ledger.getDemandBytes() > MARKET_REFRESH_GROWTH * market.demandBytes) {
            market = new Market(family, isExpired);
            markets.put(family, market);
        }
        return market;
    }

    private RentLedger getLedger(Family family) {
        int spanStart = costModel.getProfile(family.source()).getSpanStart();
        RentLedger ledger = ledgers.remove(family);
        if (ledger == null || ledger.getSpanStart() != spanStart) {
            ledger = new RentLedger(spanStart);
        }
        ledgers.put(family, ledger);
        if (ledgers.size() > MAX_FAMILY_COUNT) {
            Family oldest = ledgers.keySet().iterator().next();
            ledgers.remove(oldest);
            markets.remove(oldest);
        }
        return ledger;
    }

    /** Those of a ledger's first testedCount accounts that a definition serves. */
    private static final class ServedAccounts {
        private final List<Account> accounts = new ArrayList<>();
        private int testedCount;
    }

    /** The wide aggregates that one family could fetch. */
    final class Market {
        private final Family family;
        private final RentLedger ledger;
        private final double demandBytes;
        private final Set<Candidate> candidates;
        private final Set<Measure> commonMeasures = new HashSet<>();
        private final IdentityHashMap<AggregateDefinition, ServedAccounts> servedAccounts = new IdentityHashMap<>();
        private final Map<Need, List<AggregateDefinition>> offers = new HashMap<>();

        private final Map<Account, SizeEstimate> narrowestEstimates = new HashMap<>();

        private Market(Family family, BooleanSupplier isExpired) {
            this.family = family;
            ledger = getLedger(family);
            Map<Need, Double> weights = new LinkedHashMap<>();
            Map<Measure, Double> measureBytes = new HashMap<>();
            demandBytes = ledger.getDemandBytes();
            for (Account account : ledger.getAccounts()) {
                weights.put(account.need, account.demandBytes);
                account.need
                        .measures()
                        .forEach(measure -> measureBytes.merge(measure, account.demandBytes, Double::sum));
            }
            for (var entry : measureBytes.entrySet()) {
                boolean isPlain = entry.getKey().streamExpressions().allMatch(Expression.Column.class::isInstance);
                if (isPlain && entry.getValue() >= MIN_MEASURE_SHARE * demandBytes) {
                    commonMeasures.add(entry.getKey());
                }
            }
            candidates = generator.generate(family, weights, isExpired);
        }

        /**
         * Returns the wide cover to fetch for a request, if one is worth its cost.
         *
         * @param holdings the retained aggregates that can compute the request, which may be extended
         * @param budgetBytes if the best purchase costs more, the budget is saved for it and not spent on a worse one
         */
        Optional<Group> findPurchase(
                Need need, Request request, List<Holding> holdings, WaitLimit waitLimit, double budgetBytes) {
            List<AggregateDefinition> definitions = new ArrayList<>();
            holdings.stream()
                    .map(holding -> holding.definition)
                    .filter(definition -> definition.predicate().equals(family.predicate()) && isDated(definition))
                    .filter(definition -> need.measures().isEmpty() || hasMeasures(definition, commonMeasures))
                    .forEach(definitions::add);
            definitions.addAll(offers.computeIfAbsent(need, this::createOffers));

            TableProfile profile = costModel.getProfile(family.source());
            TableProfile.SiteVolume demandVolume = profile.getVolume(ledger.getSites());
            Map<Account, Double> values = new HashMap<>();
            Group best = null;
            double bestSurplus = 0;
            for (AggregateDefinition definition : definitions) {
                Slice cover = PushDown.withDefinition(request.fragment, definition);
                Holding holding = retained.find(cover).orElse(null);
                // Dates that were bought for some sites need no second justification for the others.
                BitSet newDays = holding == null
                        ? request.days
                        : profile.toDayIndexes(cover.dates().subtract(holding.getDates()));
                double valueBytes = 0;
                for (Account account : getServedAccounts(definition)) {
                    valueBytes +=
                            values.computeIfAbsent(account, _ -> getValueBytes(account, request.days, demandVolume));
                }
                double price = newDays.isEmpty()
                        ? 0
                        : costModel.getEstimate(definition).getBytes(demandVolume, newDays.cardinality());
                double surplus = valueBytes - price;
                if (surplus > bestSurplus) {
                    double bytes = holding == null
                            ? costModel.getBytes(cover)
                            : holding.getMissingBytes(cover.sites(), cover.dates());
                    if (waitLimit.allows(request, bytes)
                            && Rollup.fromCells(definition, request.fragment.definition(), catalog)
                                    .isPresent()) {
                        best = new Group(cover, List.of(request), bytes);
                        bestSurplus = surplus;
                    }
                }
            }
            if (best == null || best.bytes() > budgetBytes) {
                return Optional.empty();
            }
            getServedAccounts(best.cover().definition()).forEach(account -> account.settle(request.days));
            return Optional.of(best);
        }

        /** A need is worth its future rent, but not much more than the narrowest aggregate that would end that rent. */
        private double getValueBytes(Account account, BitSet days, TableProfile.SiteVolume volume) {
            double futureRentBytes = account.getRentBytes(days) * RENT_MULTIPLIER;
            if (futureRentBytes == 0) {
                return 0;
            }
            SizeEstimate narrowest = narrowestEstimates.computeIfAbsent(
                    account,
                    _ -> costModel.getEstimate(generator
                            .getSeeds(family, account.need.attributes())
                            .getFirst()
                            .getDatedDefinition(account.need.measures())));
            return Math.min(futureRentBytes, NARROW_PRICE_FACTOR * narrowest.getBytes(volume, days.cardinality()));
        }

        private boolean isDated(AggregateDefinition definition) {
            return costModel.hasDateKey(definition)
                    || costModel.getProfile(family.source()).getDateColumn() == null;
        }

        private List<AggregateDefinition> createOffers(Need need) {
            Set<Measure> measures = new HashSet<>(commonMeasures);
            measures.addAll(need.measures());
            // A further measure costs little beside the first, and a cover that lacks one is fetched twice.
            List<Set<Measure>> measureSets =
                    need.measures().isEmpty() ? List.of(Set.of(), measures) : List.of(measures);
            return Stream.concat(candidates.stream(), generator.getSeeds(family, need.attributes()).stream())
                    .distinct()
                    .filter(candidate -> candidate.covers(need.attributes()))
                    .flatMap(candidate -> measureSets.stream().map(candidate::getDatedDefinition))
                    .toList();
        }

        private List<Account> getServedAccounts(AggregateDefinition definition) {
            ServedAccounts served = servedAccounts.computeIfAbsent(definition, _ -> new ServedAccounts());
            if (served.testedCount < ledger.getAccounts().size()) {
                ledger.getAccounts().stream()
                        .skip(served.testedCount)
                        .filter(account -> serves(definition, account.need))
                        .forEach(served.accounts::add);
                served.testedCount = ledger.getAccounts().size();
            }
            return served.accounts;
        }

        private boolean serves(AggregateDefinition definition, Need need) {
            return need.attributes().stream()
                            .allMatch(attribute -> Rollup.isComputable(attribute, definition.keys(), catalog))
                    && hasMeasures(definition, need.measures());
        }

        private boolean hasMeasures(AggregateDefinition definition, Set<Measure> measures) {
            return measures.stream()
                    .allMatch(measure -> definition.measures().contains(measure)
                            || measure.streamExpressions()
                                    .allMatch(input -> Rollup.isComputable(input, definition.keys(), catalog)));
        }
    }
}
