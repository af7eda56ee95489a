package dev.carpool.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Jackson is the reference for both directions. */
class PageValuesTest {
    private static final ResultPage.Key KEY = new ResultPage.Key("result", 0);
    private static final List<String> PIECES = List.of(
            "a", "n", "u", "null", "[", "]", ",", "\"", "\\", "/", "\n", "\t", "\b", "\0", "\037", "\177", "é", "€",
            "😀");

    @Test
    void readsAndWritesTheSameRowsAsJackson() {
        Random random = new Random(1);
        PageWriter writer = new PageWriter();
        for (int pageIndex = 0; pageIndex < 500; pageIndex++) {
            int columnCount = random.nextInt(4);
            List<List<String>> rows = Stream.generate(() -> Stream.generate(() -> createValue(random))
                            .limit(columnCount)
                            .toList())
                    .limit(random.nextInt(30))
                    .toList();
            rows.forEach(row -> writeRow(writer, row));
            List<List<String>> written = decodeRows(ResultPage.compressJson(writer.finishPage()));

            assertThat(written).isEqualTo(rows);
            for (List<List<String>> source : List.of(rows, written, decodeRows(ResultPage.encodeRows(rows)))) {
                assertThat(readRows(PageValues.fromRows(source), columnCount)).isEqualTo(rows);
            }
        }
    }

    private static String createValue(Random random) {
        return random.nextInt(5) == 0
                ? null
                : random.ints(random.nextInt(5), 0, PIECES.size())
                        .mapToObj(PIECES::get)
                        .collect(Collectors.joining());
    }

    private static void writeRow(PageWriter writer, List<String> row) {
        writer.startRow();
        for (String value : row) {
            if (value == null) {
                writer.addNull();
            } else {
                byte[] bytes = (value + "x").getBytes(StandardCharsets.UTF_8);
                assertThat(writer.addText(bytes, bytes.length - 1)).isEqualTo(value.length());
            }
        }
        writer.finishRow();
    }

    private static List<List<String>> decodeRows(byte[] payload) {
        return ResultPage.create(KEY, 0, payload).decodeRows(KEY, 0);
    }

    private static List<List<String>> readRows(PageValues values, int columnCount) {
        return IntStream.range(0, values.getRowCount())
                .mapToObj(row -> IntStream.range(row * columnCount, (row + 1) * columnCount)
                        .mapToObj(index -> values.isNull(index) ? null : values.getText(index))
                        .toList())
                .toList();
    }
}
