package dev.carpool.core.query;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query as fragments and a residual query over their outputs.
 *
 * <p>The residual is DuckDB SQL: a SELECT that may be preceded by a WITH clause of the executor's. It reads reference
 * tables by their quoted names, and fragment {@code i} as {@link #getFragmentName}, with the columns of {@link AggregateRows}.
 * A fragment's rows are partial: several rows may have the same keys, and each has a positive row count.
 *
 * @param residualSql returns one VARCHAR per column, in PostgreSQL's text format and in the answer's order
 * @param referenceColumns the reference columns that the residual reads, by table name
 * @param returnsEveryRow whether the answer is known to have one row for each source row of the only fragment
 * @param reductions optional first rounds that make fragments smaller
 * @param partitioning another form of the residual, for large fragments; null if it has none
 * @param timestampBounds optional restrictions of fragments to dates, which need a first round
 * @param edgeInputs for each of the last fragments, the earlier one to which its aggregate rows are appended. The
 *     residual reads only the earlier ones, its inputs.
 */
public record CompiledQuery(
        List<Fragment> fragments,
        String residualSql,
        Map<String, List<String>> referenceColumns,
        List<ResultColumn> columns,
        boolean returnsEveryRow,
        List<Reduction> reductions,
        @Nullable PartitionedResidual partitioning,
        List<TimestampBounds> timestampBounds,
        List<Integer> edgeInputs) {
    /** A token in residualSql that the executor replaces with the snapshot version, as an integer literal. */
    public static final String SNAPSHOT_VERSION_TOKEN = "\0snapshot_version\0";

    /** The end of a residualSql whose rows the executor may sort, since their order depends on the hubs. */
    public static final String UNORDERED_SUFFIX = " /* unordered */";

    public CompiledQuery {
        fragments = List.copyOf(fragments);
        columns = List.copyOf(columns);
    }

    public CompiledQuery(
            List<Fragment> fragments,
            String residualSql,
            Map<String, List<String>> referenceColumns,
            List<ResultColumn> columns) {
        this(fragments, residualSql, referenceColumns, columns, false, List.of(), null);
    }

    public CompiledQuery(
            List<Fragment> fragments,
            String residualSql,
            Map<String, List<String>> referenceColumns,
            List<ResultColumn> columns,
            boolean returnsEveryRow,
            List<Reduction> reductions,
            @Nullable PartitionedResidual partitioning) {
        this(
                fragments,
                residualSql,
                referenceColumns,
                columns,
                returnsEveryRow,
                reductions,
                partitioning,
                List.of(),
                List.of());
    }

    /** Returns the number of relations that the residual reads as fragments. */
    public int getInputCount() {
        return fragments.size() - edgeInputs.size();
    }

    /** Returns the index under which the residual reads the aggregate rows of a fragment. */
    public int getInputIndex(int fragmentIndex) {
        return fragmentIndex < getInputCount() ? fragmentIndex : edgeInputs.get(fragmentIndex - getInputCount());
    }

    public CompiledQuery withTimestampBounds(List<TimestampBounds> newBounds) {
        return new CompiledQuery(
                fragments,
                residualSql,
                referenceColumns,
                columns,
                returnsEveryRow,
                reductions,
                partitioning,
                newBounds,
                edgeInputs);
    }

    public CompiledQuery withoutTimestampBounds(Predicate<TimestampBounds> isRemoved) {
        return withTimestampBounds(
                timestampBounds.stream().filter(isRemoved.negate()).toList());
    }

    /** Returns this query with other fragments, which have the same columns, and other reductions. */
    public CompiledQuery withFragments(List<Fragment> newFragments, List<Reduction> newReductions) {
        return new CompiledQuery(
                newFragments,
                residualSql,
                referenceColumns,
                columns,
                returnsEveryRow,
                newReductions,
                partitioning,
                timestampBounds,
                edgeInputs);
    }

    /** Returns the fragments of this query and of its key queries. */
    public Stream<Fragment> streamAllFragments() {
        return Stream.concat(
                fragments.stream(),
                reductions.stream().flatMap(reduction -> reduction.keyQuery().streamAllFragments()));
    }

    /** Replaces each of {@link #streamAllFragments} with one that has the same columns. */
    public CompiledQuery mapAllFragments(UnaryOperator<Fragment> mapper) {
        return withFragments(fragments.stream().map(mapper).toList(), reductions)
                .mapKeyQueries(keyQuery -> keyQuery.mapAllFragments(mapper));
    }

    public CompiledQuery mapKeyQueries(UnaryOperator<CompiledQuery> mapper) {
        return withFragments(
                fragments,
                reductions.stream()
                        .map(reduction -> new Reduction(
                                reduction.basis(),
                                reduction.fragmentIndexes(),
                                reduction.key(),
                                reduction.isDateColumn(),
                                mapper.apply(reduction.keyQuery())))
                        .toList());
    }

    /** Returns whether generated SQL can give another result on the same rows. The current time is a literal in it. */
    public static boolean isVolatile(String sql) {
        return sql.contains("random()") || sql.contains(SNAPSHOT_VERSION_TOKEN) || sql.contains(SiteExclusion.TOKEN);
    }

    /** Returns the unquoted relation name of a fragment. User tables cannot start with a dollar sign. */
    public static String getFragmentName(int index) {
        return "$fragment" + index;
    }
}
