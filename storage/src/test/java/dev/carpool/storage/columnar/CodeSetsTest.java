package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.transport.codec.ColumnBatch;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares sets of codes with {@link BitSet}s, while their lists become bitmaps and the number of codes grows. */
class CodeSetsTest {
    private final Random random = new Random(Long.getLong("carpool.seed", 1));

    @ParameterizedTest
    @CsvSource({"1, 50", "3, 100000", "128, 20000", "129, 20000", "700, 3000"})
    void unionsMatchBitSets(int groupCount, int codeCount) {
        List<BitSet> expected = createBitSets(groupCount);
        CodeSets union = new CodeSets();
        union.reserve(groupCount, codeCount);
        for (int part = 0; part < 4; part++) {
            CodeSets sets = createSets(expected, 1 + random.nextInt(codeCount));
            for (int group = 0; group < groupCount; group++) {
                union.takeSet(group, sets, group);
            }
        }
        int omittedCode = expected.getFirst().nextSetBit(0);
        expected.forEach(codes -> codes.clear(omittedCode));

        List<BitSet> actual = createBitSets(groupCount);
        GroupedValues values =
                new GroupedValues(new ColumnBatch(0, List.of()), union.toWords(code -> code, omittedCode));
        long[] codes = values.getColumn(0);
        values.forEachBit((row, group) -> actual.get(group).set((int) codes[row]));

        assertThat(actual).isEqualTo(expected);
        assertThat(union.countCodes(omittedCode))
                .containsExactly(
                        expected.stream().mapToLong(BitSet::cardinality).toArray());
    }

    /** Adds the same codes to expected. The first groups get most of them. */
    private CodeSets createSets(List<BitSet> expected, int codeCount) {
        CodeSets sets = new CodeSets();
        for (int step = 1; step <= 300; step++) {
            int reservedCount = Math.ceilDiv(codeCount * step, 300);
            sets.reserve(expected.size(), reservedCount);
            int group = step == 1 ? 0 : random.nextInt(1 + random.nextInt(1 + random.nextInt(expected.size())));
            long[] codes =
                    random.longs(1 + random.nextInt(100), 0, reservedCount).toArray();
            sets.addCodes(group, codes, codes.length);
            for (long code : codes) {
                expected.get(group).set((int) code);
            }
        }
        return sets;
    }

    private static List<BitSet> createBitSets(int count) {
        return Stream.generate(BitSet::new).limit(count).toList();
    }
}
