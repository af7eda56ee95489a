package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.version.SortedRuns;
import dev.carpool.storage.version.StagingTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
    private final CsvOptions options;
    private final HeaderLine headerLine;
    private final List<Integer> fieldIndexes;
    private final List<Integer> omittedIndexes;
    private final List<Integer> emptyFieldIndexes;
    private final RegionalDates dates;
    private final RegionalNumbers numbers;
    private boolean isScanned;
    private @Nullable Boolean isAllQuoted;

    /**
     * The header, and the dialect that it reveals.
     *
     * @param line counts from 1
     * @param isPadded whether a space follows each separator
     */
    private record HeaderLine(Header header, int line, char separator, boolean isPadded) {}

    private interface RowConsumer {
        void accept(CSVRecord record, long line) throws SQLException;
    }

    CsvReader(Path file, RowParser parser, CsvOptions options, ImportOmissions omissions) throws IOException {
        this.file = file;
        this.parser = parser;
        this.table = parser.getTable();
        this.options = options;
        this.headerLine = findHeader();
        this.fieldIndexes = headerLine.header().getFieldIndexes(table, omissions);
        this.omittedIndexes = Header.getOmittedIndexes(fieldIndexes);
        this.emptyFieldIndexes = headerLine.header().getEmptyFieldIndexes(table);
        this.dates = new RegionalDates(options, this::scanConventions);
        this.numbers = new RegionalNumbers(options, this::scanConventions, this::isPointDefault);
    }

    /** Stages the rows, and returns their relation. */
    String read(StagingTable staging) throws IOException, SQLException {
        readRows((record, line) -> staging.append(parser.parseRow(getValues(record, line), omittedIndexes), line));
        return staging.finish();
    }

    /** Inserts the rows without their line numbers. */
    void read(SortedRuns runs) throws IOException, SQLException {
        readRows((record, line) -> runs.addRow(parser.parseRow(getValues(record, line), omittedIndexes)));
        runs.insertRun();
    }

    private void readRows(RowConsumer consumer) throws IOException, SQLException {
        long line = headerLine.line() + 1L;
        try (BufferedReader reader = openReader()) {
            for (int index = 0; index < headerLine.line(); index++) {
                reader.readLine();
            }
            CSVParser records = createFormat(headerLine).parse(reader);
            for (CSVRecord record : records) {
                if (!isBlankRow(record) || isNullRow(record)) {
                    checkFieldCount(record);
                    checkUnnamedFields(record);
                    consumer.accept(record, line);
                }
                line = headerLine.line() + records.getCurrentLineNumber() + 1;
            }
        } catch (CarpoolException e) {
            // An error of scanConventions already has its own line.
            throw String.valueOf(e.getMessage()).startsWith("line ")
                    ? e
                    : new CarpoolException(e.getCode(), "line %d: %s".formatted(line, e.getMessage()), e);
        } catch (UncheckedIOException e) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "line %d: a quoted field is not closed, or is followed by other characters".formatted(line),
                    e);
        }
    }

    /** Reads the file a second time, when an ambiguous value precedes all values that could decide it. */
    private void scanConventions() {
        if (isScanned) {
            return;
        }
        isScanned = true;
        try {
            readRows((record, line) -> {
                for (int index = 0; index < fieldIndexes.size(); index++) {
                    ColumnSchema column = table.columns().get(index);
                    String field = getField(record, index);
                    if (field != null && isNumber(column)) {
                        numbers.observe(stripSpaces(field), column, line);
                    } else if (field != null && isDate(column)) {
                        dates.observe(stripSpaces(field), column, line);
                    }
                }
            });
        } catch (IOException | SQLException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, e.toString(), e);
        }
    }

    /**
     * Programs write 1.200 for 1.2, in the format of PostgreSQL's COPY. A spreadsheet that writes it for 1200 separates
     * the fields with semicolons or tabs, since its locale needs the comma for decimals.
     */
    private boolean isPointDefault(ColumnSchema column) {
        boolean holdsThreeDecimals =
                !column.type().isExactNumber() || column.type().scale() >= 3;
        return !dates.hasDottedDates()
                && (headerLine.separator() == ',' || (headerLine.separator() != ';' && holdsThreeDecimals));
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
                        best = new HeaderLine(header, index + 1, separator, isPadded);
                        bestMatchCount = matchCount;
                    }
                }
            }
            if ((best == null ? lines : best.header().names()).stream().anyMatch(text -> text.contains("\0"))
                    && bestMatchCount < table.columns().size()) {
                throw new CarpoolException(ErrorCode.BAD_COPY_FILE_FORMAT, "header: " + describeEncodingError());
            }
        }
        if (best == null) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "line 1: expected a header with the columns %s, separated by commas, semicolons, tabs or pipes"
                            .formatted(table.columns().stream()
                                    .map(ColumnSchema::declaredName)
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

    /** Spreadsheets write empty rows as separators only. Blank text is a value, unless another field of its row lacks one. */
    private boolean isBlankRow(CSVRecord record) {
        return record.stream().allMatch(field -> field == null || field.isBlank())
                && (!isValidBlankRow(record) || streamImportedIndexes().allMatch(index -> isBlankNull(record, index)));
    }

    /** COPY writes a row of NULLs exactly as editors and spreadsheets write an empty row, so only the operator can decide. */
    private boolean isNullRow(CSVRecord blankRecord) {
        if (!isValidBlankRow(blankRecord)) {
            return false;
        }
        if (options.emptyRows() == null) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "the row is ambiguous: it may be empty, or a row of NULLs; set import.empty_rows to skip or keep");
        }
        return options.emptyRows() == CsvOptions.EmptyRows.KEEP;
    }

    private boolean isValidBlankRow(CSVRecord record) {
        boolean isBlankLine = record.size() == 1 && headerLine.header().names().size() > 1;
        return !isBlankLine
                && streamImportedIndexes()
                        .allMatch(index -> fieldIndexes.get(index) < record.size()
                                && (table.columns().get(index).isNullable() || !isBlankNull(record, index)));
    }

    /** Returns whether a blank field stands for NULL. */
    private boolean isBlankNull(CSVRecord record, int columnIndex) {
        String field = getField(record, columnIndex);
        ColumnSchema column = table.columns().get(columnIndex);
        return field == null || !column.type().isString() || isQuotedNull(field, column);
    }

    private boolean isQuotedNull(String field, ColumnSchema column) {
        return field.isEmpty() && column.isNullable() && isAllQuoted();
    }

    private IntStream streamImportedIndexes() {
        return IntStream.range(0, fieldIndexes.size()).filter(index -> fieldIndexes.get(index) != Header.OMITTED);
    }

    /** Returns whether the file quotes even numbers and missing values, so that quotes cannot tell empty text from NULL. */
    private boolean isAllQuoted() {
        if (isAllQuoted == null) {
            try (BufferedReader reader = openReader()) {
                for (int index = 1; index < headerLine.line(); index++) {
                    reader.readLine();
                }
                isAllQuoted = headerLine.header().names().size() > 1
                        && CsvQuoting.isAllQuoted(reader, headerLine.separator(), headerLine.header());
            } catch (IOException e) {
                throw new CarpoolException(ErrorCode.IO_ERROR, e.toString(), e);
            }
        }
        return isAllQuoted;
    }

    private void checkFieldCount(CSVRecord record) {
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
    }

    private void checkUnnamedFields(CSVRecord record) {
        for (int index : emptyFieldIndexes) {
            String field = index < record.size() ? record.get(index) : null;
            if (field != null && !field.isBlank()) {
                throw new CarpoolException(
                        ErrorCode.BAD_COPY_FILE_FORMAT,
                        "field %d has a value, but no name in the header; name it, or quote the value that contains a separator"
                                .formatted(index + 1));
            }
        }
    }

    private @Nullable String getField(CSVRecord record, int columnIndex) {
        int fieldIndex = fieldIndexes.get(columnIndex);
        return fieldIndex == Header.OMITTED ? null : record.get(fieldIndex);
    }

    private List<@Nullable String> getValues(CSVRecord record, long line) {
        List<@Nullable String> values = new ArrayList<>(fieldIndexes.size());
        for (int index = 0; index < fieldIndexes.size(); index++) {
            String field = getField(record, index);
            ColumnSchema column = table.columns().get(index);
            values.add(field == null || isQuotedNull(field, column) ? null : toPostgresText(field, column, line));
        }
        return values;
    }

    private @Nullable String toPostgresText(String field, ColumnSchema column, long line) {
        try {
            if (field.indexOf('\0') >= 0) {
                throw new CarpoolException(ErrorCode.BAD_COPY_FILE_FORMAT, describeEncodingError());
            }
            SqlType.Kind kind = column.type().kind();
            if (kind == SqlType.Kind.TEXT || kind == SqlType.Kind.VARCHAR) {
                return field;
            }
            String text = stripSpaces(field);
            if (text.isEmpty()) {
                return null;
            }
            return isNumber(column)
                    ? numbers.convert(text, column, line)
                    : isDate(column) ? dates.convert(text, column, line) : text;
        } catch (CarpoolException e) {
            throw RowParser.addColumnName(e, column);
        }
    }

    private String describeEncodingError() {
        return "the text is not valid %s; save the file as UTF-8, or set import.encoding, for example to windows-1252"
                .formatted(options.encoding());
    }

    /** Spreadsheets write no-break spaces between thousands and before AM and PM. */
    private static String stripSpaces(String field) {
        return field.replace('\u00A0', ' ').replace('\u202F', ' ').strip();
    }

    private static boolean isNumber(ColumnSchema column) {
        return switch (column.type().kind()) {
            case NUMERIC, REAL, DOUBLE, SMALLINT, INTEGER, BIGINT -> true;
            default -> false;
        };
    }

    private static boolean isDate(ColumnSchema column) {
        return switch (column.type().kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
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
        Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : options.encoding();
        return new BufferedReader(new InputStreamReader(
                input,
                charset.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith("\0")));
    }
}
