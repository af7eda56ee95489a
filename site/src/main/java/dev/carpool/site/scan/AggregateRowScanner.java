package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.TransferKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Computes the chunks of one aggregate transfer in SQL. A diff reads as few rows as its definition allows:
 *
 * <ul>
 *   <li>Additive aggregate rows come from the affected rows alone.
 *   <li>Other aggregate rows that have the date as a key are recomputed on the affected dates.
 *   <li>So are additive aggregate rows of a derived source whose rows each stem from one date.
 *   <li>Other aggregate rows of a table are updated from the affected rows and the cached aggregate rows of fromVersion.
 *   <li>Other aggregate rows of a derived source are recomputed, and compared with the cached ones.
 * </ul>
 */
final class AggregateRowScanner {
    private final Compression compression;
    private final AggregateRowCache cache;
    private final ChangedDates changedDates;
    private final DependencyVerifier verifier;

    AggregateRowScanner(
            Compression compression, AggregateRowCache cache, ChangedDates changedDates, DependencyVerifier verifier) {
        this.changedDates = changedDates;
        this.verifier = verifier;
        this.compression = compression;
        this.cache = cache;
    }

    void scanSnapshot(ScanInputs inputs, TransferKey key, Consumer<byte[]> output) {
        String sql = inputs.getSnapshotAggregateRowsSql(key.toVersion(), key.dates());
        if (!AggregateRowCache.isUseful(key.definition(), inputs.catalog())) {
            exportAggregateRows(inputs, sql, output);
            return;
        }
        AggregateRowCache.Recorder recorder = new AggregateRowCache.Recorder();
        exportAggregateRows(inputs, sql, output.andThen(recorder));
        recorder.findChunks()
                .ifPresent(chunks -> cache.putNewAggregateRows(inputs.reader().getIncarnation(), key, chunks));
    }

    void scanDiff(ScanInputs inputs, TransferKey key, Consumer<byte[]> output) {
        AggregateDefinition definition = key.definition();
        AffectedRows affected = new AffectedRows(
                inputs,
                key,
                changedDates.getChangedDates(inputs.reader(), key.getEarlierVersion(), key.getLaterVersion()));
        if (affected.isEmpty()) {
            cache.keepAggregateRows(inputs.reader().getIncarnation(), key);
            return;
        }
        Optional<Column> dateKey = definition
                .source()
                .findDateColumn(inputs.catalog())
                .filter(date -> definition.keys().contains(date) || addsAcrossDates(inputs, key));
        if (definition.isAdditive() && definition.source() instanceof Source.Table) {
            exportDiff(
                    inputs, key, version -> inputs.getAggregateRowsSql(affected.getRowsSql(version), version), output);
        } else if (dateKey.isPresent()) {
            IntRanges dates = affected.getDates();
            exportDiff(inputs, key, version -> inputs.getSnapshotAggregateRowsSql(version, dates), output);
        } else {
            exportDiffFromCache(inputs, key, affected, output);
        }
    }

    /** Returns whether the aggregate rows of a derived source are the sum of those of its single dates, at both versions. */
    private boolean addsAcrossDates(ScanInputs inputs, TransferKey key) {
        Source.DatedInput input =
                key.definition().source() instanceof Source.Derived derived ? derived.datedInput() : null;
        return input != null
                && key.definition().isAdditive()
                && verifier.isDateProven(inputs, key, input.table(), input.transactionKey());
    }

    private void exportDiffFromCache(
            ScanInputs inputs, TransferKey key, AffectedRows affected, Consumer<byte[]> output) {
        AggregateDefinition definition = key.definition();
        List<byte[]> oldChunks = cache.findOldAggregateRows(inputs.reader().getIncarnation(), key)
                .orElseGet(() -> materializeAggregateRows(
                        inputs, inputs.getSnapshotAggregateRowsSql(key.fromVersion(), key.dates())));
        try (ChunkScan oldAggregateRows = ChunkScan.open(AggregateRows.getColumns(definition), oldChunks)) {
            String oldSql = "FROM " + oldAggregateRows.getRelationSql();
            List<byte[]> newChunks = materializeAggregateRows(
                    inputs,
                    findUpdatedAggregateRowsSql(inputs, key, affected, oldSql)
                            .orElseGet(() -> inputs.getSnapshotAggregateRowsSql(key.toVersion(), key.dates())));
            cache.putNewAggregateRows(inputs.reader().getIncarnation(), key, newChunks);
            try (ChunkScan newAggregateRows = ChunkScan.open(AggregateRows.getColumns(definition), newChunks)) {
                exportAggregateRows(
                        inputs,
                        new AggregateRowAlgebra(definition)
                                .getDiffSql(oldSql, "FROM " + newAggregateRows.getRelationSql()),
                        output);
            }
        }
    }

    /** Returns the aggregate rows at toVersion, unless the old aggregate rows and the affected rows do not determine them. */
    private Optional<String> findUpdatedAggregateRowsSql(
            ScanInputs inputs, TransferKey key, AffectedRows affected, String oldSql) {
        AggregateDefinition definition = key.definition();
        List<List<Expression>> countedValues = definition.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .map(Measure::arguments)
                .distinct()
                .toList();
        if (definition.source() instanceof Source.Derived
                || countedValues.stream()
                        .flatMap(List::stream)
                        .flatMap(Expressions::streamLookups)
                        .findAny()
                        .isPresent()) {
            return Optional.empty();
        }
        AggregateRowAlgebra algebra = new AggregateRowAlgebra(definition);
        List<Long> versions = List.of(key.fromVersion(), key.toVersion());
        List<String> operands = new ArrayList<>(List.of(oldSql));
        versions.forEach(version -> operands.add(inputs.getAggregateRowsSql(affected.getRowsSql(version), version)));
        if (algebra.findLostExtremaSql(oldSql, operands.get(1), operands.get(2))
                .filter(inputs::hasRows)
                .isPresent()) {
            return Optional.empty();
        }
        if (!countedValues.isEmpty()) {
            String affectedSql =
                    versions.stream().map(affected::getRowsSql).collect(Collectors.joining(" UNION ALL ", "(", ")"));
            LookupJoins joins = inputs.createJoins(key.toVersion());
            String conditionSql = countedValues.stream()
                    .map(arguments -> "(%1$s) IN (SELECT %1$s%2$s)"
                            .formatted(
                                    arguments.stream().map(joins::toSql).collect(Collectors.joining(", ")),
                                    joins.getFromSql(affectedSql)))
                    .collect(Collectors.joining(" OR "));
            for (long version : versions) {
                String rowsSql = "(SELECT *%s WHERE %s)"
                        .formatted(joins.getFromSql(inputs.getRowsSql(version, key.dates())), conditionSql);
                operands.add(inputs.getAggregateRowsSql(rowsSql, version));
            }
        }
        return Optional.of(algebra.getUpdatedAggregateRowsSql(operands));
    }

    private static List<byte[]> materializeAggregateRows(ScanInputs inputs, String sql) {
        return inputs.call(connection -> ChunkIo.export(connection, sql, AggregateRows.getTypes(inputs.definition())));
    }

    private void exportDiff(
            ScanInputs inputs, TransferKey key, Function<Long, String> aggregateRowsSql, Consumer<byte[]> output) {
        String sql = new AggregateRowAlgebra(key.definition())
                .getDiffSql(aggregateRowsSql.apply(key.fromVersion()), aggregateRowsSql.apply(key.toVersion()));
        exportAggregateRows(inputs, sql, output);
    }

    void exportAggregateRows(ScanInputs inputs, String sql, Consumer<byte[]> output) {
        inputs.call(
                connection -> ChunkIo.exportAggregateRows(connection, sql, inputs.definition(), compression, output));
    }
}
