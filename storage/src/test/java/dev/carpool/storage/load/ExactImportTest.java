package dev.carpool.storage.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose values a reader could change without an error. */
class ExactImportTest {
    /** What pyarrow writes for the columns {@code id} and {@code v: timestamp[ns, tz=UTC]}. */
    private static final String ARROW_SCHEMA =
            "/////7gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABUAAAABAAAAMT///"
                    + "8AAAEKEAAAABwAAAAEAAAAAAAAAAEAAAB2AAAACAAMAAYACAAIAAAAAAADAAQAAAADAAAAVVRDABAAFAAIAAYABwAM"
                    + "AAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAACAAAAaWQAAAgADAAIAAcACAAAAAAAAAEgAAAA";

    @TempDir
    Path directory;

    private Path importDirectory;
    private Database database;

    @BeforeEach
    void openDatabase() throws IOException {
        importDirectory = Files.createDirectory(directory.resolve("import"));
        database = Database.openInMemory();
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id int, v float8                    | id;v/1;1,234E+03/2;5,000E-02            | [1234.0, 0.05]
            id text, v text                     | "id","v"/"a","x"/"b",""/"c",            | [x, , null]
            id text, v text                     | "id","v"/"a","x"/"b",""/c,y             | [x, , y]
            id int, v text                      | "id","v"/"1","a/b"/"2",""//             | [a/b, null]
            id text NOT NULL, v text NOT NULL   | id,v/"",""/"!"," "/,/c,x                | [,  , x]
            id int NOT NULL, v int              | id;v/1;2/;//                            | [2]
            """)
    void readsCsvExactly(String columnsSql, String content, String expectedValues) throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), content.replace('/', '\n'));

        assertThat(importValues(columnsSql).toString().replace('\n', '/')).isEqualTo(expectedValues);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            numeric(38,18) | 4.35::DOUBLE         | 4.350000000000000000
            numeric(38,18) | 123456789.12::DOUBLE | 123456789.120000000000000000
            numeric(19,4)  | 54321::FLOAT         | 54321.0000
            numeric(4,2)   | 0.07::DOUBLE         | 0.07
            """)
    void readsFloatAsItsShortestDecimal(String type, String valueSql, String expected) {
        writeParquet("SELECT 1 AS id, %s AS v".formatted(valueSql));

        assertThat(importValues("id int, v " + type)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            float8   | 123456792::FLOAT          | 123456792.0
            float8[] | [0.1::FLOAT]              | {0.10000000149011612}
            text     | 0.5::DECIMAL(2,2)         | 0.50
            text[]   | [-0.5::DECIMAL(2,2), 0]::DECIMAL(2,2)[] | {-0.50,0.00}
            """)
    void keepsTheValueOfAnotherType(String type, String valueSql, String expected) {
        writeParquet("SELECT 1 AS id, %s AS v".formatted(valueSql));

        assertThat(importValues("id int, v " + type)).containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id;v\n1;2\n;\n3;4\n", "id,v\n1,2\n,\n", "id;v\n1;2\n;\n", "id\tv\n1\t2\n\t\n"})
    void refusesRowThatMayBeEmptyOrNulls(String content) throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), content);

        assertThatThrownBy(() -> importValues("id int, v int")).hasMessageContaining("line 3: the row is ambiguous");
        assertThat(importValues("id int NOT NULL, v int")).startsWith("2").doesNotContainNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"discounts", "dicsount", "Discount EUR", "rebate"})
    void omitsAddedColumnOnlyIfEveryOtherFieldIsIgnored(String fieldName) {
        String ddl = "CREATE TABLE t (id int%s)";
        TableSchema table = SchemaChange.derive(
                        Catalog.of(SchemaParser.parseTables(ddl.formatted(""), Settings.EMPTY)),
                        SchemaParser.parseTables(ddl.formatted(", discount int DEFAULT 0"), Settings.EMPTY))
                .catalog()
                .getTable("t");
        Header header = new Header(List.of("id", fieldName));

        assertThatThrownBy(() -> header.getFieldIndexes(table, ImportOmissions.DEFAULT))
                .hasMessageContainingAll("\"discount\" is missing", "t." + fieldName, "import.ignored_fields");
        Settings settings = new Settings(Map.of("import.ignored_fields", "other.id, t." + fieldName));
        assertThat(header.getFieldIndexes(table, ImportOmissions.of(settings))).containsExactly(0, Header.OMITTED);
    }

    @Test
    void namesTheUnsupportedDefaultOfAnOmittedColumn() throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), "id\n1\n");

        assertThatThrownBy(() -> importValues("id int, v date DEFAULT 'infinity'"))
                .hasMessageContaining("unsupported default");
    }

    @Test
    void refusesFinalBlankLineOfOneNullableColumn() throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), "v\n1\n\n");

        assertThatThrownBy(() -> importValues("id int DEFAULT 0, v int"))
                .hasMessageContainingAll("line 3", "import.empty_rows");
    }

    @ParameterizedTest
    @CsvSource({"skip, 1", "keep, 3"})
    void treatsEmptyRowsAsDeclared(String setting, int expectedCount) throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), "v\n\n1\n\n");

        assertThat(importValues("id int DEFAULT 0, v int", new Settings(Map.of("import.empty_rows", setting))))
                .hasSize(expectedCount)
                .containsOnlyOnce("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,v,\n1,1,50\n", "id,\n1,2\n", "id,,site_id\n1,2,7\n"})
    void refusesValueUnderBlankName(String content) throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), content);

        assertThatThrownBy(() -> importValues("id int, v int DEFAULT 0"))
                .hasMessageContainingAll("line 2", "no name in the header");
    }

    @ParameterizedTest
    @ValueSource(strings = {",v\n0,2\n", "id,,v,\n1,note,2,\n\n"})
    void ignoresUnnamedIndexAndNotes(String content) throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), content);

        assertThat(importValues("id int DEFAULT 0, v int")).containsExactly("2");
    }

    @Test
    void refusesDirectoryOfParquetParts() throws IOException {
        Files.createDirectory(importDirectory.resolve("t.parquet"));

        assertThatThrownBy(() -> importValues("id int, v int")).hasMessageContaining("merge its parts into one file");
    }

    @Test
    void readsDecimalsOfOver38Digits() throws IOException {
        writeParquet(
                "FROM (VALUES (1, 19.99::DECIMAL(38,2)), (2, -1.5), (3, 12345678901234567.89), (4, NULL)) t(id, v)");
        alterLastLeaf(element -> element.setPrecision(39).setLogicalType(LogicalType.DECIMAL(new DecimalType(2, 39))));

        assertThat(importValues("id int, v numeric(20,2)"))
                .containsExactly("19.99", "-1.50", "12345678901234567.89", null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesOnlyNanosecondsThatAreNotZero(boolean isInt96) throws IOException {
        writeNanoseconds(123_456_789, isInt96);
        assertThatThrownBy(() -> importValues("id int, v timestamptz")).hasMessageContainingAll("row 1", "exactly");

        writeNanoseconds(123_456_000, isInt96);
        assertThat(importValues("id int, v timestamptz")).containsExactly("1970-01-02 00:00:00.123456");
    }

    @Test
    void ignoresColumnNamedLikeTheRowNumber() {
        writeParquet("SELECT i AS id, 100000 * i AS file_row_number, i AS v FROM range(3) t(i)");

        assertThat(importValues("id int, v numeric")).containsExactly("0", "1", "2");
    }

    @Test
    void readsZonedTimestampInTheGregorianCalendar() {
        writeParquet("SELECT 1 AS id, TIMESTAMPTZ '2026-03-01 00:00:00+00' AS v");
        database.execute("SET GLOBAL Calendar = 'persian'");

        assertThat(importValues("id numeric, v timestamptz")).containsExactly("2026-03-01 00:00:00");
    }

    @Test
    void readsArrayOfZonedTimestampsInUtcAndTheGregorianCalendar() {
        writeParquet("SELECT 1 AS id, [TIMESTAMPTZ '2026-03-01 00:00:00+00'] AS v");
        database.execute("SET GLOBAL Calendar = 'persian'; SET GLOBAL TimeZone = 'Asia/Tokyo'");

        assertThat(importValues("id int, v timestamptz[]")).containsExactly("{\"2026-03-01 00:00:00.000000\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp", "date"})
    void refusesToDropAZoneOtherThanUtc(String type) {
        writeZonedTimestamp("CET");
        assertThatThrownBy(() -> importValues("id int, v " + type))
                .hasMessageContaining("column \"v\" has the time zone \"CET\"");

        writeZonedTimestamp("UTC");
        assertThat(importValues("id int, v " + type)).singleElement().asString().startsWith("2026-03-01");
    }

    @Test
    void readsTimestampOfAnyZoneAsItsInstant() {
        writeZonedTimestamp("CET");

        assertThat(importValues("id int, v timestamptz")).containsExactly("2026-03-01 00:00:00");
    }

    @Test
    void ignoresMalformedArrowSchema() {
        writeParquet(
                "SELECT 1 AS id, 2 AS v",
                "KV_METADATA {'ARROW:schema': '%s'}".formatted(ARROW_SCHEMA.substring(0, 40)));

        assertThat(importValues("id int, v int")).containsExactly("2");
    }

    @Test
    void refusesPageThatDiffersFromItsChecksum() throws IOException {
        writePageWithChecksum(1);
        assertThatThrownBy(() -> importValues("id int, v int"))
                .hasMessageContaining("rows 1 to 1: column \"v\": a page is corrupt");

        writePageWithChecksum(0);
        assertThat(importValues("id int, v int")).containsExactly("2");
    }

    @Test
    void splitsLongValuesIntoBatchesOfBoundedSize() throws IOException, SQLException {
        writeParquet("SELECT i AS id, '\"' || repeat('x', 1000000) || '\"' AS v FROM range(40) t(i)");
        TableSchema table = SchemaParser.parseTables("CREATE TABLE t (id int, v json)", Settings.EMPTY)
                .getFirst();
        try (ParquetFile file = new ParquetFile(importDirectory.resolve("t.parquet"), directory.resolve("copy"));
                Connection connection = database.openConnection()) {
            assertThat(new ParquetReader(connection, file, new RowParser(table, 7), 7, ImportOmissions.DEFAULT)
                            .findBatchEnds(0, 40))
                    .containsExactly(16L, 33L, 40L);
        }
        assertThat(importValues("id int, v json")).hasSize(40);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamp(0)   | TIMESTAMP '2026-03-31 23:59:59.7'     | TIMESTAMP '2026-03-31 23:59:59'
            timestamptz(3) | '2026-03-31 12:00:00.7777+00'         | '2026-03-31 12:00:00.777+00'
            time(0)        | TIME '08:00:00.5'                     | TIME '08:00:00'
            interval(1)    | '-00:00:01.25'                        | '-00:00:01.2'
            time(0)[]      | [TIME '08:00', TIME '08:00:00.5']     | [TIME '08:00']
            """)
    void refusesMoreFractionalDigitsThanTheColumnDeclares(String type, String invalidSql, String validSql) {
        writeParquet("SELECT 1 AS id, %s AS v".formatted(invalidSql));
        assertThatThrownBy(() -> importValues("id int, v " + type)).hasMessageContaining("with precision");

        writeParquet("SELECT 1 AS id, %s AS v".formatted(validSql));
        assertThat(importValues("id int, v " + type)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            [CAST(123456792 AS FLOAT)]                  | int[] | {123456792}
            UUID '00000000-0000-0000-0000-0000000000ab' | bytea | \\x000000000000000000000000000000ab
            """)
    void convertsTheValueOfAParquetFieldAndNotItsText(String valueSql, String type, String expected)
            throws IOException {
        writeParquet("SELECT 1 AS id, %s AS v".formatted(valueSql));

        assertThat(importValues("id int, v " + type)).containsExactly(expected);
    }

    @Test
    void readsIntervalWhoseLogicalTypeIsUnknown() throws IOException {
        writeParquet("SELECT 1 AS id, INTERVAL '1 month 2 days 3 seconds' AS v");
        alterLastLeaf(element -> element.setLogicalType(LogicalType.UNKNOWN(new NullType())));

        assertThat(importValues("id int, v interval")).containsExactly("1 month 2 days 00:00:03");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "date", "int[]"})
    void readsUntypedNullColumnInSeveralBatches(String type) throws IOException {
        writeParquet("SELECT range AS id, NULL::INTEGER AS v FROM range(30000)");
        alterLastLeaf(element ->
                element.setLogicalType(LogicalType.UNKNOWN(new NullType())).unsetConverted_type());

        assertThat(importValues("id int, v " + type)).hasSize(30_000).containsOnlyNulls();
    }

    @Test
    void refusesByteStreamSplitIntegersOnlyInAnImportedColumn() throws IOException {
        writeParquet("SELECT 1 AS id, 0.5::FLOAT AS v, 0::FLOAT AS w", "PARQUET_VERSION V2, DICTIONARY_SIZE_LIMIT 0");
        alterFile((footer, _) -> {
            footer.getSchema().getLast().setType(Type.INT32);
            footer.getRow_groups()
                    .getFirst()
                    .getColumns()
                    .getLast()
                    .getMeta_data()
                    .setType(Type.INT32);
        });

        assertThatThrownBy(() -> importValues("id int, v real, w int"))
                .hasMessageContainingAll("column \"w\"", "BYTE_STREAM_SPLIT", "export")
                .hasFieldOrPropertyWithValue("code", ErrorCode.FEATURE_NOT_SUPPORTED);
        assertThat(importValues("id int, v real")).containsExactly("0.5");
    }

    /** DuckDB writes neither type, but its 12-byte intervals and its nanoseconds without a zone have the same encodings. */
    private void writeNanoseconds(int nanosOfDay, boolean isInt96) throws IOException {
        if (isInt96) {
            writeParquet("SELECT 1 AS id, to_months(%d) + to_milliseconds(2440589) AS v".formatted(nanosOfDay));
            alterLastLeaf(element -> element.setType(Type.INT96).unsetConverted_type());
        } else {
            writeParquet("SELECT 1 AS id, TIMESTAMP_NS '1970-01-02 00:00:00.%d' AS v".formatted(nanosOfDay));
            alterLastLeaf(element -> element.getLogicalType().getTIMESTAMP().setIsAdjustedToUTC(true));
        }
    }

    private void writeZonedTimestamp(String threeLetterZone) {
        byte[] schema = new String(Base64.getDecoder().decode(ARROW_SCHEMA), StandardCharsets.ISO_8859_1)
                .replace("UTC", threeLetterZone)
                .getBytes(StandardCharsets.ISO_8859_1);
        writeParquet(
                "SELECT 1 AS id, TIMESTAMPTZ '2026-03-01 00:00:00+00' AS v",
                "KV_METADATA {'ARROW:schema': '%s'}"
                        .formatted(Base64.getEncoder().encodeToString(schema)));
    }

    /** DuckDB writes no checksums, so the last column's page is appended again with one, and then gets {@code flippedBits}. */
    private void writePageWithChecksum(int flippedBits) throws IOException {
        writeParquet("SELECT 1 AS id, 2 AS v", "COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0");
        alterFile((footer, output) -> {
            ColumnMetaData chunk =
                    footer.getRow_groups().getFirst().getColumns().getLast().getMeta_data();
            ByteArrayInputStream input = new ByteArrayInputStream(output.toByteArray());
            input.skipNBytes(chunk.getData_page_offset());
            PageHeader header = Util.readPageHeader(input);
            byte[] page = input.readNBytes(header.getCompressed_page_size());
            CRC32 checksum = new CRC32();
            checksum.update(page);
            page[page.length - 1] ^= (byte) flippedBits;
            chunk.setData_page_offset(output.size());
            Util.writePageHeader(header.setCrc((int) checksum.getValue()), output);
            output.write(page);
            chunk.setTotal_compressed_size(output.size() - chunk.getData_page_offset());
        });
    }

    private void alterLastLeaf(Consumer<SchemaElement> alteration) throws IOException {
        alterFile((footer, _) -> alteration.accept(footer.getSchema().getLast()));
    }

    /** {@code alteration} gets the footer, and the bytes before it. */
    private void alterFile(IOBiConsumer<FileMetaData, ByteArrayOutputStream> alteration) throws IOException {
        Path file = importDirectory.resolve("t.parquet");
        byte[] bytes = Files.readAllBytes(file);
        int offset = bytes.length
                - 8
                - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, offset, bytes.length - offset));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(bytes, 0, offset);
        alteration.accept(footer, output);
        int footerOffset = output.size();
        Util.writeFileMetaData(footer, output);
        output.write(ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(output.size() - footerOffset)
                .put(bytes, bytes.length - 4, 4)
                .array());
        Files.write(file, output.toByteArray());
    }

    private void writeParquet(String selectSql) {
        writeParquet(selectSql, "FORMAT parquet");
    }

    private void writeParquet(String selectSql, String optionsSql) {
        database.execute("COPY (%s) TO %s (USE_TMP_FILE false, %s)"
                .formatted(
                        selectSql,
                        SqlText.quoteLiteral(
                                importDirectory.resolve("t.parquet").toString()),
                        optionsSql));
    }

    private List<String> importValues(String columnsSql) {
        return importValues(columnsSql, Settings.EMPTY);
    }

    private List<String> importValues(String columnsSql, Settings settings) {
        StoreOptions options = StoreOptions.of(
                directory,
                7,
                SchemaParser.parse("CREATE TABLE t (%s)".formatted(columnsSql), Set.of(), Settings.EMPTY));
        try (VersionedStore store = VersionedStore.open(
                        database,
                        options,
                        new FileImporter(
                                importDirectory, options, CsvOptions.of(settings, 7), ImportOmissions.of(settings)));
                StoreReader reader = store.openReader(1)) {
            return database.query(
                    "SELECT CAST(v AS VARCHAR) FROM %s ORDER BY id".formatted(reader.getSnapshotSql("t", 1)),
                    row -> row.getString(1));
        }
    }
}
