package dev.carpool.site.segment;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses a table's base aggregates from its schema and statistics, before any query. It assumes that scans group
 * or filter by the date and up to two dimensions, and greedily adds the aggregate that saves those scans the most rows.
 */
final class BaseAggregateSelector {
    /** The most aggregate rows that one base aggregate has for each row of its table. */
    private static final double MAX_SIZE_RATIO = 0.45;

    private static final double MAX_TOTAL_SIZE_RATIO = 0.7;
    private static final int MAX_COUNT = 8;
    private static final int MAX_DIMENSIONS = 10;
    private static final int MAX_MEASURES = 36;
    private static final int MAX_SMALL_DISTINCT_COUNT = 32;
    private static final double MAX_INTEGER_MEASURE_BITS = 10;
    private static final double MIN_SAVED_RATIO = 0.005;

    private final Catalog catalog;
    private final TableSchema table;
    private final Column dateColumn;
    private final List<Measure> measures = new ArrayList<>();
    private final List<Dimension> dimensions = new ArrayList<>();

    /** The roles of columns, each with the assumed share of scans that use it. */
    private enum Role {
        /** A column that is named like the primary key of a reference table. */
        REFERENCE(1),
        /** A column or coarsening with few values. */
        SMALL(0.5),
        HOUR(0.5),
        OTHER(0.25);

        private final double weight;

        Role(double weight) {
            this.weight = weight;
        }
    }

    private record Dimension(Role role, Set<Expression> keys) {}

    BaseAggregateSelector(Catalog catalog, TableSchema table, List<String> columnNames, TableStatistics statistics) {
        this.catalog = catalog;
        this.table = table;
        ColumnSchema date = table.findDateColumn().orElseThrow();
        dateColumn = new Column(date.name(), date.type());
        Set<Expression> signs = new LinkedHashSet<>();
        for (ColumnSchema schema : table.columns()) {
            if (statistics.columns().containsKey(schema.name())
                    && !schema.equals(date)
                    && columnNames.contains(schema.name())) {
                addColumn(schema, Objects.requireNonNull(statistics.columns().get(schema.name())), signs);
            }
        }
        if (!signs.isEmpty()) {
            // The signs of a row's amounts mostly agree, so together they cost little more than one.
            dimensions.add(new Dimension(Role.SMALL, signs));
        }
        dimensions.sort(Comparator.comparing(Dimension::role));
        dimensions
                .subList(Math.min(MAX_DIMENSIONS, dimensions.size()), dimensions.size())
                .clear();
    }

    /**
     * Returns the definitions to build, the largest first.
     *
     * @param estimator returns the aggregate rows for each row of the table, for each set of keys
     */
    List<AggregateDefinition> selectDefinitions(Function<List<Set<Expression>>, List<Double>> estimator) {
        Map<Set<Expression>, Double> scanWeights = createScanWeights();
        List<Set<Expression>> candidates = createCandidates(scanWeights.keySet());
        List<Double> sizes = estimator.apply(candidates);
        Map<Set<Expression>, Double> scanCosts = new LinkedHashMap<>();
        scanWeights.keySet().forEach(scan -> scanCosts.put(scan, 1.0));
        List<Integer> selected = new ArrayList<>();
        double remainingSize = MAX_TOTAL_SIZE_RATIO;
        while (selected.size() < MAX_COUNT) {
            int bestIndex = -1;
            double bestGain = MIN_SAVED_RATIO;
            for (int index = 0; index < candidates.size(); index++) {
                double size = sizes.get(index);
                Set<Expression> candidate = candidates.get(index);
                double gain = scanCosts.entrySet().stream()
                                .filter(scan -> scan.getValue() > size && isCovered(scan.getKey(), candidate))
                                .mapToDouble(
                                        scan -> scanWeights.getOrDefault(scan.getKey(), 0.0) * (scan.getValue() - size))
                                .sum()
                        - size;
                if (gain > bestGain && size <= Math.min(MAX_SIZE_RATIO, remainingSize)) {
                    bestIndex = index;
                    bestGain = gain;
                }
            }
            if (bestIndex < 0) {
                break;
            }
            Set<Expression> best = candidates.get(bestIndex);
            double bestSize = sizes.get(bestIndex);
            scanCosts.replaceAll((scan, cost) -> isCovered(scan, best) ? Math.min(cost, bestSize) : cost);
            remainingSize -= bestSize;
            selected.add(bestIndex);
        }
        return selected.stream()
                .sorted(Comparator.<Integer, Double>comparing(sizes::get).reversed())
                .map(index -> new AggregateDefinition(
                        new Source.Table(table.name()), List.of(), List.copyOf(candidates.get(index)), measures))
                .toList();
    }

    private void addColumn(ColumnSchema schema, ColumnStatistics statistics, Set<Expression> signs) {
        Column column = new Column(schema.name(), schema.type());
        SqlType type = schema.type();
        boolean isReferenceKey = isReferenceKey(schema.name());
        if (!isReferenceKey && table.primaryKey().contains(schema.name())) {
            return;
        }
        boolean isDecimal = type.kind() == SqlType.Kind.NUMERIC;
        boolean isSmall = statistics.distinctCount() <= MAX_SMALL_DISTINCT_COUNT;
        if (!isReferenceKey
                && Coarsenings.hasSign(type)
                && type.precision() < 18
                && (isDecimal || statistics.entropyBits() <= MAX_INTEGER_MEASURE_BITS)
                && (isDecimal || !schema.name().endsWith("id"))
                && measures.size() < MAX_MEASURES) {
            Stream.of(Measure.Kind.SUM, Measure.Kind.MIN, Measure.Kind.MAX)
                    .forEach(kind -> measures.add(Measure.of(kind, column)));
            signs.add(Coarsenings.createSign(column));
            if (isDecimal || !isSmall) {
                return;
            }
        }
        if (type.equals(SqlType.TIMESTAMP)) {
            dimensions.add(new Dimension(Role.HOUR, Set.of(Coarsenings.createHour(column))));
        } else if (!isDecimal && !type.hasDistinctEqualValues()) {
            dimensions.add(
                    new Dimension(isSmall ? Role.SMALL : isReferenceKey ? Role.REFERENCE : Role.OTHER, Set.of(column)));
            if (schema.isNullable() && !isSmall) {
                dimensions.add(new Dimension(Role.SMALL, Set.of(Coarsenings.createNullIndicator(column))));
            }
        }
    }

    private boolean isReferenceKey(String columnName) {
        return catalog.tables().stream()
                .filter(other -> other.isReference() && other.primaryKey().size() == 1)
                .map(other -> other.primaryKey().getFirst())
                .anyMatch(key -> columnName.equals(key) || columnName.endsWith("_" + key));
    }

    /** Scans by one dimension count most, and those by a reference key more still, since all its attributes need it. */
    private Map<Set<Expression>, Double> createScanWeights() {
        Map<Set<Expression>, Double> weights = new LinkedHashMap<>();
        weights.put(getKeys(Stream.of()), 4.0);
        for (int index = 0; index < dimensions.size(); index++) {
            Dimension first = dimensions.get(index);
            weights.put(getKeys(Stream.of(first)), first.role() == Role.REFERENCE ? 4 : 2 * first.role().weight);
            for (Dimension second : dimensions.subList(0, index)) {
                weights.put(getKeys(Stream.of(first, second)), first.role().weight * second.role().weight / 2);
            }
        }
        return weights;
    }

    /** Returns the scans' own keys, and each large dimension or all reference keys with the small dimensions. */
    private List<Set<Expression>> createCandidates(Collection<Set<Expression>> scans) {
        Set<Set<Expression>> candidates = new LinkedHashSet<>(scans);
        List<List<Dimension>> bases = new ArrayList<>(List.of(List.of(), getDimensions(Role.REFERENCE::equals)));
        getDimensions(role -> role == Role.REFERENCE || role == Role.OTHER).forEach(large -> bases.add(List.of(large)));
        for (List<Dimension> base : bases) {
            for (Set<Role> roles : List.of(Set.of(Role.SMALL), Set.of(Role.SMALL, Role.HOUR))) {
                candidates.add(getKeys(Stream.concat(base.stream(), getDimensions(roles::contains).stream())));
            }
        }
        return List.copyOf(candidates);
    }

    private List<Dimension> getDimensions(Predicate<Role> filter) {
        return dimensions.stream()
                .filter(dimension -> filter.test(dimension.role()))
                .toList();
    }

    /** Returns the date and the keys of some dimensions, without those that the others determine. */
    private Set<Expression> getKeys(Stream<Dimension> members) {
        List<Expression> keys = Stream.concat(Stream.of(dateColumn), members.flatMap(member -> member.keys().stream()))
                .toList();
        return keys.stream()
                .filter(key ->
                        key instanceof Column || !Expressions.streamColumns(key).allMatch(keys::contains))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private boolean isCovered(Set<Expression> scan, Set<Expression> candidate) {
        return scan.stream().allMatch(key -> Rollup.isComputable(key, candidate, catalog));
    }
}
