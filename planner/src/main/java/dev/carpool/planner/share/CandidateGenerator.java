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
import dev.carpool.planner.share.AccessPattern.CandidateGroup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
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

/** Generates a bounded set of key sets that cover several access patterns of one candidate group. It never enumerates the lattice. */
final class CandidateGenerator {
    private static final int SEED_COUNT = 48;
    private static final int CHAIN_COUNT = 8;
    private static final int MAX_CHAIN_LENGTH = 8;
    private static final int COST_DAY_COUNT = 28;
    private static final int MAX_CACHED_CANDIDATES = 20_000;
    private static final int MAX_ATTRIBUTE_SET_COUNT = 20_000;

    private final Catalog catalog;
    private final CostModel costModel;
    private final PushDown pushDown;
    private final AccessPatternAnalyzer analyzer;
    private final Map<CandidateKey, Candidate> candidates = new HashMap<>();
    private final Map<Expression, Integer> attributeIndexes = new HashMap<>();
    private final List<Expression> indexedAttributes = new ArrayList<>();

    /** Access patterns are interned, and hashing their expressions would cost more than a test of coverage. */
    private final IdentityHashMap<Set<Expression>, int[]> indexesByAttributeSet = new IdentityHashMap<>();

    CandidateGenerator(Catalog catalog, CostModel costModel, PushDown pushDown, AccessPatternAnalyzer analyzer) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.pushDown = pushDown;
        this.analyzer = analyzer;
    }

    /**
     * Starts from the most expensive patterns, as they are and with their reference joins moved to the hubs. It then grows the
     * most expensive of them, one pattern at a time, towards the most weight covered for each additional byte.
     */
    Set<Candidate> generate(
            CandidateGroup candidateGroup, Map<AccessPattern, Double> weights, BooleanSupplier isExpired) {
        if (candidates.size() > MAX_CACHED_CANDIDATES || indexesByAttributeSet.size() > MAX_ATTRIBUTE_SET_COUNT) {
            candidates.clear();
            attributeIndexes.clear();
            indexedAttributes.clear();
            indexesByAttributeSet.clear();
        }
        Map<Set<Expression>, Double> attributeWeights = new LinkedHashMap<>();
        weights.forEach((pattern, weight) -> attributeWeights.merge(pattern.attributes(), weight, Double::sum));
        Set<Candidate> seeds = new LinkedHashSet<>();
        attributeWeights.entrySet().stream()
                .sorted(Map.Entry.<Set<Expression>, Double>comparingByValue().reversed())
                .limit(SEED_COUNT)
                .forEach(entry -> seeds.addAll(getSeeds(candidateGroup, entry.getKey())));

        Map<Candidate, Double> coveredWeights = new HashMap<>();
        List<int[]> attributeSets =
                attributeWeights.keySet().stream().map(this::getIndexes).toList();
        double[] setWeights = attributeWeights.values().stream()
                .mapToDouble(Double::doubleValue)
                .toArray();
        ToDoubleFunction<Candidate> getCoveredWeight = candidate -> coveredWeights.computeIfAbsent(
                candidate, _ -> candidate.coverage.sumWeights(attributeSets, setWeights));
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
    List<Candidate> getSeeds(CandidateGroup candidateGroup, Set<Expression> attributes) {
        return List.of(
                getCandidate(candidateGroup, attributes.stream()),
                getCandidate(candidateGroup, attributes.stream().flatMap(pushDown::streamJoinInputs)));
    }

    private @Nullable Candidate findBestExtension(
            Candidate current, Set<Candidate> seeds, ToDoubleFunction<Candidate> getCoveredWeight) {
        Candidate best = null;
        double bestRatio = 0;
        for (Candidate seed : seeds) {
            if (!current.covers(seed.keys)) {
                Candidate union = current.unions.computeIfAbsent(
                        seed,
                        _ -> getCandidate(
                                current.candidateGroup, Stream.concat(current.keys.stream(), seed.keys.stream())));
                double gain = getCoveredWeight.applyAsDouble(union) - getCoveredWeight.applyAsDouble(current);
                double minAddedBytes = current.getRelativeBytes() / 50;
                // A union that cannot be the best at any size needs no estimate.
                double ratio = gain / minAddedBytes <= bestRatio
                        ? 0
                        : gain / Math.max(union.getRelativeBytes() - current.getRelativeBytes(), minAddedBytes);
                if (ratio > bestRatio) {
                    best = union;
                    bestRatio = ratio;
                }
            }
        }
        return best;
    }

    private Candidate getCandidate(CandidateGroup candidateGroup, Stream<Expression> attributes) {
        Set<Expression> keys = new LinkedHashSet<>(pushDown.reduceKeys(attributes.toList()));
        return candidates.computeIfAbsent(
                new CandidateKey(candidateGroup, keys), _ -> new Candidate(candidateGroup, keys));
    }

    private int[] getIndexes(Set<Expression> attributes) {
        return indexesByAttributeSet.computeIfAbsent(
                attributes,
                _ -> attributes.stream()
                        .mapToInt(attribute -> attributeIndexes.computeIfAbsent(attribute, _ -> {
                            indexedAttributes.add(attribute);
                            return indexedAttributes.size() - 1;
                        }))
                        .toArray());
    }

    private record CandidateKey(CandidateGroup candidateGroup, Set<Expression> keys) {}

    /** The attributes that some keys can compute. It tests each attribute once, on demand. */
    private final class Coverage {
        private final Collection<Expression> keys;
        private final BitSet tested = new BitSet();
        private final BitSet computable = new BitSet();

        Coverage(Collection<Expression> keys) {
            this.keys = keys;
        }

        boolean containsAll(int[] indexes) {
            for (int index : indexes) {
                if (!tested.get(index)) {
                    tested.set(index);
                    computable.set(index, Rollup.isComputable(indexedAttributes.get(index), keys, catalog));
                }
                if (!computable.get(index)) {
                    return false;
                }
            }
            return true;
        }

        double sumWeights(List<int[]> attributeSets, double[] weights) {
            double sum = 0;
            for (int index = 0; index < weights.length; index++) {
                sum += containsAll(attributeSets.get(index)) ? weights[index] : 0;
            }
            return sum;
        }
    }

    /** The keys of a widened shared aggregate. Instances are interned, and compare by identity. */
    final class Candidate {
        final CandidateGroup candidateGroup;
        final Set<Expression> keys;

        private final Coverage coverage;
        private final Coverage coverageWithoutDate;
        private final Map<Set<Measure>, AggregateDefinition> undatedDefinitions = new HashMap<>();
        private final Map<Candidate, Candidate> unions = new HashMap<>();
        private final Map<Set<Measure>, AggregateDefinition> datedDefinitions = new HashMap<>();
        private double relativeBytes = Double.NaN;

        private Candidate(CandidateGroup candidateGroup, Set<Expression> keys) {
            this.candidateGroup = candidateGroup;
            this.keys = keys;
            coverage = new Coverage(getDatedDefinition(Set.of()).keys());
            coverageWithoutDate = new Coverage(keys);
        }

        private double getRelativeBytes() {
            if (Double.isNaN(relativeBytes)) {
                TableProfile profile = costModel.getProfile(candidateGroup.source());
                double rowCount =
                        profile.findStatistics().map(TableStatistics::rowCount).orElse(1L);
                relativeBytes = costModel
                        .getEstimate(getDatedDefinition(Set.of()))
                        .getBytes(SiteVolume.of(rowCount), Math.min(COST_DAY_COUNT, profile.getSpanDays()));
            }
            return relativeBytes;
        }

        /** Returns whether a shared aggregate with these keys and the date column can compute the attributes. */
        boolean covers(Set<Expression> attributes) {
            return coverage.containsAll(getIndexes(attributes));
        }

        boolean coversWithoutDate(Set<Expression> attributes) {
            return coverageWithoutDate.containsAll(getIndexes(attributes));
        }

        SizeEstimate getEstimate(Set<Measure> measures, boolean isDated) {
            return costModel.getEstimate(
                    isDated
                            ? getDatedDefinition(measures)
                            : undatedDefinitions.computeIfAbsent(
                                    measures, _ -> analyzer.createDefinition(candidateGroup, keys, measures, false)));
        }

        AggregateDefinition getDatedDefinition(Set<Measure> measures) {
            return datedDefinitions.computeIfAbsent(
                    measures, _ -> analyzer.createDefinition(candidateGroup, keys, measures, true));
        }
    }
}
