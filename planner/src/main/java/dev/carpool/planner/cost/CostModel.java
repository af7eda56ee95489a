package dev.carpool.planner.cost;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Estimates the compressed bytes that cross site links, from the sites' statistics and observed transfers. */
public final class CostModel {
    private static final int MAX_CALIBRATION_COUNT = 20_000;

    private final Catalog catalog;
    private final Map<String, TableProfile> profiles = new HashMap<>();
    private final Map<String, ExpressionEstimator> estimators = new HashMap<>();
    private final DefinitionCache<SizeEstimate> estimates = new DefinitionCache<>(this::createEstimate);
    private final Map<CalibrationKey, Calibration> parentCalibrations = new HashMap<>();
    private final Map<CalibrationKey, Calibration> calibrations = new HashMap<>();
    private Map<Integer, Map<String, TableStatistics>> statistics = Map.of();

    public CostModel(Catalog catalog) {
        this.catalog = catalog;
    }

    /**
     * Replaces the statistics, and returns whether any estimate was dropped. Estimates depend only on the reference tables and on
     * each table's largest part, so another site's new row count keeps them.
     */
    public boolean updateStatistics(Map<Integer, Map<String, TableStatistics>> newStatistics) {
        boolean isFull = calibrations.size() >= MAX_CALIBRATION_COUNT;
        boolean isUnchanged = statistics.equals(newStatistics);
        Map<String, TableStatistics> oldReferences = getReferenceStatistics();
        statistics = newStatistics;
        if (isUnchanged && !isFull) {
            return false;
        }
        if (isFull) {
            calibrations.clear();
        }
        boolean areAllOutdated = isFull || !oldReferences.equals(getReferenceStatistics());
        Set<String> outdatedTables = new HashSet<>();
        profiles.replaceAll((table, oldProfile) -> {
            TableProfile profile = new TableProfile(catalog.getTable(table), statistics);
            if (areAllOutdated || !profile.findStatistics().equals(oldProfile.findStatistics())) {
                outdatedTables.add(table);
            }
            return profile;
        });
        if (outdatedTables.isEmpty()) {
            return false;
        }
        estimators.keySet().removeAll(outdatedTables);
        estimates.removeIf(definition -> outdatedTables.contains(getTableName(definition.source())));
        return true;
    }

    public TableProfile getProfile(Source source) {
        return profiles.computeIfAbsent(
                getTableName(source), table -> new TableProfile(catalog.getTable(table), statistics));
    }

    /** A derived source is costed as its dated input, or else as its first site table. */
    private String getTableName(Source source) {
        return switch (source) {
            case Source.Table(String name) -> name;
            case Source.Derived derived ->
                Stream.concat(derived.findDatedTable().stream(), derived.inputs().keySet().stream())
                        .filter(name -> !catalog.getTable(name).isReference())
                        .findFirst()
                        .orElseThrow();
        };
    }

    /** Returns whether the definition's aggregate rows can be selected by date. */
    public boolean hasDateKey(AggregateDefinition definition) {
        Column dateColumn = getProfile(definition.source()).getDateColumn();
        return dateColumn != null && definition.keys().contains(dateColumn);
    }

    public double getBytes(Slice slice) {
        return getCost(slice, ScanPrice.ZERO);
    }

    /** Returns the bytes plus the price of the scans. */
    public double getCost(Slice slice, ScanPrice scanPrice) {
        TableProfile profile = getProfile(slice.definition().source());
        return getEstimate(slice.definition())
                .getCost(profile.getVolume(slice.sites()), profile.countDays(slice.dates()), scanPrice);
    }

    public SizeEstimate getEstimate(AggregateDefinition definition) {
        return estimates.get(definition);
    }

    /** Returns the bytes that sending one reference column to one site costs. */
    public double getReferenceColumnBytes(Lookup lookup) {
        TableStatistics table = getReferenceStatistics().get(lookup.table());
        TableStatistics.ColumnStatistics column =
                table == null ? null : table.columns().get(lookup.column());
        if (table == null || column == null) {
            return 0;
        }
        boolean isText = lookup.type().getDuckDbType().equals("VARCHAR");
        boolean isKey = catalog.getTable(lookup.table()).primaryKey().contains(lookup.column());
        return table.rowCount() * (isKey ? 1 : column.entropyBits()) / 8 + (isText ? 6.0 * column.distinctCount() : 0);
    }

    private Map<String, TableStatistics> getReferenceStatistics() {
        return statistics.getOrDefault(SiteLink.REFERENCE_SITE_ID, Map.of());
    }

    private SizeEstimate createEstimate(AggregateDefinition definition) {
        TableProfile profile = getProfile(definition.source());
        ExpressionEstimator estimator = estimators.computeIfAbsent(
                getTableName(definition.source()), _ -> new ExpressionEstimator(profile, getReferenceStatistics()));
        double daysPerGroup = Double.POSITIVE_INFINITY;
        List<Expression> otherKeys = new ArrayList<>();
        for (Expression key : definition.keys()) {
            if (Expressions.streamColumns(key).allMatch(column -> column.equals(profile.getDateColumn()))) {
                daysPerGroup = Math.min(daysPerGroup, key instanceof Column ? 1 : getDaysPerBucket(key));
            } else {
                otherKeys.add(key);
            }
        }
        return new SizeEstimate(
                estimator.getKeyModel(otherKeys),
                estimator.getSelection(definition.predicate(), definition.keys(), catalog),
                daysPerGroup,
                definition.measures().size(),
                definition.source() instanceof Source.Derived derived ? derived.maxRowCount() : Long.MAX_VALUE,
                getCalibration(definition));
    }

    /** Definitions that differ only in constants and measures share one. Unfiltered ones with the date also share a parent, so that
     * a wide aggregate that was never fetched stays comparable with one that was. */
    private Calibration getCalibration(AggregateDefinition definition) {
        List<Expression> operands = definition.predicate().stream()
                .map(conjunct -> conjunct.getChildren().isEmpty()
                        ? conjunct
                        : conjunct.getChildren().getFirst())
                .toList();
        Calibration parent = definition.predicate().isEmpty()
                        && definition.source() instanceof Source.Table
                        && hasDateKey(definition)
                ? parentCalibrations.computeIfAbsent(
                        new CalibrationKey(
                                definition.source(),
                                List.of(),
                                List.of(),
                                definition.measures().isEmpty()),
                        _ -> new Calibration(null))
                : null;
        return calibrations.computeIfAbsent(
                new CalibrationKey(
                        definition.source(),
                        definition.keys(),
                        operands,
                        definition.measures().isEmpty()),
                _ -> new Calibration(parent));
    }

    /** Most functions of a date are weeks, months or weekdays. */
    private static double getDaysPerBucket(Expression key) {
        return key.toString().contains("month") ? 30 : 10;
    }

    private record CalibrationKey(
            Source source, List<Expression> keys, List<Expression> filterOperands, boolean hasNoMeasure) {}
}
