package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.share.Need.Family;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the wide aggregates to fetch before a known trace starts, as a yardstick for the online planner. Each is
 * fetched from some date on. A local search adds, drops, replaces and resizes them while their bytes plus the remaining
 * rent fall.
 */
public final class HindsightSearch {
    private static final int MAX_START_COUNT = 60;

    private final Market.Context context;
    private final PushDown pushDown;
    private final NeedAnalyzer analyzer;
    private final Map<Family, FamilySearch> families = new LinkedHashMap<>();

    public HindsightSearch(Catalog catalog, ClusterView view) {
        CostModel costModel = new CostModel(catalog);
        costModel.updateStatistics(view.statistics());
        pushDown = new PushDown(catalog, costModel);
        analyzer = new NeedAnalyzer(costModel, pushDown);
        context = new Market.Context(
                catalog,
                costModel,
                new CandidateGenerator(catalog, costModel, pushDown, analyzer),
                new RetainedIndex(catalog, costModel));
    }

    /** Records a plan without wide aggregates. A cover's bytes are divided among its readers by their own bytes. */
    public void addRents(WindowPlan plan) {
        Map<Integer, List<Request>> readersByCover = new LinkedHashMap<>();
        for (WindowPlan.FragmentPlan fragment : plan.fragments()) {
            if (plan.covers().get(fragment.coverIndex()).estimatedBytes() > 0) {
                readersByCover
                        .computeIfAbsent(fragment.coverIndex(), _ -> new ArrayList<>())
                        .add(pushDown.createRequest(fragment.slice()));
            }
        }
        readersByCover.forEach((coverIndex, readers) -> {
            double share = plan.covers().get(coverIndex).estimatedBytes()
                    / readers.stream().mapToDouble(Request::getOwnBytes).sum();
            for (Request reader : readers) {
                analyzer.findNeed(reader)
                        .ifPresent(need -> families.computeIfAbsent(need.family(), FamilySearch::new)
                                .addRent(need, reader, share * reader.ownBytes));
            }
        });
    }

    /** Returns the aggregates to fetch, each with its estimated bytes. */
    public Map<Slice, Double> findCover() {
        Map<Slice, Double> cover = new LinkedHashMap<>();
        families.values().forEach(family -> family.search(cover));
        return cover;
    }

    private final class FamilySearch {
        private final Family family;
        private final TableProfile profile;
        private final RentLedger ledger;

        /** The first dates to choose from, ascending. The last stands for no purchase. */
        private final int[] startDates;

        /** For each account, and each start from which it is served, the rent of the earlier dates. */
        private final List<double[]> rents = new ArrayList<>();

        FamilySearch(Family family) {
            this.family = family;
            profile = context.costModel().getProfile(family.source());
            ledger = new RentLedger(profile.getSpanStart(), context.catalog());
            int stepDays = Math.ceilDiv(profile.getSpanDays(), MAX_START_COUNT);
            int startCount = Math.ceilDiv(profile.getSpanDays(), stepDays);
            startDates = new int[startCount + 1];
            Arrays.setAll(
                    startDates,
                    index -> profile.getSpanStart() + profile.getSpanDays() - (startCount - index) * stepDays);
            startDates[0] = Integer.MIN_VALUE;
            startDates[startCount] = Integer.MAX_VALUE;
        }

        void addRent(Need need, Request request, double bytes) {
            ledger.charge(need, request.fragment.sites(), request.days, bytes);
            if (rents.size() < ledger.getAccounts().size()) {
                rents.add(new double[startDates.length]);
            }
            double[] accountRents = rents.get(ledger.indexOf(need));
            boolean isSplittable = Match.isSplittable(request.fragment.definition());
            for (int start = 0; start < startDates.length; start++) {
                IntRanges rentedDates = request.fragment.dates().intersect(getDates(0, start));
                if (!rentedDates.isEmpty()) {
                    accountRents[start] +=
                            isSplittable ? bytes * request.getOwnBytes(rentedDates) / request.ownBytes : bytes;
                }
            }
        }

        void search(Map<Slice, Double> output) {
            List<Offer> offers = List.copyOf(new Market(context, family, ledger, () -> false).getOffers());
            Map<Offer, Integer> best = new LinkedHashMap<>();
            double bestBytes = getTotalBytes(best);
            while (true) {
                Map<Offer, Integer> current = best;
                for (Offer offer : offers) {
                    for (Map<Offer, Integer> neighbour : getNeighbours(current, offer)) {
                        double bytes = getTotalBytes(neighbour);
                        if (bytes < bestBytes - 1) {
                            best = neighbour;
                            bestBytes = bytes;
                        }
                    }
                }
                if (best.equals(current)) {
                    current.keySet().stream()
                            .map(offer -> getPurchase(offer, current))
                            .filter(slice -> !slice.dates().isEmpty())
                            .forEach(slice ->
                                    output.put(slice, context.costModel().getBytes(slice)));
                    return;
                }
            }
        }

        private List<Map<Offer, Integer>> getNeighbours(Map<Offer, Integer> starts, Offer offer) {
            List<Map<Offer, Integer>> neighbours = new ArrayList<>();
            for (int start = 0; start < startDates.length; start++) {
                neighbours.add(new LinkedHashMap<>(starts));
                neighbours.getLast().put(offer, start);
            }
            neighbours.getLast().remove(offer);
            starts.forEach((replaced, start) -> {
                neighbours.add(new LinkedHashMap<>(starts));
                neighbours.getLast().remove(replaced);
                neighbours.getLast().put(offer, start);
            });
            return neighbours;
        }

        private double getTotalBytes(Map<Offer, Integer> starts) {
            int[] servedFrom = new int[rents.size()];
            Arrays.fill(servedFrom, startDates.length - 1);
            double bytes = 0;
            for (var entry : starts.entrySet()) {
                Slice purchase = getPurchase(entry.getKey(), starts);
                bytes += purchase.dates().isEmpty() ? 0 : context.costModel().getBytes(purchase);
                BitSet served = entry.getKey().getServedAccounts();
                for (int index = served.nextSetBit(0); index >= 0; index = served.nextSetBit(index + 1)) {
                    servedFrom[index] = Math.min(servedFrom[index], entry.getValue());
                }
            }
            for (int index = 0; index < servedFrom.length; index++) {
                bytes += rents.get(index)[servedFrom[index]];
            }
            return bytes;
        }

        /** An offer ends where a strictly wider one starts, if its fragments can be split. */
        private Slice getPurchase(Offer offer, Map<Offer, Integer> starts) {
            int end = startDates.length - 1;
            for (var other : starts.entrySet()) {
                if (other.getValue() < end && Match.isSplittable(offer.definition) && isWider(other.getKey(), offer)) {
                    end = other.getValue();
                }
            }
            return new Slice(offer.definition, ledger.getSites(), getDates(starts.getOrDefault(offer, end), end));
        }

        private IntRanges getDates(int start, int end) {
            return IntRanges.range(startDates[start], startDates[end]);
        }
    }

    private static boolean isWider(Offer wide, Offer narrow) {
        BitSet rest = (BitSet) narrow.getServedAccounts().clone();
        rest.andNot(wide.getServedAccounts());
        return rest.isEmpty() && !wide.getServedAccounts().equals(narrow.getServedAccounts());
    }
}
