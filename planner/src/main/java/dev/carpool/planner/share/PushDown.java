package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.DefinitionCache;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the shared aggregate of a single fragment, and places its reference joins at the sites or at the hubs. */
final class PushDown {
    private final Catalog catalog;
    private final CostModel costModel;
    private final DefinitionCache<AggregateDefinition> siteSharedAggregates =
            new DefinitionCache<>(this::createSiteSharedAggregate);
    private final DefinitionCache<Alternatives> alternatives = new DefinitionCache<>(this::createAlternatives);
    private final Map<ReferenceColumn, Replica> replicas = new HashMap<>();

    PushDown(Catalog catalog, CostModel costModel) {
        this.catalog = catalog;
        this.costModel = costModel;
    }

    Request createRequest(Slice fragment) {
        Alternatives choice = alternatives.get(fragment.definition());
        Request atSites = createRequest(fragment, choice.joinedAtSites());
        double missingBytes = getMissingReferenceBytes(choice.lookups(), fragment.sites());
        if (missingBytes == 0 || choice.joinedAtHubs() == null) {
            return atSites;
        }
        // A reference column is sent once and then stays, so shipping keys instead counts towards its cost.
        Request atHubs = createRequest(fragment, choice.joinedAtHubs());
        double excessBytes = atHubs.ownBytes - atSites.ownBytes;
        double missBytes = choice.lookups().stream()
                .mapToDouble(lookup -> getReplica(lookup).missBytes)
                .sum();
        boolean isJoinedAtSites = excessBytes > 0 && excessBytes + missBytes >= missingBytes / 2;
        for (Lookup lookup : choice.lookups()) {
            Replica replica = getReplica(lookup);
            if (isJoinedAtSites) {
                replica.sites = replica.sites.union(fragment.sites());
            } else {
                replica.missBytes += Math.max(0, excessBytes) / choice.lookups().size();
            }
        }
        return isJoinedAtSites ? atSites : atHubs;
    }

    /** Joins at the sites, and does not record that they receive the reference columns. */
    Request createRequestWithoutPlacement(Slice fragment) {
        return createRequest(fragment, siteSharedAggregates.get(fragment.definition()));
    }

    Request createRequest(Slice fragment, AggregateDefinition ownSharedAggregate) {
        return new Request(
                fragment,
                withDefinition(fragment, ownSharedAggregate),
                costModel.getProfile(ownSharedAggregate.source()),
                costModel.getEstimate(ownSharedAggregate),
                new ArrayList<>());
    }

    /** Drops every key that hubs can compute from the site id and the other keys. */
    List<Expression> reduceKeys(Collection<Expression> keys) {
        List<Expression> reduced = new ArrayList<>(new LinkedHashSet<>(keys));
        for (int index = reduced.size() - 1; index >= 0; index--) {
            Expression key = reduced.remove(index);
            if (!Rollup.isComputable(key, reduced, catalog)) {
                reduced.add(index, key);
            }
        }
        return reduced;
    }

    /** Returns whether a hub can evaluate the expression from the site id alone. */
    boolean isSiteConstant(Expression expression) {
        return Rollup.isComputable(expression, List.of(), catalog);
    }

    /** Returns the inputs that a hub needs to evaluate the expression with its reference joins. */
    Stream<Expression> streamJoinInputs(Expression expression) {
        boolean hasReferenceJoin = Expressions.streamLookups(expression).anyMatch(this::isReferenceJoin);
        if (!hasReferenceJoin || (expression instanceof Lookup lookup && !isReferenceJoin(lookup))) {
            return Stream.of(expression);
        }
        return expression.getChildren().stream().flatMap(this::streamJoinInputs);
    }

    boolean hasSiteJoin(Expression expression) {
        return !Expressions.streamLookups(expression).allMatch(this::isReferenceJoin);
    }

    private boolean isReferenceJoin(Lookup lookup) {
        return catalog.getTable(lookup.table()).isReference();
    }

    private AggregateDefinition createSiteSharedAggregate(AggregateDefinition fragment) {
        return toValidSharedAggregate(fragment, dropSiteConstants(fragment.predicate()), fragment.keys())
                .orElse(fragment);
    }

    private Alternatives createAlternatives(AggregateDefinition fragment) {
        AggregateDefinition atSites = siteSharedAggregates.get(fragment);
        List<Lookup> lookups = atSites.streamExpressions()
                .flatMap(Expressions::streamLookups)
                .filter(this::isReferenceJoin)
                .distinct()
                .toList();
        if (lookups.isEmpty()) {
            return new Alternatives(atSites, null, lookups);
        }
        Map<Boolean, List<Expression>> conjunctsByJoin = dropSiteConstants(fragment.predicate()).stream()
                .collect(Collectors.groupingBy(
                        conjunct -> Expressions.streamLookups(conjunct).anyMatch(this::isReferenceJoin)));
        List<Expression> keys = Stream.concat(
                        atSites.keys().stream(), conjunctsByJoin.getOrDefault(true, List.of()).stream())
                .flatMap(this::streamJoinInputs)
                .toList();
        return new Alternatives(
                atSites,
                toValidSharedAggregate(fragment, conjunctsByJoin.getOrDefault(false, List.of()), keys)
                        .orElse(null),
                lookups);
    }

    /** Also drops the measures that hubs can compute from the keys and the row count. */
    private Optional<AggregateDefinition> toValidSharedAggregate(
            AggregateDefinition fragment, List<Expression> predicate, List<Expression> keys) {
        List<Measure> measures = fragment.measures().stream()
                .map(measure -> new Measure(measure.kind(), measure.arguments(), dropSiteConstants(measure.filter())))
                .toList();
        List<Expression> reducedKeys = reduceKeys(keys);
        AggregateDefinition sharedAggregate = new AggregateDefinition(
                fragment.source(), predicate, reducedKeys, reduceMeasures(measures, reducedKeys));
        return Rollup.fromAggregateRows(sharedAggregate, fragment, catalog).map(_ -> sharedAggregate);
    }

    List<Measure> reduceMeasures(Collection<Measure> measures, List<Expression> keys) {
        return measures.stream()
                .filter(measure ->
                        !measure.streamExpressions().allMatch(input -> Rollup.isComputable(input, keys, catalog)))
                .toList();
    }

    private List<Expression> dropSiteConstants(List<Expression> conjuncts) {
        return conjuncts.stream().filter(conjunct -> !isSiteConstant(conjunct)).toList();
    }

    private double getMissingReferenceBytes(List<Lookup> lookups, IntRanges sites) {
        double bytes = 0;
        for (Lookup lookup : lookups) {
            IntRanges replicaSites = getReplica(lookup).sites;
            if (!replicaSites.containsAll(sites)) {
                bytes += costModel.getReferenceColumnBytes(lookup)
                        * sites.subtract(replicaSites).getSize();
            }
        }
        return bytes;
    }

    private Replica getReplica(Lookup lookup) {
        return replicas.computeIfAbsent(new ReferenceColumn(lookup.table(), lookup.column()), _ -> new Replica());
    }

    static Slice withDefinition(Slice slice, AggregateDefinition definition) {
        return new Slice(definition, slice.sites(), slice.dates());
    }

    private record Alternatives(
            AggregateDefinition joinedAtSites, @Nullable AggregateDefinition joinedAtHubs, List<Lookup> lookups) {}

    private record ReferenceColumn(String table, String column) {}

    /** The sites that have been sent a reference column. */
    private static final class Replica {
        private IntRanges sites = IntRanges.EMPTY;
        private double missBytes;
    }
}
