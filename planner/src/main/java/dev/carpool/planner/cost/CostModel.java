package dev.carpool.planner.cost;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.planner.cost.SizeEstimate.Calibration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Estimates the compressed bytes that cross site links, from the sites' statistics and observed transfers. */
public final class CostModel {
    private static final int MAX_CACHED_ESTIMATES = 100_000;

    private final Catalog catalog;
    private final Map<String, TableProfile> profiles = new HashMap<>();
    private final Map<TableProfile, ExpressionEstimator> estimators = new HashMap<>();
    private final Map<AggregateDefinition, SizeEstimate> estimates = new HashMap<>();
    private final Map<CalibrationKey, Calibration> calibrations = new HashMap<>();
    private Map<Integer, Map<String, TableStatistics>> statistics = Map.of();

    public CostModel(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Replaces the statistics, and returns whether they changed. */
    public boolean updateStatistics(Map<Integer, Map<String, TableStatistics>> newStatistics) {
        if (statistics.equals(newStatistics) && estimates.size() < MAX_CACHED_ESTIMATES) {
            return false;
        }
        if (calibrations.size() >= MAX_CACHED_ESTIMATES) {
            calibrations.clear();
        }
        statistics = newStatistics;
        profiles.clear();
        estimators.clear();
        estimates.clear();
        return true;
    }

    /** A derived source is costed as its dated input, or else as its first site table. */
    public TableProfile getProfile(Source source) {
        String table = switch (source) {
            case Source.Table(String name) -> name;
            case Source.Derived derived ->
                Stream.concat(derived.findDatedTable().stream(), derived.inputs().keySet().stream())
                        .filter(name -> !catalog.getTable(name).isReference())
                        .findFirst()
                        .orElseThrow();
        };
        return profiles.computeIfAbsent(table, _ -> new TableProfile(catalog.getTable(table), statistics));
    }

    /** Returns whether the definition's cells can be selected by date. */
    public boolean hasDateKey(AggregateDefinition definition) {
        Column dateColumn = getProfile(definition.source()).getDateColumn();
        return dateColumn != null && definition.keys().contains(dateColumn);
    }

    public double getBytes(Slice slice) {
        TableProfile profile = getProfile(slice.definition().source());
        return getEstimate(slice.definition())
                .getBytes(
                        profile.getVolume(slice.sites()),
                        profile.toDayIndexes(slice.dates()).cardinality());
    }

    public SizeEstimate getEstimate(AggregateDefinition definition) {
        return estimates.computeIfAbsent(definition, this::createEstimate);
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
        ExpressionEstimator estimator =
                estimators.computeIfAbsent(profile, _ -> new ExpressionEstimator(profile, getReferenceStatistics()));
        double daysPerGroup = Double.POSITIVE_INFINITY;
        List<Expression> otherKeys = new ArrayList<>();
        for (Expression key : definition.keys()) {
            if (Expressions.streamColumns(key).allMatch(column -> column.equals(profile.getDateColumn()))) {
                daysPerGroup = Math.min(daysPerGroup, key instanceof Column ? 1 : getDaysPerBucket(key));
            } else {
                otherKeys.add(key);
            }
        }
        double rowFraction = 1.0 / profile.getSpanDays();
        double cellFraction = 1;
        for (Expression conjunct : definition.predicate()) {
            if (Rollup.isComputable(conjunct, definition.keys(), catalog)) {
                cellFraction *= estimator.getSelectivity(conjunct);
            } else {
                rowFraction *= estimator.getSelectivity(conjunct);
            }
        }
        return new SizeEstimate(
                estimator.getJointDistribution(otherKeys),
                daysPerGroup,
                rowFraction,
                cellFraction,
                definition.measures().size(),
                calibrations.computeIfAbsent(
                        new CalibrationKey(definition.source(), definition.keys()), _ -> new Calibration()));
    }

    /** Most functions of a date are weeks, months or weekdays. */
    private static double getDaysPerBucket(Expression key) {
        return key.toString().contains("month") ? 30 : 10;
    }

    private record CalibrationKey(Source source, List<Expression> keys) {}
}
