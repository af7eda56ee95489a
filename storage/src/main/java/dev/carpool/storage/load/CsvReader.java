package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.version.StagingTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file with a header. As in PostgreSQL, an empty field is NULL unless it is quoted text. */
final class CsvReader {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_HEADER_LINE = 20;

    private final Path file;
    private final RowParser parser;
    private final TableSchema table;
    private final RegionalFormats regionalFormats = new RegionalFormats();

    /**
     * The header, and the dialect that it reveals.
     *
     * @param line counts from 1
     * @param isPadded whether a space follows each separator
     * @param isAllQuoted whether even numbers are quoted, so that quotes cannot tell empty text from NULL
     */
    private record HeaderLine(Header header, int line, char separator, boolean isPadded, boolean isAllQuoted) {}

    CsvReader(Path file, RowParser parser) {
        this.file = file;
        this.parser = parser;
        this.table = parser.getTable();
    }

    /** Stages the rows, and returns their relation. */
    String read(StagingTable staging) throws IOException, SQLException {
        HeaderLine header = findHeader();
        long line = header.line();
        try (BufferedReader reader = openReader()) {
            List<Integer> fieldIndexes = header.header().getFieldIndexes(table);
            for (int index = 0; index < header.line(); index++) {
                reader.readLine();
            }
            line++;
            CSVParser records = createFormat(header).parse(reader);
            for (CSVRecord record : records) {
                if (!isBlankRow(record)) {
                    staging.append(parser.parseRow(getValues(record, header, fieldIndexes, line)), line);
                }
                line = header.line() + records.getCurrentLineNumber() + 1;
            }
        } catch (CarpoolException e) {
            throw new CarpoolException(e.getCode(), "line %d: %s".formatted(line, e.getMessage()), e);
        } catch (UncheckedIOException e) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "line %d: a quoted field is not closed, or is followed by other characters".formatted(line),
                    e);
        }
        regionalFormats.checkUnambiguous();
        return staging.finish();
    }

    /** The header is the first line, and its separator the one, that names the most columns. Titles may precede it. */
    private HeaderLine findHeader() throws IOException {
        HeaderLine best = null;
        long bestMatchCount = 0;
        try (BufferedReader reader = openReader()) {
            List<String> lines = reader.lines().limit(MAX_HEADER_LINE).toList();
            for (int index = 0;
                    index < lines.size() && bestMatchCount < table.columns().size();
                    index++) {
                for (char separator : SEPARATORS) {
                    Header header = parseHeader(lines.get(index), separator);
                    long matchCount = header.countMatches(table);
                    if (matchCount > bestMatchCount) {
                        int separatorCount = header.names().size() - 1;
                        boolean isPadded = separatorCount > 0
                                && countOccurrences(lines.get(index), separator + " ") == separatorCount;
                        boolean isAllQuoted = separatorCount > 0
                                && lines.stream()
                                        .skip(index)
                                        .limit(2)
                                        .allMatch(text ->
                                                countOccurrences(text, "\"" + separator + "\"") == separatorCount);
                        best = new HeaderLine(header, index + 1, separator, isPadded, isAllQuoted);
                        bestMatchCount = matchCount;
                    }
                }
            }
        }
        if (best == null) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "line 1: expected a header with the columns %s, separated by commas, semicolons, tabs or pipes"
                            .formatted(table.columns().stream()
                                    .map(ColumnSchema::name)
                                    .toList()));
        }
        return best;
    }

    private static Header parseHeader(String line, char separator) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .setLenientEof(true)
                .setTrailingData(true)
                .get();
        try (CSVParser records = CSVParser.parse(line, format)) {
            return new Header(records.stream().flatMap(CSVRecord::stream).toList());
        }
    }

    /** Spreadsheets write empty rows as separators only. They are data only if they are valid as a row of NULLs. */
    private boolean isBlankRow(CSVRecord record) {
        return record.stream().allMatch(field -> field == null || field.isBlank())
                && (record.size() < table.columns().size()
                        || table.columns().stream().anyMatch(column -> !column.isNullable()));
    }

    private List<@Nullable String> getValues(
            CSVRecord record, HeaderLine headerLine, List<Integer> fieldIndexes, long line) {
        Header header = headerLine.header();
        for (int index = 0; index < Math.max(record.size(), header.names().size()); index++) {
            boolean isNamed =
                    index < header.names().size() && !header.names().get(index).isBlank();
            boolean isSurplus = index >= header.names().size() && record.get(index) != null;
            if (isSurplus || (isNamed && index >= record.size())) {
                throw new CarpoolException(
                        ErrorCode.BAD_COPY_FILE_FORMAT,
                        "the row has %d fields, but the header has %d"
                                .formatted(record.size(), header.names().size()));
            }
        }
        List<@Nullable String> values = new ArrayList<>(fieldIndexes.size());
        for (int index = 0; index < fieldIndexes.size(); index++) {
            String field = record.get(fieldIndexes.get(index));
            ColumnSchema column = table.columns().get(index);
            boolean isQuotedNull = headerLine.isAllQuoted() && "".equals(field) && column.isNullable();
            values.add(field == null || isQuotedNull ? null : toPostgresText(field, column, line));
        }
        return values;
    }

    private @Nullable String toPostgresText(String field, ColumnSchema column, long line) {
        if (field.indexOf('\0') >= 0) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "column \"%s\": the value is not valid text; save the file as UTF-8".formatted(column.name()));
        }
        SqlType.Kind kind = column.type().kind();
        if (kind == SqlType.Kind.TEXT || kind == SqlType.Kind.VARCHAR) {
            return field;
        }
        return field.isBlank() ? null : regionalFormats.convert(field.strip(), column, line);
    }

    private static int countOccurrences(String text, String part) {
        return (text.length() - text.replace(part, "").length()) / part.length();
    }

    private static CSVFormat createFormat(HeaderLine header) {
        // With this quote mode, only an unquoted empty field equals the null string.
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(header.separator())
                .setIgnoreSurroundingSpaces(header.isPadded())
                .setNullString("")
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
    }

    /** An invalid byte decodes to NUL, so that it is reported with its line and column. */
    private BufferedReader openReader() throws IOException {
        BOMInputStream input = BOMInputStream.builder()
                .setPath(file)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : StandardCharsets.UTF_8;
        return new BufferedReader(new InputStreamReader(
                input,
                charset.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0")));
    }
}
