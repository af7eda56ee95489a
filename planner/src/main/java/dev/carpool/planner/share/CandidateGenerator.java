package dev.carpool.planner.share;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.cost.TableProfile.SiteVolume;
import dev.carpool.planner.share.Need.Family;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates a bounded set of key sets that cover several needs of one family. It never enumerates the lattice. */
final class CandidateGenerator {
    private static final int SEED_COUNT = 48;
    private static final int CHAIN_COUNT = 8;
    private static final int MAX_CHAIN_LENGTH = 8;
    private static final int COST_DAY_COUNT = 28;
    private static final int MAX_CACHED_CANDIDATES = 20_000;
    private static final int MAX_CACHED_TESTS = 2_000_000;

    private final Catalog catalog;
    private final CostModel costModel;
    private final PushDown pushDown;
    private final NeedAnalyzer analyzer;
    private final Map<CandidateKey, Candidate> candidates = new HashMap<>();
    private int cachedTestCount;

    CandidateGenerator(Catalog catalog, CostModel costModel, PushDown pushDown, NeedAnalyzer analyzer) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.pushDown = pushDown;
        this.analyzer = analyzer;
    }

    /**
     * Starts from the heaviest needs, as they are and with their reference joins moved to the hubs. It then grows the
     * heaviest of them, one need at a time, towards the most weight covered for each additional byte.
     */
    Set<Candidate> generate(Family family, Map<Need, Double> weights, BooleanSupplier isExpired) {
        if (candidates.size() > MAX_CACHED_CANDIDATES || cachedTestCount > MAX_CACHED_TESTS) {
            candidates.clear();
            cachedTestCount = 0;
        }
        Map<Set<Expression>, Double> attributeWeights = new LinkedHashMap<>();
        weights.forEach((need, weight) -> attributeWeights.merge(need.attributes(), weight, Double::sum));
        Set<Candidate> seeds = new LinkedHashSet<>();
        attributeWeights.entrySet().stream()
                .sorted(Map.Entry.<Set<Expression>, Double>comparingByValue().reversed())
                .limit(SEED_COUNT)
                .forEach(entry -> seeds.addAll(getSeeds(family, entry.getKey())));

        Map<Candidate, Double> coveredWeights = new HashMap<>();
        ToDoubleFunction<Candidate> getCoveredWeight = candidate -> coveredWeights.computeIfAbsent(
                candidate,
                _ -> attributeWeights.entrySet().stream()
                        .mapToDouble(entry -> candidate.covers(entry.getKey()) ? entry.getValue() : 0)
                        .sum());
        Set<Candidate> result = new LinkedHashSet<>(seeds);
        for (Candidate start : seeds.stream().limit(CHAIN_COUNT).toList()) {
            Candidate current = start;
            for (int step = 0; step < MAX_CHAIN_LENGTH && !isExpired.getAsBoolean(); step++) {
                Candidate next = findBestExtension(current, seeds, getCoveredWeight);
                if (next == null || (!result.add(next) && !seeds.contains(next))) {
                    break;
                }
                current = next;
            }
        }
        return result;
    }

    /** Returns the narrowest candidates for a set of attributes. */
    List<Candidate> getSeeds(Family family, Set<Expression> attributes) {
        return List.of(
                getCandidate(family, attributes.stream()),
                getCandidate(family, attributes.stream().flatMap(pushDown::streamJoinInputs)));
    }

    private @Nullable Candidate findBestExtension(
            Candidate current, Set<Candidate> seeds, ToDoubleFunction<Candidate> getCoveredWeight) {
        Candidate best = null;
        double bestRatio = 0;
        for (Candidate seed : seeds) {
            if (!current.covers(seed.keys)) {
                Candidate union = current.unions.computeIfAbsent(
                        seed,
                        _ -> getCandidate(current.family, Stream.concat(current.keys.stream(), seed.keys.stream())));
                double gain = getCoveredWeight.applyAsDouble(union) - getCoveredWeight.applyAsDouble(current);
                double ratio = gain / Math.max(union.relativeBytes - current.relativeBytes, current.relativeBytes / 50);
                if (ratio > bestRatio) {
                    best = union;
                    bestRatio = ratio;
                }
            }
        }
        return best;
    }

    private Candidate getCandidate(Family family, Stream<Expression> attributes) {
        Set<Expression> keys = new LinkedHashSet<>(pushDown.reduceKeys(attributes.toList()));
        return candidates.computeIfAbsent(new CandidateKey(family, keys), _ -> new Candidate(family, keys));
    }

    private record CandidateKey(Family family, Set<Expression> keys) {}

    /** The keys of a widened cover. Instances are interned, and compare by identity. */
    final class Candidate {
        final Family family;
        final Set<Expression> keys;

        private final double relativeBytes;
        // Needs are interned, and hashing their expressions would cost more than the test.
        private final IdentityHashMap<Set<Expression>, Boolean> coverage = new IdentityHashMap<>();
        private final IdentityHashMap<Set<Expression>, Boolean> coverageWithoutDate = new IdentityHashMap<>();
        private final Map<Set<Measure>, AggregateDefinition> undatedDefinitions = new HashMap<>();
        private final Map<Candidate, Candidate> unions = new HashMap<>();
        private final Map<Set<Measure>, AggregateDefinition> datedDefinitions = new HashMap<>();

        private Candidate(Family family, Set<Expression> keys) {
            this.family = family;
            this.keys = keys;
            TableProfile profile = costModel.getProfile(family.source());
            double rowCount =
                    profile.findStatistics().map(TableStatistics::rowCount).orElse(1L);
            relativeBytes = costModel
                    .getEstimate(getDatedDefinition(Set.of()))
                    .getBytes(SiteVolume.of(rowCount), Math.min(COST_DAY_COUNT, profile.getSpanDays()));
        }

        /** Returns whether a cover with these keys and the date column can compute the attributes. */
        boolean covers(Set<Expression> attributes) {
            return coverage.computeIfAbsent(
                    attributes,
                    _ -> areComputable(attributes, getDatedDefinition(Set.of()).keys()));
        }

        boolean coversWithoutDate(Set<Expression> attributes) {
            return coverageWithoutDate.computeIfAbsent(attributes, _ -> areComputable(attributes, List.copyOf(keys)));
        }

        private boolean areComputable(Set<Expression> attributes, List<Expression> available) {
            cachedTestCount++;
            return attributes.stream().allMatch(attribute -> Rollup.isComputable(attribute, available, catalog));
        }

        SizeEstimate getEstimate(Set<Measure> measures, boolean isDated) {
            return costModel.getEstimate(
                    isDated
                            ? getDatedDefinition(measures)
                            : undatedDefinitions.computeIfAbsent(
                                    measures, _ -> analyzer.createDefinition(family, keys, measures, false)));
        }

        AggregateDefinition getDatedDefinition(Set<Measure> measures) {
            return datedDefinitions.computeIfAbsent(
                    measures, _ -> analyzer.createDefinition(family, keys, measures, true));
        }
    }
}
