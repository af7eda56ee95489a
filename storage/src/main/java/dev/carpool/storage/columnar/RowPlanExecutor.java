package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link RowPlan}s on blocks, at one snapshot of the reference tables. It is thread-safe. Each method throws {@link
 * UnsupportedAggregationException} if only DuckDB can compute its result.
 */
public final class RowPlanExecutor {
    /** The heap that a row of an input or a join needs, for keys, hash tables and gathered columns. */
    private static final int BYTES_PER_ROW = 48;

    private static final Source NO_SOURCE = new Source.Table("");

    private final ColumnAggregator aggregator;
    private final @Nullable LookupTables tables;
    private final Map<Rollup, AggregationPlan> plans = new ConcurrentHashMap<>();

    /** {@code tables} is null only if nothing is looked up. */
    public RowPlanExecutor(ColumnAggregator aggregator, @Nullable LookupTables tables) {
        this.aggregator = aggregator;
        this.tables = tables;
    }

    /** Returns the most rows that an input or a join may have. */
    public long getMaxRowCount() {
        return Math.min(aggregator.maxAggregationBytes / BYTES_PER_ROW, 1 << 27);
    }

    /** Returns the undated rows of a plan. {@code inputs} returns all rows of a table. */
    public Block executePlan(RowPlan plan, int siteId, Function<String, Block> inputs) {
        return executeOperator(plan, siteId, inputs);
    }

    /** Returns the plan of a roll-up of the rows of {@link #executePlan}. */
    public AggregationPlan planRollup(Rollup rollup) {
        return plans.computeIfAbsent(rollup, _ -> {
            List<Column> columns = Stream.of(
                            rollup.streamExpressions().flatMap(Expressions::streamColumns),
                            Stream.ofNullable(rollup.weight()),
                            rollup.terms().stream().flatMap(term -> Stream.ofNullable(term.partial())))
                    .flatMap(Function.identity())
                    .filter(column -> !column.equals(AggregateRows.SITE))
                    .distinct()
                    .toList();
            return aggregator.plan(rollup, aggregator.createLayout(columns, null, RowPlan::getCopiedColumn), tables);
        });
    }

    /** Returns the ascending rows on some dates for which all conjuncts are true. */
    public int[] filterRows(Block block, List<Expression> conjuncts, IntRanges dates) {
        RowFilter filter =
                new RowFilter(planAggregation(new AggregateDefinition(NO_SOURCE, conjuncts, List.of(), List.of())));
        filter.scanBlock(block, dates);
        return filter.getRows();
    }

    /** Returns the values of expressions for each row. */
    public ColumnBatch projectRows(Block block, List<Expression> outputs) {
        AggregateDefinition definition = new AggregateDefinition(NO_SOURCE, List.of(), outputs, List.of());
        ColumnBatch rows = planAggregation(definition).projectRows(block, IntRanges.ALL);
        return new ColumnBatch(
                rows.rowCount(),
                outputs.stream()
                        .map(output -> rows.columns().get(definition.keys().indexOf(output)))
                        .toList());
    }

    private AggregationPlan planAggregation(AggregateDefinition definition) {
        return planRollup(Rollup.fromRows(definition, null));
    }

    private JoinedBlock executeOperator(RowPlan plan, int siteId, Function<String, Block> inputs) {
        return switch (plan) {
            case RowPlan.Input input -> {
                Block block = inputs.apply(input.table());
                if (block.getRowCount() > getMaxRowCount()) {
                    throw new UnsupportedAggregationException(
                            "An input has too many rows: rowCount=" + block.getRowCount());
                }
                yield JoinedBlock.renameColumns(siteId, block, input.storedNames(), input.outputs());
            }
            case RowPlan.Filter filter -> {
                JoinedBlock rows = executeOperator(filter.input(), siteId, inputs);
                int[] accepted = filterRows(rows, filter.conjuncts(), IntRanges.ALL);
                yield accepted.length == rows.getRowCount() ? rows : rows.selectRows(accepted);
            }
            case RowPlan.Join join ->
                joinRows(
                        join,
                        executeOperator(join.left(), siteId, inputs),
                        executeOperator(join.right(), siteId, inputs));
            case RowPlan.Aggregate aggregate -> {
                AggregationPlan grouping = planAggregation(aggregate.definition());
                Aggregation aggregation = grouping.start();
                aggregation.add(executeOperator(aggregate.input(), siteId, inputs), IntRanges.ALL);
                ColumnBlock groups = aggregation.finishBlock(1);
                if (groups.getRowCount() == 0 && aggregate.definition().keys().isEmpty()) {
                    throw new UnsupportedAggregationException("An aggregate without keys has no input");
                }
                yield JoinedBlock.renameColumns(siteId, groups, grouping.outputNames, aggregate.outputs());
            }
        };
    }

    private JoinedBlock joinRows(RowPlan.Join join, JoinedBlock left, JoinedBlock right) {
        HashJoin pairs = new HashJoin(left, right, join.leftKeys(), join.rightKeys(), getMaxRowCount());
        int[] leftRows = pairs.leftRows;
        int[] rightRows = pairs.rightRows;
        if (!join.conjuncts().isEmpty()) {
            int[] accepted = filterRows(
                    left.selectRows(leftRows).addColumns(right.selectRows(rightRows)), join.conjuncts(), IntRanges.ALL);
            leftRows = new JoinedBlock.RowList(leftRows).selectRows(accepted);
            rightRows = new JoinedBlock.RowList(rightRows).selectRows(accepted);
        }
        if (join.kind() == RowPlan.JoinKind.INNER) {
            return left.selectRows(leftRows).addColumns(right.selectRows(rightRows));
        }
        long[] marks = new long[left.getRowCount()];
        int[] partners = new int[marks.length];
        Arrays.fill(partners, -1);
        int matchedCount = 0;
        for (int pair = 0; pair < leftRows.length; pair++) {
            matchedCount += (int) (1 - marks[leftRows[pair]]);
            marks[leftRows[pair]] = 1;
            partners[leftRows[pair]] = rightRows[pair];
        }
        JoinedBlock marked = left.addColumns(JoinedBlock.renameColumns(
                left.getSiteId(),
                ColumnBlock.pack(left.getSiteId(), marks.length, List.of(""), List.of(marks.clone()), _ -> null, -1),
                List.of(""),
                List.of(join.isMatched())));
        if (join.kind() == RowPlan.JoinKind.MARK) {
            return marked;
        }
        if (matchedCount == leftRows.length) {
            return marked.addColumns(right.selectRows(partners));
        }
        int[] unmatchedRows =
                IntStream.range(0, marks.length).filter(row -> marks[row] == 0).toArray();
        return marked.selectRows(IntStream.concat(Arrays.stream(leftRows), Arrays.stream(unmatchedRows))
                        .toArray())
                .addColumns(right.selectRows(IntStream.concat(
                                Arrays.stream(rightRows),
                                Arrays.stream(unmatchedRows).map(_ -> -1))
                        .toArray()));
    }
}
