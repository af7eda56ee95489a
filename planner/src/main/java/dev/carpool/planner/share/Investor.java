package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.share.Need.Family;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Keeps each family's ledger of rent, and its {@link Market}. */
final class Investor {
    private static final double MARKET_REFRESH_GROWTH = 1.05;
    private static final int DECAY_CHARGE_COUNT = 50_000;
    private static final int MAX_ACCOUNT_COUNT = 300;
    private static final int MAX_FAMILY_COUNT = 1_000;

    private final Market.Context context;
    private final Map<Family, RentLedger> ledgers = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Family, CachedMarket> markets = new HashMap<>();
    private int chargeCount;

    private record CachedMarket(Market market, double demandBytes) {}

    Investor(Market.Context context) {
        this.context = context;
    }

    /** Records the cost of serving some sites and dates of a need without a wide aggregate. */
    void charge(Need need, IntRanges sites, IntRanges dates, double cost) {
        RentLedger charged = getLedger(need.family());
        charged.charge(need, sites, getProfile(need.family()).toDayIndexes(dates), cost);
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
        CachedMarket cached = markets.get(family);
        if (cached == null || ledger.getDemandBytes() > MARKET_REFRESH_GROWTH * cached.demandBytes) {
            cached = new CachedMarket(new Market(context, family, ledger, isExpired), ledger.getDemandBytes());
            markets.put(family, cached);
        }
        return cached.market;
    }

    private TableProfile getProfile(Family family) {
        return context.costModel().getProfile(family.source());
    }

    private RentLedger getLedger(Family family) {
        int spanStart = getProfile(family).getSpanStart();
        RentLedger ledger = ledgers.get(family);
        if (ledger == null || ledger.getSpanStart() != spanStart) {
            ledger = new RentLedger(spanStart, context.catalog());
            ledgers.put(family, ledger);
            markets.remove(family);
        }
        if (ledgers.size() > MAX_FAMILY_COUNT) {
            Family oldest = ledgers.keySet().iterator().next();
            ledgers.remove(oldest);
            markets.remove(oldest);
        }
        return ledger;
    }
}
