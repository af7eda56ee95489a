package dev.carpool.transport.codec.multiset;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.RangeCoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Encodes, or decodes, a sequence of multisets of rows for a reader that has their leading columns, in any row order.
 * An instance serves one direction, and its models learn from chunk to chunk, and from transfer to transfer.
 * docs/internals/transfers.md describes the method.
 */
public final class MultisetCodec {
    private static final int REPLAN_FACTOR = 4;

    private final RangeCoder coder;
    private final LearnedModels learned;
    private Schema schema;
    private TablePlan tablePlan;
    private List<ColumnMapping> mappings;
    private List<PartitionModel> models = List.of();
    private StageCoder stages;
    private int plannedRowCount;
    private long[][] firstColumns = {};

    /**
     * The columns of a transfer.
     *
     * @param givenCount the number of leading columns that the reader has
     * @param dateIndex the column by which successive chunks should descend, or -1
     */
    public record Schema(List<Column> columns, int givenCount, int dateIndex) {
        public List<SqlType> getTypes() {
            return columns.stream().map(Column::type).toList();
        }
    }

    /**
     * What one column of a chunk costs, apart from assigning its values to rows.
     *
     * @param firstOccurrenceBits the part of {@code bits} that was spent on new keys and values
     * @param orderBits the cost of that assignment if all rows were distinguishable
     * @param modeShare the share of the rows that have the most frequent value of their partition
     */
    public record ColumnSize(
            int column,
            List<Integer> inputs,
            double bits,
            double firstOccurrenceBits,
            double orderBits,
            double modeShare) {}

    /** The sizes of a chunk's added columns, and the bits that the free row order saves. */
    public record ChunkSize(List<ColumnSize> columns, double rowOrderBits) {}

    /** The plan for a sample, and the size of each of its chunks. */
    public record Measurement(TablePlan plan, List<ChunkSize> sizes) {}

    private MultisetCodec(RangeCoder coder, Schema schema, TablePlan tablePlan) {
        this.coder = coder;
        this.schema = schema;
        this.stages = new StageCoder(coder, 0);
        this.tablePlan = tablePlan;
        this.learned = new LearnedModels(coder);
        this.mappings = listMappings(learned, schema);
    }

    public static MultisetCodec createEncoder(Schema schema, TablePlan tablePlan) {
        return new MultisetCodec(RangeCoder.createEncoder(), schema, tablePlan);
    }

    public static MultisetCodec createDecoder(Schema schema) {
        return new MultisetCodec(RangeCoder.createDecoder(ByteBuffer.allocate(0)), schema, TablePlan.EMPTY);
    }

    /** Starts a further transfer of the same table, in which the columns keep their models. Returns this codec. */
    public MultisetCodec continueWith(Schema nextSchema, TablePlan nextPlan) {
        schema = nextSchema;
        tablePlan = nextPlan;
        mappings = listMappings(learned, schema);
        models = List.of();
        plannedRowCount = 0;
        firstColumns = new long[0][];
        return this;
    }

    /** Frees the buffers of the chunks, and returns an estimate of the bytes that the models occupy. */
    public long trimHeap() {
        stages = new StageCoder(coder, 0);
        firstColumns = new long[0][];
        return learned.estimateHeapBytes();
    }

    /** Returns the encoder's plan, which a later transfer of the same columns can use. */
    public TablePlan getPlan() {
        return tablePlan;
    }

    /** {@code rows} has at least one row, with the given columns and then the added ones. */
    public byte[] encode(ColumnBatch rows) {
        MultisetDigest digest = new MultisetDigest(rows.rowCount());
        if (schema.givenCount() > 0) {
            codeDigest("given", digest.addColumns(rows.columns().subList(0, schema.givenCount())));
        }
        long[][] columns = toIntegers(rows);
        codeColumns(columns, updatePlans(columns));
        codeDigest("decoded", digest.addColumns(rows.columns().subList(schema.givenCount(), columns.length)));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        coder.finish(output);
        return output.toByteArray();
    }

    /** Returns all columns, in any row order. Throws DATA_CORRUPTED if {@code given} differs from the encoder's rows. */
    public ColumnBatch decode(byte[] chunk, ColumnBatch given) {
        coder.startReading(ByteBuffer.wrap(chunk));
        MultisetDigest digest = new MultisetDigest(given.rowCount());
        if (schema.givenCount() > 0) {
            codeDigest("given", digest.addColumns(given.columns()));
        }
        long[][] columns = toIntegers(given);
        codeColumns(columns, List.of());
        List<ColumnVector> vectors = new ArrayList<>(given.columns());
        for (int column = schema.givenCount(); column < columns.length; column++) {
            vectors.add(mappings.get(column).toVector(columns[column]));
        }
        codeDigest("decoded", digest.addColumns(vectors.subList(schema.givenCount(), columns.length)));
        return new ColumnBatch(given.rowCount(), vectors);
    }

    /** Plans on all of some successive chunks, and returns the size of each. No chunk may be empty. A column whose key
     * does not recur, such as the channel of a receipt, has a second size at the end of the list, without that key.
     */
    public static Measurement measureSample(Schema schema, List<ColumnBatch> chunks) {
        ColumnBatch rows = ColumnBatch.concatenate(chunks);
        MultisetCodec planner = createEncoder(schema, TablePlan.EMPTY);
        List<StagePlan> plans = planner.choosePlans(planner.toIntegers(rows));
        MultisetCodec codec = createEncoder(schema, TablePlan.EMPTY);
        codec.codePlans(plans);
        List<PartitionModel> models = new ArrayList<>(codec.models);
        for (StagePlan plan : plans) {
            Stage stage = plan.stage();
            if (stage.hasOption(Stage.SHARED_STATE)) {
                models.add(new StagePlan(
                                Stage.of(stage.column(), Stage.Kind.HISTOGRAM, stage.date(), Stage.NONE),
                                List.of(),
                                1,
                                0,
                                0,
                                plan.capacity())
                        .createModel(codec.coder));
            }
        }
        codec.models = models;
        return new Measurement(
                planner.getPlan(), chunks.stream().map(codec::measureSize).toList());
    }

    private static List<ColumnMapping> listMappings(LearnedModels learned, Schema schema) {
        return IntStream.range(0, schema.columns().size())
                .mapToObj(index -> learned.getMapping(schema, index))
                .toList();
    }

    private ChunkSize measureSize(ColumnBatch rows) {
        startChunk(toIntegers(rows), Stage.NONE);
        List<ColumnSize> sizes = new ArrayList<>();
        for (PartitionModel model : models) {
            Stage stage = model.plan.stage();
            double startBits = coder.getBitCount();
            mappings.get(stage.column()).codeParameters(coder);
            model.firstOccurrenceBits = coder.getBitCount() - startBits;
            stages.codeMultisets(model);
            sizes.add(new ColumnSize(
                    stage.column(),
                    stage.getInputs(),
                    coder.getBitCount() - startBits,
                    model.firstOccurrenceBits,
                    stages.getOrderBits(),
                    stages.getModeShare()));
        }
        return new ChunkSize(
                sizes,
                stages.getRowOrderBits(
                        sizes.stream().map(ColumnSize::column).distinct().toList()));
    }

    private void startChunk(long[][] columns, int descendingColumn) {
        int rowCount = columns[0].length;
        if (stages.getCapacity() < rowCount) {
            stages = new StageCoder(coder, rowCount + rowCount / 4);
        }
        stages.startChunk(columns, descendingColumn);
    }

    /** Columns that the batch lacks are zeros. */
    private long[][] toIntegers(ColumnBatch rows) {
        long[][] columns = new long[mappings.size()][];
        Arrays.setAll(
                columns,
                column -> column < rows.columns().size()
                        ? mappings.get(column).toIntegers(rows.columns().get(column))
                        : new long[rows.rowCount()]);
        return columns;
    }

    /**
     * Returns nothing if the plans stay. They change for a chunk that is far larger than the one they were chosen on.
     * One date does not show which values recur, so a plan from one date is chosen again on two chunks.
     */
    private List<StagePlan> updatePlans(long[][] columns) {
        long[][] earlier = firstColumns;
        firstColumns = new long[0][];
        if (earlier.length > 0) {
            tablePlan = TablePlan.EMPTY;
            Arrays.setAll(
                    earlier,
                    column -> LongStream.concat(LongStream.of(earlier[column]), LongStream.of(columns[column]))
                            .toArray());
            return choosePlans(earlier);
        }
        if (columns[0].length <= REPLAN_FACTOR * plannedRowCount) {
            return List.of();
        }
        List<StagePlan> plans = choosePlans(columns);
        firstColumns = tablePlan.isFromOneDate() ? columns.clone() : firstColumns;
        return plans;
    }

    private List<StagePlan> choosePlans(long[][] columns) {
        int rowCount = columns[0].length;
        plannedRowCount = rowCount;
        long[] dates = schema.dateIndex() < 0 ? new long[0] : columns[schema.dateIndex()];
        List<ColumnProfile> profiles = IntStream.range(0, columns.length)
                .mapToObj(column ->
                        new ColumnProfile(columns[column], mappings.get(column).findNullValue(), dates))
                .toList();
        List<Stage> chosen = tablePlan.findStages(schema).orElse(List.of());
        if (chosen.isEmpty() || rowCount > REPLAN_FACTOR * tablePlan.getRowCount()) {
            chosen = StageSearch.chooseStages(schema.getTypes(), profiles, schema.givenCount(), schema.dateIndex());
            tablePlan = new TablePlan(
                    schema.columns(),
                    chosen,
                    rowCount,
                    dates.length > 0 && profiles.get(schema.dateIndex()).entropyBits < 0.5);
        }
        return chosen.stream()
                .map(stage -> learned.findPlan(schema.columns(), stage, rowCount / REPLAN_FACTOR + 1)
                        .orElseGet(() -> StagePlan.create(stage, profiles)))
                .toList();
    }

    private void codeColumns(long[][] columns, List<StagePlan> newPlans) {
        codePlans(newPlans);
        startChunk(columns, schema.dateIndex());
        BitSet knownColumns = new BitSet();
        knownColumns.set(0, schema.givenCount());
        for (PartitionModel model : models) {
            int column = model.plan.stage().column();
            mappings.get(column).codeParameters(coder);
            stages.codeColumn(model, knownColumns);
            knownColumns.set(column);
        }
    }

    /** A model whose plan is unchanged keeps what it has learned. */
    private void codePlans(List<StagePlan> newPlans) {
        if (coder.codeFlag(!newPlans.isEmpty())) {
            List<PartitionModel> newModels = new ArrayList<>();
            for (int index = 0; index < mappings.size() - schema.givenCount(); index++) {
                StagePlan plan =
                        (coder.isDecoder() ? StagePlan.PLACEHOLDER : newPlans.get(index)).code(coder, mappings.size());
                newModels.add(learned.getModel(schema.columns(), plan, plannedRowCount));
            }
            newModels.forEach(model -> model.linkModels(newModels));
            models = newModels;
        }
    }

    private void codeDigest(String kind, long actual) {
        long expected = coder.codeUniform(actual, -1);
        if (actual != expected) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "The %s rows differ from the site's: digest=%x, expected %x".formatted(kind, actual, expected));
        }
    }
}
