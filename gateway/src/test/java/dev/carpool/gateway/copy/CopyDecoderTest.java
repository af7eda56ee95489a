package dev.carpool.gateway.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.TokenCursor;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CopyDecoderTest {
    private static final List<Field> FIELDS = List.of(new Field("id", WireType.TEXT), new Field("name", WireType.TEXT));
    private static final String CSV = "id,name\n1,Málaga\n2,\"a \"\"b\"\",\nc\"\n3,\n4,\"\"\n";
    private static final String ROWS = "[[1, Málaga], [2, a \"b\",\nc], [3, null], [4, ]]";

    static Stream<Arguments> listEquivalentFiles() {
        return Stream.of(
                Arguments.of("CSV HEADER", encode(CSV)),
                Arguments.of("CSV HEADER", encode(CSV.strip())),
                Arguments.of("(FORMAT csv, HEADER match)", encode("\uFEFF" + CSV.replaceAll("\n(?!c)", "\r\n"))),
                Arguments.of("CSV HEADER", encode(CSV.replaceAll("\n(?!c)", "\r"))),
                Arguments.of("CSV HEADER", encode(CSV + "\\.\nignored")),
                Arguments.of(
                        "CSV HEADER DELIMITER ';' ENCODING 'WIN1252'",
                        CSV.replaceAll(",(?!\nc)", ";").getBytes(StandardCharsets.ISO_8859_1)),
                Arguments.of("", encode("1\tM\\303\\xa1laga\n2\ta \"b\",\\nc\n3\t\\N\n4\t\n")));
    }

    @ParameterizedTest
    @MethodSource("listEquivalentFiles")
    void rowsDoNotDependOnTheFormOfTheFileOrOnTheSizeOfTheMessages(String options, byte[] data) {
        for (int messageSize = 1; messageSize <= data.length; messageSize++) {
            assertThat(decodeRows(options, data, messageSize)).hasToString(ROWS);
        }
    }

    static Stream<Arguments> listRefusedFiles() {
        return Stream.of(
                Arguments.of(CSV.getBytes(StandardCharsets.UTF_16), "UTF-16"),
                Arguments.of(CSV.getBytes(StandardCharsets.UTF_16LE), "UTF-16"),
                Arguments.of(CSV.getBytes(StandardCharsets.ISO_8859_1), "ENCODING 'WIN1252'"),
                Arguments.of(encode("PK\3\4"), "workbook"),
                Arguments.of(encode("id;name\n1;a\n"), "DELIMITER ';'"),
                Arguments.of(encode("Name,ID\na,1\n"), "in the order [Name, ID]"),
                Arguments.of(encode(CSV + "\n"), "the line is empty"),
                Arguments.of(encode(CSV + "5,\"a"), "unterminated"));
    }

    @ParameterizedTest
    @MethodSource("listRefusedFiles")
    void refusalNamesItsCause(byte[] data, String expectedText) {
        assertThatThrownBy(() -> decodeRows("CSV HEADER", data, data.length)).hasMessageContaining(expectedText);
    }

    @Test
    void forcedOptionsDecideWhichEmptyValuesAreNull() {
        assertThat(decodeRows("(FORMAT csv, FORCE_NULL (id), FORCE_NOT_NULL (name))", encode("\"\",\n"), 9))
                .hasToString("[[null, ]]");
    }

    @Test
    void lastCsvLineIsAnEndMarkerOnlyWithALineEnd() {
        assertThat(decodeRows("CSV", encode("1,a\n\\.\n"), 9)).hasToString("[[1, a]]");
        CopyDecoder decoder = new CopyDecoder(
                parseFormat("CSV"),
                FIELDS.subList(0, 1),
                new ArrayDeque<>(List.of(ByteBuffer.wrap(encode("\\."))))::poll);
        assertThat(decoder.readRow()).containsExactly("\\.");
    }

    @Test
    void byteOrderMarkContradictsAnotherEncoding() {
        assertThatThrownBy(() -> decodeRows("CSV ENCODING 'LATIN1'", encode("\uFEFF1,Málaga\n"), 9))
                .hasMessageContaining("byte order mark");
    }

    @Test
    void endlessQuotedValueIsRefused() {
        CopyDecoder decoder =
                new CopyDecoder(parseFormat("CSV"), FIELDS, () -> ByteBuffer.wrap(encode("\"" + "x".repeat(1 << 16))));

        assertThatThrownBy(decoder::readRow).hasMessageContaining("a closing quote may be missing");
    }

    private static List<List<String>> decodeRows(String options, byte[] data, int messageSize) {
        Iterator<ByteBuffer> messages = IntStream.iterate(
                        0, offset -> offset < data.length, offset -> offset + messageSize)
                .mapToObj(offset -> ByteBuffer.wrap(data, offset, Math.min(messageSize, data.length - offset)))
                .iterator();
        CopyDecoder decoder =
                new CopyDecoder(parseFormat(options), FIELDS, () -> messages.hasNext() ? messages.next() : null);
        return Stream.generate(decoder::readRow).takeWhile(Objects::nonNull).toList();
    }

    private static CopyFormat parseFormat(String options) {
        return CopyFormat.parse(new TokenCursor(options, Lexer.tokenize(options)), true);
    }

    private static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
