package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.site.scan.SharedPasses.Relation;
import dev.carpool.site.scan.SharedPasses.Target;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.protocol.TransferKey;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The diffs of one table between two versions. Diffs that need the same rows share a pass at each version, and their
 * aggregate rows are compared in Java. The rows are those that {@link AggregateRowScanner} would read for each diff by itself.
 */
final class DiffBatch {
    private final Context context;
    private final ScanRoute.Batch batch;
    private final SharedPasses passes;
    private final AggregateRowCache cache;
    private final Map<String, IntRanges> changedDates;
    private final BiConsumer<ScanTask, List<ColumnBatch>> output;
    private final List<Diff> diffs = new ArrayList<>();
    private final Map<Selection, SelectedRows> selections = new LinkedHashMap<>();
    private final Map<Long, List<Diff>> diffsByPreaggregate = new LinkedHashMap<>();
    private final Map<List<?>, IntRanges> affectedDatesByLookups = new HashMap<>();

    /** Rows at a version. Two diffs with equal {@code criteria} select the same rows on their common dates. */
    private record Selection(long version, List<?> criteria) {}

    /** {@code rowsSql} is null for all rows of the targets' dates. */
    private record SelectedRows(ScanInputs inputs, @Nullable RowsSql rowsSql, List<Target> targets) {}

    /** The rows of a selection. Its targets may need several passes, which differ between the two versions. */
    private interface RowsSql {
        /** Returns the rows on the dates of one pass. A target must get the same rows in any pass. */
        String toSql(IntRanges selectionDates, IntRanges passDates);
    }

    /** One task's operands. An operand stays null if its pass could not compute it. */
    private static final class Diff {
        final ScanTask task;
        final ScanInputs inputs;
        final AffectedRows affected;
        boolean isIncremental;

        @Nullable
        AggregateRowMap oldAggregateRows;

        @Nullable
        AggregateRowMap newAggregateRows;

        @Nullable
        AggregateRowMap removedAggregateRows;

        @Nullable
        AggregateRowMap addedAggregateRows;

        Diff(ScanTask task, ScanInputs inputs, AffectedRows affected) {
            this.affected = affected;
            this.task = task;
            this.inputs = inputs;
        }
    }

    /** What the batches of one site share. */
    record Context(
            SharedPasses passes,
            RowScans rowScans,
            AggregateRowCache cache,
            Preaggregates preaggregates,
            LookupVersions lookupVersions,
            DependencyVerifier verifier) {}

    DiffBatch(
            Context context,
            ScanRoute.Batch batch,
            Map<String, IntRanges> changedDates,
            BiConsumer<ScanTask, List<ColumnBatch>> output) {
        this.context = context;
        this.batch = batch;
        this.passes = context.passes();
        this.cache = context.cache();
        this.changedDates = changedDates;
        this.output = output;
    }

    /** Returns the column that every distinct count counts, if the other measures are additive. */
    static Optional<Column> findCountedColumn(AggregateDefinition definition) {
        List<Measure> measures = definition.measures().stream()
                .filter(measure -> !measure.isAdditive())
                .toList();
        return measures.stream()
                .findFirst()
                .map(measure -> measure.arguments().getFirst())
                .filter(argument -> measures.stream()
                        .allMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT
                                && measure.arguments().equals(List.of(argument))))
                .filter(Column.class::isInstance)
                .map(Column.class::cast);
    }

    void addTask(ScanTask task, ScanInputs inputs) {
        TransferKey key = task.getKey();
        AggregateDefinition definition = key.definition();
        AffectedRows affected = new AffectedRows(inputs, key, changedDates);
        if (affected.isEmpty()) {
            cache.keepAggregateRows(task.getIncarnation(), key);
            output.accept(task, List.of());
            return;
        }
        Diff diff = new Diff(task, inputs, affected);
        diffs.add(diff);
        if (definition.isAdditive()) {
            Optional<Preaggregates.Match> match = affected.getChangedLookups().isEmpty()
                    ? Optional.empty()
                    : context.preaggregates().findMatch(task.getIncarnation(), definition);
            match.ifPresentOrElse(
                    found -> diffsByPreaggregate
                            .computeIfAbsent(found.id(), _ -> new ArrayList<>())
                            .add(diff),
                    () -> selectAffectedRows(diff));
            return;
        }
        if (!AggregateRowCache.isUseful(definition, inputs.catalog())) {
            IntRanges dates = getAffectedDates(diff, affected);
            selectSnapshot(diff, key.fromVersion(), dates, aggregateRows -> diff.oldAggregateRows = aggregateRows);
            selectSnapshot(diff, key.toVersion(), dates, aggregateRows -> diff.newAggregateRows = aggregateRows);
            return;
        }
        diff.oldAggregateRows = cache.findOldAggregateRows(task.getIncarnation(), key)
                .flatMap(chunks -> AggregateRowMap.create(definition, ChunkCodec.decodeAll(chunks)))
                .orElse(null);
        if (diff.oldAggregateRows == null) {
            selectSnapshot(
                    diff, key.fromVersion(), key.dates(), aggregateRows -> diff.oldAggregateRows = aggregateRows);
        }
        Column counted = findCountedColumn(definition).orElse(null);
        if (counted == null) {
            selectSnapshot(diff, key.toVersion(), key.dates(), aggregateRows -> diff.newAggregateRows = aggregateRows);
        } else {
            diff.isIncremental = true;
            selectAffectedRows(
                    diff, counted, key.fromVersion(), aggregateRows -> diff.removedAggregateRows = aggregateRows);
            selectAffectedRows(
                    diff, counted, key.toVersion(), aggregateRows -> diff.addedAggregateRows = aggregateRows);
        }
    }

    void run() {
        diffsByPreaggregate.forEach(this::scanPreaggregate);
        selections.forEach(this::scanSelection);
        for (Diff diff : diffs) {
            computeAggregateRows(diff).ifPresent(aggregateRows -> output.accept(diff.task, aggregateRows));
        }
    }

    private void scanSelection(Selection selection, SelectedRows rows) {
        ScanInputs inputs = rows.inputs();
        RowsSql rowsSql = rows.rowsSql();
        if (rowsSql == null) {
            context.rowScans().scanRows(batch.scope(), inputs, selection.version(), rows.targets());
        } else {
            IntRanges selectionDates =
                    rows.targets().stream().map(Target::dates).reduce(IntRanges.EMPTY, IntRanges::union);
            passes.run(
                    inputs.connection(),
                    new Relation(
                            batch.scope(),
                            dates -> SqlText.toMaterializedSql(rowsSql.toSql(selectionDates, dates)),
                            inputs.findDateColumn().orElse(null)),
                    rows.targets());
        }
    }

    /** Finding the rows of a changed lookup key scans the table. All aggregate rows of a cached pre-aggregate cost less. */
    private void scanPreaggregate(long id, List<Diff> members) {
        IntRanges allDates =
                members.stream().map(diff -> diff.task.getKey().dates()).reduce(IntRanges.EMPTY, IntRanges::union);
        try (OpenAggregateRows oldAggregateRows = context.preaggregates()
                        .openAggregateRows(id, batch.fromVersion())
                        .orElse(null);
                OpenAggregateRows newAggregateRows = context.preaggregates()
                        .openAggregateRows(id, batch.toVersion())
                        .orElse(null)) {
            if (oldAggregateRows == null
                    || newAggregateRows == null
                    || !passes.isCacheable(newAggregateRows, allDates)) {
                members.forEach(this::selectAffectedRows);
                return;
            }
            List<Target> oldTargets = new ArrayList<>();
            List<Target> newTargets = new ArrayList<>();
            for (Diff diff : members) {
                Rollup rollup = newAggregateRows.createRollup(diff.inputs.definition());
                IntRanges dates = diff.task.getKey().dates();
                oldTargets.add(createTarget(
                        diff,
                        rollup,
                        batch.fromVersion(),
                        dates,
                        aggregateRows -> diff.oldAggregateRows = aggregateRows));
                newTargets.add(createTarget(
                        diff,
                        rollup,
                        batch.toVersion(),
                        dates,
                        aggregateRows -> diff.newAggregateRows = aggregateRows));
            }
            Connection connection = members.getFirst().inputs.connection();
            passes.run(connection, batch.scope(), oldAggregateRows, oldTargets);
            passes.run(connection, batch.scope(), newAggregateRows, newTargets);
        }
    }

    private Optional<List<ColumnBatch>> computeAggregateRows(Diff diff) {
        AggregateRowMap oldAggregateRows = diff.oldAggregateRows;
        AggregateRowMap newAggregateRows = diff.newAggregateRows;
        TransferKey key = diff.task.getKey();
        try {
            if (diff.isIncremental
                    && oldAggregateRows != null
                    && diff.removedAggregateRows != null
                    && diff.addedAggregateRows != null) {
                newAggregateRows =
                        oldAggregateRows.add(diff.removedAggregateRows, -1).add(diff.addedAggregateRows, 1);
            }
            if (oldAggregateRows == null || newAggregateRows == null) {
                return Optional.empty();
            }
            if (AggregateRowCache.isUseful(key.definition(), diff.inputs.catalog())) {
                cache.putNewAggregateRows(
                        diff.task.getIncarnation(), key, ChunkCodec.encodeFast(newAggregateRows.toBatches()));
            }
            return Optional.of(newAggregateRows.getDiff(oldAggregateRows).toBatches());
        } catch (ArithmeticException e) {
            // SQL has 128-bit sums.
            return Optional.empty();
        }
    }

    private IntRanges getAffectedDates(Diff diff, AffectedRows affected) {
        IntRanges dates = diff.task.getKey().dates();

        return affectedDatesByLookups.computeIfAbsent(
                List.of(affected.getChangedLookups(), dates), _ -> affected.getDates());
    }

    private void selectAffectedRows(Diff diff) {
        selectAffectedRows(diff, null, batch.fromVersion(), aggregateRows -> diff.oldAggregateRows = aggregateRows);
        selectAffectedRows(diff, null, batch.toVersion(), aggregateRows -> diff.newAggregateRows = aggregateRows);
    }

    /** With {@code counted}, it also selects the rows that share a counted value with an affected row. */
    private void selectAffectedRows(
            Diff diff, @Nullable Column counted, long version, Consumer<AggregateRowMap> operand) {
        AffectedRows affected = diff.affected;
        TransferKey key = diff.task.getKey();
        boolean isOnChangedDates = counted != null
                && affected.getChangedLookups().isEmpty()
                && context.verifier()
                        .isDateProven(
                                diff.inputs,
                                key,
                                key.definition().source().findDatedTable().orElseThrow(),
                                List.of(counted.name()));
        RowsSql rowsSql = (selectionDates, dates) -> {
            AffectedRows rows = affected.withDates(dates);
            AffectedRows valueRows = affected.withDates(selectionDates);
            return counted == null
                    ? rows.getRowsSql(version)
                    : "(FROM %2$s AS r WHERE %1$s IN (SELECT %1$s FROM %3$s UNION SELECT %1$s FROM %4$s) UNION ALL FROM %5$s AS n WHERE %1$s IS NULL)"
                            .formatted(
                                    Expressions.toSql(counted),
                                    diff.inputs.getRowsSql(version, dates),
                                    valueRows.getRowsSql(batch.fromVersion()),
                                    valueRows.getRowsSql(batch.toVersion()),
                                    rows.getRowsSql(version));
        };
        Selection selection =
                new Selection(version, List.of(affected.getChangedLookups(), Optional.ofNullable(counted)));
        addTarget(diff, selection, rowsSql, isOnChangedDates ? getAffectedDates(diff, affected) : key.dates(), operand);
    }

    private void selectSnapshot(Diff diff, long version, IntRanges dates, Consumer<AggregateRowMap> operand) {
        Set<Expression> keys = context.rowScans().getPassKey(diff.inputs.definition(), diff.inputs.catalog());
        addTarget(diff, new Selection(version, List.of(keys)), null, dates, operand);
    }

    private void addTarget(
            Diff diff,
            Selection selection,
            @Nullable RowsSql rowsSql,
            IntRanges dates,
            Consumer<AggregateRowMap> operand) {
        selections
                .computeIfAbsent(selection, _ -> new SelectedRows(diff.inputs, rowsSql, new ArrayList<>()))
                .targets()
                .add(createTarget(
                        diff, Rollup.fromRows(diff.inputs.definition(), null), selection.version(), dates, operand));
    }

    private Target createTarget(
            Diff diff, Rollup rollup, long version, IntRanges dates, Consumer<AggregateRowMap> operand) {
        return new Target(
                rollup,
                dates,
                context.lookupVersions()
                        .createTables(batch.scope(), diff.task.getKey().getLaterVersion(), diff.inputs, version),
                diff.task::isAbandoned,
                aggregateRows ->
                        AggregateRowMap.create(rollup.target(), aggregateRows).ifPresent(operand));
    }
}
