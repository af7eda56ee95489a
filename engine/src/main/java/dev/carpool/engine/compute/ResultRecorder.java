package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression;
import dev.carpool.engine.aggregate.AggregateFormat;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.aggregate.Revision;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.selection.MaterializedAggregates;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ColumnBlock;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the result of an expensive fragment as an aggregate, so that its next read costs only the changes. */
final class ResultRecorder {
    private static final int MAX_RESULT_ROWS = 500_000;

    /** With fewer scanned rows for each row of the result, reading the result saves too little to pay for its memory. */
    private static final int MIN_COST_PER_ROW = 4;

    final AggregateFormat format;

    /** Computes the fragment from the result's rows; null if they are the fragment's. */
    final @Nullable AggregationPlan rollup;

    private final Consumer<MaterializedAggregate> output;
    private final MaterializedAggregates.ResultKey key;
    private final Inputs inputs;
    private final long cost;

    /** The site replaces its attributes among the keys, so that the result survives a site's reassignment. */
    ResultRecorder(
            MaterializedAggregates.ResultKey key, Inputs inputs, long cost, Consumer<MaterializedAggregate> output) {
        this.output = output;
        this.key = key;
        this.inputs = inputs;
        this.cost = cost;
        AggregateDefinition fragment = key.fragment();
        List<Expression> keys = fragment.keys().stream()
                .map(expression ->
                        (Shape.isConstant(expression, null) && Shape.readsColumn(expression, AggregateRows.SITE))
                                ? AggregateRows.SITE
                                : expression)
                .toList();
        format = new AggregateFormat(
                inputs.table(),
                new AggregateDefinition(
                        fragment.source(), fragment.predicate(), keys, fragment.measures(), fragment.determinedKeys()),
                AggregateFormat.WHOLE);
        rollup = keys.equals(fragment.keys())
                ? null
                : ReadPlan.planRollup(inputs.table().context(), format, fragment, List.of());
    }

    /** Merges and keeps all partial aggregate rows of the result, and returns their sum. Returns null if they are too many. */
    @Nullable
    ColumnBlock recordRows(List<ColumnBlock> blocks) {
        long rowCount = AggregateRowMerge.countAggregateRows(blocks);
        if (rowCount > Math.min(MAX_RESULT_ROWS, cost / MIN_COST_PER_ROW)) {
            return null;
        }
        IntRanges dates = key.region().dates();
        ColumnBlock rows = blocks.size() == 1
                ? format.convertRows(blocks.getFirst())
                : format.mergePieces(blocks.stream()
                        .map(block -> new Revision.Piece(block, dates, true))
                        .toList());
        List<ShardRows.SiteVersion> sites = key.region().siteIds().stream()
                .mapToObj(siteId -> ShardRows.SiteVersion.of(
                        Objects.requireNonNull(inputs.snapshots().get(siteId))))
                .toList();
        MaterializedAggregate result = new MaterializedAggregate(
                format, new Shape(Set.of(), Set.of()), key.region().siteIds(), AggregateFormat.WHOLE);
        result.addRevision(
                new Revision(
                        inputs.version(),
                        sites,
                        format.getReferenceVersions(inputs.getReferences()),
                        dates,
                        List.of(new Revision.Piece(rows, dates, false))),
                0,
                inputs::moveTo);
        output.accept(result);
        return rows;
    }
}
