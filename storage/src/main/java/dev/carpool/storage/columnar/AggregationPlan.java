package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Measure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A roll-up compiled for one layout and one snapshot of the looked-up tables. It is thread-safe and reusable. */
public final class AggregationPlan {
    final BlockLayout layout;
    final @Nullable LookupTables tables;
    final List<KeyPart> parts;
    final List<KeySource> keys;

    /** The conjuncts that read several columns; null if there are none. */
    final @Nullable RowFunction condition;

    /** The row count, then the measures. */
    final List<Term> terms;

    final long maxBytes;

    /** The conjuncts and grouping keys over one column. */
    record KeyPart(int columnIndex, TupleMap map) {}

    /** The position of an output key among the keys of a part. */
    record KeySource(int partIndex, int keyIndex) {}

    /**
     * One accumulator. Every count is a SUM.
     *
     * @param arguments several only for COUNT_DISTINCT
     */
    record Term(
            Measure.Kind kind,
            List<RowFunction> arguments,
            @Nullable RowFunction filter) {
        boolean isExtreme() {
            return kind == Measure.Kind.MIN || kind == Measure.Kind.MAX;
        }
    }

    AggregationPlan(
            BlockLayout layout,
            @Nullable LookupTables tables,
            List<KeyPart> parts,
            List<KeySource> keys,
            @Nullable RowFunction condition,
            List<Term> terms,
            long maxBytes) {
        this.layout = layout;
        this.tables = tables;
        this.parts = parts;
        this.keys = keys;
        this.condition = condition;
        this.terms = terms;
        this.maxBytes = maxBytes;
    }

    /** Starts an aggregation without rows. */
    public Aggregation start() {
        return new Aggregation(this);
    }
}
