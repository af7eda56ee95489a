package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Estimates the bits per row of a stage by coding a sample, as if all rows were distinguishable. What the free row order
 * saves is the same for every plan, so these estimates compare plans correctly.
 */
final class StageEstimator {
    private static final int MIN_SAMPLE_ROWS = 1024;
    private static final int MAX_SAMPLE_ROWS = 6144;
    private static final int RANGE_COUNT = 24;

    /** Most values are new in a small sample. This share of their extra cost is ignored if they recur elsewhere. */
    private static final double AMORTIZED_SHARE = 0.3;

    private final List<ColumnProfile> profiles;
    private final int rowCount;
    private final int sampleRowCount;
    private final RangeCoder coder = RangeCoder.createEncoder();
    private final Map<Integer, Sample> samples = new HashMap<>();
    private final Map<Stage, Double> estimates = new HashMap<>();

    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    private record Sample(int[] rows, double[] entropyBits, StageCoder stages) {}

    StageEstimator(List<ColumnProfile> profiles) {
        this.profiles = profiles;
        rowCount = profiles.getFirst().values.length;
        sampleRowCount = Math.clamp(
                Math.min(rowCount / 8, 16 * MAX_SAMPLE_ROWS / profiles.size()), MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS);
    }

    double estimateBits(Stage stage) {
        return estimates.computeIfAbsent(stage, this::codeSample);
    }

    private double codeSample(Stage stage) {
        boolean isByValue = stage.kind() == Stage.Kind.HISTOGRAM
                || (stage.kind() == Stage.Kind.DELTA && !hasManyValues(stage.key()) && stage.offset() == Stage.NONE);
        int sampleColumn = isByValue ? stage.column() : stage.key();
        Sample sample =
                samples.computeIfAbsent(hasManyValues(sampleColumn) ? sampleColumn : Stage.NONE, this::createSample);
        double startBits = coder.getBitCount();
        PartitionModel model = StagePlan.create(stage, profiles).createModel(coder);
        sample.stages.codeMultisets(model);
        if (stage.kind() == Stage.Kind.REPEAT
                && stage.hasOption(Stage.SHARED_STATE)
                && profiles.get(stage.column()).isRecurringKey) {
            startBits += AMORTIZED_SHARE * model.firstOccurrenceBits;
        } else if (stage.base() != Stage.NONE) {
            // A cost predicts the first amount of a product better than a quantity does, but not the many later ones.
            startBits += Math.clamp(3 - 3.0 * model.getKeyCount() / sample.stages.getPartitionCount(), 0, 0.9)
                    * model.firstOccurrenceBits;
        }
        double bits = (coder.getBitCount() - startBits + sample.stages.getOrderBits()) / sample.rows.length;
        if (isByValue && hasManyValues(sampleColumn)) {
            bits += stage.date() == Stage.NONE
                    ? Logarithms.log2((float) rowCount / sample.rows.length)
                    : profiles.get(stage.date()).getSelectionBits(sample.rows);
        }
        // Samples differ in how many rare values they have. The column's entropy in each corrects for that.
        return bits * (profiles.get(stage.column()).entropyBits + 0.01) / (sample.entropyBits[stage.column()] + 0.01);
    }

    private boolean hasManyValues(int column) {
        if (column == Stage.NONE || rowCount <= sampleRowCount) {
            return false;
        }
        ColumnProfile profile = profiles.get(column);
        return rowCount / profile.distinctCount < sampleRowCount / RANGE_COUNT
                && profile.getCount(profile.mode) < 0.7 * rowCount;
    }

    /** Returns one random row from each of some equal stretches. */
    private int[] sampleRows(int count) {
        Random random = new Random(1);
        return IntStream.range(0, count)
                .map(index -> random.nextInt(
                        (int) ((long) index * rowCount / count), (int) ((index + 1L) * rowCount / count)))
                .toArray();
    }

    private Sample createSample(int column) {
        int count = Math.min(rowCount, sampleRowCount);
        int[] rows =
                column == Stage.NONE ? sampleRows(count) : profiles.get(column).sampleValueRanges(count, RANGE_COUNT);
        long[][] columns = new long[profiles.size()][];
        double[] entropyBits = new double[columns.length];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = ColumnVector.Longs.of(profiles.get(index).values)
                    .selectRows(rows)
                    .getValues();
            entropyBits[index] = profiles.get(index).getEntropyBits(rows);
        }
        return new Sample(rows, entropyBits, new StageCoder(coder, rows.length).startChunk(columns, Stage.NONE));
    }
}
