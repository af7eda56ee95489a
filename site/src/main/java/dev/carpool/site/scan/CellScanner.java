package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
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
 *   <li>Additive cells come from the affected rows alone.
 *   <li>Other cells that have the date as a key are recomputed on the affected dates.
 *   <li>So are additive cells of a derived source whose rows each stem from one date.
 *   <li>Other cells of a table are updated from the affected rows and the cached cells of fromVersion.
 *   <li>Other cells of a derived source are recomputed, and compared with the cached ones.
 * </ul>
 */
final class CellScanner {
    private final Compression compression;
    private final CellCache cache;
    private final ChangedDates changedDates;
    private final DependencyVerifier verifier;

    CellScanner(Compression compression, CellCache cache, ChangedDates changedDates, DependencyVerifier verifier) {
        this.changedDates = changedDates;
        this.verifier = verifier;
        this.compression = compression;
        this.cache = cache;
    }

    void scanSnapshot(ScanInputs inputs, TransferKey key, Consumer<byte[]> output) {
        String sql = inputs.getSnapshotCellsSql(key.toVersion(), key.dates());
        if (!CellCache.isUseful(key.definition(), inputs.catalog())) {
            exportCells(inputs, sql, output);
            return;
        }
        CellCache.Recorder recorder = new CellCache.Recorder();
        exportCells(inputs, sql, output.andThen(recorder));
        recorder.findChunks()
                .ifPresent(chunks -> cache.putNewCells(inputs.reader().getIncarnation(), key, chunks));
    }

    void scanDiff(ScanInputs inputs, TransferKey key, Consumer<byte[]> output) {
        AggregateDefinition definition = key.definition();
        AffectedRows affected = new AffectedRows(
                inputs,
                key,
                changedDates.getChangedDates(inputs.reader(), key.getEarlierVersion(), key.getLaterVersion()));
        if (affected.isEmpty()) {
            cache.keepCells(inputs.reader().getIncarnation(), key);
            return;
        }
        Optional<Column> dateKey = definition
                .source()
                .findDateColumn(inputs.catalog())
                .filter(date -> definition.keys().contains(date) || addsAcrossDates(inputs, key));
        if (definition.isAdditive() && definition.source() instanceof Source.Table) {
            exportDiff(inputs, key, version -> inputs.getCellsSql(affected.getRowsSql(version), version), output);
        } else if (dateKey.isPresent()) {
            IntRanges dates = affected.getDates();
            exportDiff(inputs, key, version -> inputs.getSnapshotCellsSql(version, dates), output);
        } else {
            exportDiffFromCache(inputs, key, affected, output);
        }
    }

    /** Returns whether the cells of a derived source are the sum of those of its single dates, at both versions. */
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
        List<byte[]> oldChunks = cache.findOldCells(inputs.reader().getIncarnation(), key)
                .orElseGet(() -> materializeCells(inputs, inputs.getSnapshotCellsSql(key.fromVersion(), key.dates())));
        try (ChunkScan oldCells = ChunkScan.open(Cells.getColumns(definition), oldChunks)) {
            String oldSql = "FROM " + oldCells.getRelationSql();
            List<byte[]> newChunks = materializeCells(
                    inputs,
                    findUpdatedCellsSql(inputs, key, affected, oldSql)
                            .orElseGet(() -> inputs.getSnapshotCellsSql(key.toVersion(), key.dates())));
            cache.putNewCells(inputs.reader().getIncarnation(), key, newChunks);
            try (ChunkScan newCells = ChunkScan.open(Cells.getColumns(definition), newChunks)) {
                exportCells(
                        inputs,
                        new CellAlgebra(definition).getDiffSql(oldSql, "FROM " + newCells.getRelationSql()),
                        output);
            }
        }
    }

    /** Returns the cells at toVersion, unless the old cells and the affected rows do not determine them. */
    private Optional<String> findUpdatedCellsSql(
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
        CellAlgebra algebra = new CellAlgebra(definition);
        List<Long> versions = List.of(key.fromVersion(), key.toVersion());
        List<String> operands = new ArrayList<>(List.of(oldSql));
        versions.forEach(version -> operands.add(inputs.getCellsSql(affected.getRowsSql(version), version)));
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
                operands.add(inputs.getCellsSql(rowsSql, version));
            }
        }
        return Optional.of(algebra.getUpdatedCellsSql(operands));
    }

    private static List<byte[]> materializeCells(ScanInputs inputs, String sql) {
        return inputs.call(connection -> ChunkIo.export(connection, sql, Cells.getTypes(inputs.definition())));
    }

    private void exportDiff(
            ScanInputs inputs, TransferKey key, Function<Long, String> cellsSql, Consumer<byte[]> output) {
        String sql = new CellAlgebra(key.definition())
                .getDiffSql(cellsSql.apply(key.fromVersion()), cellsSql.apply(key.toVersion()));
        exportCells(inputs, sql, output);
    }

    void exportCells(ScanInputs inputs, String sql, Consumer<byte[]> output) {
        inputs.call(connection -> ChunkIo.exportCells(connection, sql, inputs.definition(), compression, output));
    }
}
