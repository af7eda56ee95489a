package dev.carpool.storage.load;

import static dev.carpool.storage.TestingErrors.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileImporterTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE items (site_id int, item_id int PRIMARY KEY, day date NOT NULL, price numeric(6,2), name char(8))",
            Set.of(),
            Settings.EMPTY);
    private static final String HEADER = "site_id,item_id,day,price,name\n";
    private static final String EXPECTED_ROW = "7|1|2024-03-02|1.50|café";

    @TempDir
    Path directory;

    private Path importDirectory;
    private Database database;
    private Settings settings = Settings.EMPTY;

    @BeforeEach
    void openDatabase() throws IOException {
        importDirectory = Files.createDirectory(directory.resolve("it's [a] site=7"));
        database = Database.openInMemory();
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "7,1,2024-03-02,1.5,café",
                "\uFEFFSITE_ID;Item ID;Day;Price;Name\r\n7;1;2 Mar 2024;1,50;café\r\n;;;;\r\n\r\n",
                "name\tprice\tday\titem_id\tsite_id\textra\rcafé  \t 1.500 \t2024/3/2\t1.0\t7\tx\r",
                "sep=|\nItems \"report\n\nsite_id|item_id|day|price|name|\n\"7\"|\"1\"|\"2024-03-02 00:00:00\"|\"1.50\"|\"café\"|\n"
            })
    void readsCsvAsPeopleSaveIt(String content) throws IOException {
        Files.writeString(importDirectory.resolve("Items.CSV"), content);
        assertThat(importRows()).containsExactly(EXPECTED_ROW);
    }

    @Test
    void readsUtf16AndRefusesOtherEncodings() throws IOException {
        Files.writeString(importDirectory.resolve("items.csv"), HEADER + "7,1,2024-03-02,1.5,café", ISO_8859_1);
        assertFails(ErrorCode.BAD_COPY_FILE_FORMAT, "line 2: column \"name\"", this::importRows);
        Files.writeString(importDirectory.resolve("items.csv"), HEADER + "7,1,2024-03-02,1.5,café", UTF_16);
        assertThat(importRows()).containsExactly(EXPECTED_ROW);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "site_id, item_id, day, price, name\n7, 1, 2024-03-02, , ",
                "'site_id','item_id','day','price','name'\n'7','1','2024-03-02','',''"
            })
    void readsNullsOfPaddedAndFullyQuotedFiles(String content) throws IOException {
        Files.writeString(importDirectory.resolve("items.csv"), content.replace('\'', '"'));
        assertThat(importRows()).containsExactly("7|1|2024-03-02");
    }

    @Test
    void distinguishesNullFromEmptyText() throws IOException {
        Files.writeString(
                importDirectory.resolve("items.csv"), HEADER + "7,1,2024-03-02,,\n7,2,2024-03-02,\"\",\"\"\n");
        assertThat(importRows()).containsExactly("7|1|2024-03-02", "7|2|2024-03-02|");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            8,2,2024-03-02,1,a        | CHECK_VIOLATION             | items.csv: line 4: column "site_id": the row belongs to site 8
            7,01,2024-03-03,1,a       | UNIQUE_VIOLATION            | items.csv: lines 2 and 4: duplicate key (item_id)=(1)
            7,2,,1,a                  | NOT_NULL_VIOLATION          | line 4: column "day"
            7,2,03/02/2024,1,a        | INVALID_DATETIME_FORMAT     | line 4: column "day"
            7,2,2024-03-02,1.005,a    | DATA_EXCEPTION              | line 4: column "price"
            7,2.5,2024-03-02,1,a      | INVALID_TEXT_REPRESENTATION | line 4: column "item_id"
            7,2,2024-03-02,"1,200",a  | BAD_COPY_FILE_FORMAT        | line 4: column "price": "1,200" is ambiguous
            7,2,2024-03-02,1,5,a      | BAD_COPY_FILE_FORMAT        | line 4: the row has 6 fields
            7,2,2024-03-02,1          | BAD_COPY_FILE_FORMAT        | line 4: the row has 4 fields
            7,2,2024-03-02,1,"a       | BAD_COPY_FILE_FORMAT        | line 4: a quoted field
            """)
    void locatesCsvErrors(String row, ErrorCode expectedCode, String expectedMessage) throws IOException {
        Files.writeString(
                importDirectory.resolve("items.csv"), HEADER + "7,1,2024-03-02,1,\"two\nrows\"\n" + row + "\n");
        assertFails(expectedCode, expectedMessage, this::importRows);
    }

    @Test
    void refusesMissingColumnAndUnknownFile() throws IOException {
        Files.writeString(importDirectory.resolve("items.csv"), "site_id,item_id,day,name\n");
        assertFails(ErrorCode.UNDEFINED_COLUMN, "\"price\" is missing", this::importRows);
        Files.writeString(importDirectory.resolve("item.csv"), HEADER);
        assertFails(ErrorCode.CONFIG_FILE_ERROR, "item.csv", this::importRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"items.txt", "items.csv.gz", "export", "items (1).csv"})
    void refusesEveryUnrecognizedFile(String fileName) throws IOException {
        Files.writeString(importDirectory.resolve(".DS_Store"), "");
        Files.writeString(importDirectory.resolve(fileName), HEADER);
        assertFails(ErrorCode.CONFIG_FILE_ERROR, fileName, this::importRows);
    }

    @Test
    void readsTheDeclaredEncodingAndSuppliesTheSiteColumn() throws IOException {
        Files.writeString(
                importDirectory.resolve("items.csv"), "item_id,day,price,name\n1,2024-03-02,1.5,café", ISO_8859_1);
        assertFails(ErrorCode.BAD_COPY_FILE_FORMAT, "import.encoding", this::importRows);
        settings = new Settings(Map.of("import.encoding", "utf-8", "import.encoding.7", "windows-1252"));
        assertThat(importRows()).containsExactly(EXPECTED_ROW);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ; | 02/03/2026;1.200            | 25/03/2026;2,5      |                                | 1200.00
            ; | 3/2/2026;1,200              | 3/25/2026 0:00;2.5  |                                | 1200.00
            ; | 02-03-2026;1,200            | 25-03-2026;2,50     |                                | 1.20
            ; | 2 Mar 2026;1.234,5          | 25-Mar-2026;2,5     |                                | 1234.50
            ; | March 2nd, 2026;1 234,5     | 25. 3. 2026;2,5     |                                | 1234.50
            ; | Mon, 2 March 2026;−1'234.5  | Mar. 25, 2026;2.5   |                                | -1234.50
            , | 02.03.2026,"1,234.50"       | 25.03.2026,2.5      |                                | 1234.50
            ; | 02/03/26;1                  | 25-Mar-26;2.5       | import.date_order=dmy          | 1.00
            ; | 03/02/2026;1                | 2026-03-25;2.5      | import.date_order=mdy          | 1.00
            ; | 02.03.2026;2.000            | 25.03.2026;25e-1    | import.decimal_separator=comma | 2000.00
            , | 2026-03-02,1.200            | 2026-03-25,25e-1    |                                | 1.20
            """)
    void readsRegionalFormatsThatLeaveNoDoubt(
            String separator, String firstRow, String secondRow, String setting, String expectedPrice)
            throws IOException {
        writeRegionalFile(separator, firstRow, secondRow, setting);
        assertThat(importRows()).containsExactly("7|1|2026-03-02|" + expectedPrice, "7|2|2026-03-25|2.50");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ;   | 02.03.2026;1.200    | 25.03.2026;2.000   |                       | BAD_COPY_FILE_FORMAT        | set import.decimal_separator
            ;   | 2026-03-02;1.200    | 2026-03-25;2       |                       | BAD_COPY_FILE_FORMAT        | line 2: column "price": "1.200" is ambiguous
            `|` | `2026-03-02|2.000`  | `2026-03-25|2`     |                       | BAD_COPY_FILE_FORMAT        | "2.000" is ambiguous
            ,   | 02.03.2026,1.200    | 25.03.2026,2       |                       | BAD_COPY_FILE_FORMAT        | "1.200" is ambiguous
            ;   | 2026-03-02;1.5      | 2026-03-25;2,5     |                       | BAD_COPY_FILE_FORMAT        | "2,5" contradicts "1.5" in line 2
            ;   | 2026-03-02;1,2,3    | 2026-03-25;2.5     |                       | INVALID_TEXT_REPRESENTATION | "1,2,3"
            ;   | 02/03/2026;1        | 04/03/2026;2       |                       | INVALID_DATETIME_FORMAT     | set import.date_order
            ;   | 02.03.2026;1        | 04.03.2026;2       |                       | INVALID_DATETIME_FORMAT     | set import.date_order
            ;   | 25/03/26;1          | 26/03/26;2         |                       | INVALID_DATETIME_FORMAT     | its year has two digits
            ;   | 25/03/2026;1        | 03/26/2026;2       |                       | BAD_COPY_FILE_FORMAT        | contradicts "25/03/2026"
            ;   | 25/03/2026;1        | 26/03/2026;2       | import.date_order=mdy | BAD_COPY_FILE_FORMAT        | contradicts the setting
            """)
    void namesTheAmbiguity(
            String separator,
            String firstRow,
            String secondRow,
            String setting,
            ErrorCode expectedCode,
            String expectedMessage)
            throws IOException {
        writeRegionalFile(separator, firstRow, secondRow, setting);
        assertFails(expectedCode, expectedMessage, this::importRows);
    }

    private void writeRegionalFile(String separator, String firstRow, String secondRow, String setting)
            throws IOException {
        if (setting != null) {
            String[] pair = setting.split("=", 2);
            settings = new Settings(Map.of(pair[0], pair[1]));
        }
        Files.writeString(
                importDirectory.resolve("items.csv"),
                "item_id,name,day,price\n1,,%s\n2,,%s\n".replace(",", separator).formatted(firstRow, secondRow));
    }

    @Test
    void stagesCsvLargerThanOneBatch() throws IOException {
        Files.writeString(
                importDirectory.resolve("items.csv"),
                IntStream.range(0, 250_000)
                        .mapToObj(id -> "7," + id + ",2024-03-02,1,a\n")
                        .collect(Collectors.joining("", HEADER, "")));
        assertThat(importRows()).hasSize(250_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7, 1, DATE '2024-03-02', 1.5, 'café '",
                "7::BIGINT, 1::DOUBLE, TIMESTAMP_NS '2024-03-02', 1.5::DOUBLE, 'café'",
                "7, 1, TIMESTAMPTZ '2024-03-02 00:00:00+00', 1.5::FLOAT, 'café'",
                "'7', '1', '2024-03-02', '1.5', 'café'"
            })
    void readsParquetOfCompatibleTypes(String row) {
        writeParquet("(" + row + ")");
        assertThat(importRows()).containsExactly(EXPECTED_ROW);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            8, 2, DATE '2024-03-02', 1, 'a'              | CHECK_VIOLATION              | items.parquet: row 2: column "site_id"
            7, 1, DATE '2024-03-03', 1, 'a'              | UNIQUE_VIOLATION             | rows 1 and 2: duplicate key
            7, 2, NULL, 1, 'a'                           | NOT_NULL_VIOLATION           | row 2: column "day"
            7, 2, TIMESTAMP '2024-03-02 10:00', 1, 'a'   | DATA_EXCEPTION               | row 2: column "day"
            7, 2, DATE 'infinity', 1, 'a'                | INVALID_DATETIME_FORMAT      | row 2: column "day"
            7, 2, DATE '2024-03-02', 1.005::DOUBLE, 'a'  | DATA_EXCEPTION               | row 2: column "price"
            7, 3000000000, DATE '2024-03-02', 1, 'a'     | NUMERIC_VALUE_OUT_OF_RANGE   | row 2: column "item_id"
            7, 2, DATE '2024-03-02', 1, 'too long a name' | STRING_DATA_RIGHT_TRUNCATION | row 2: column "name"
            """)
    void locatesParquetErrorsAndLeavesNothing(String row, ErrorCode expectedCode, String expectedMessage) {
        String validRow = "(7, 1, DATE '2024-03-02', 1.5, 'café')";
        writeParquet(validRow + ", (" + row + ")");
        assertFails(expectedCode, expectedMessage, this::importRows);
        writeParquet(validRow);
        assertThat(importRows()).containsExactly(EXPECTED_ROW);
    }

    @ParameterizedTest
    @ValueSource(ints = {2048, 122_880, 249_999})
    void findsAdjacentDuplicateKeysAtVectorAndRowGroupBoundaries(int index) {
        database.execute("""
                COPY (SELECT 7 AS site_id, i - (i = %d)::int AS item_id, DATE '2024-03-02' AS day, 1 AS price, 'a' AS name
                    FROM range(250000) t(i)) TO %s""".formatted(
                index,
                SqlText.quoteLiteral(importDirectory.resolve("items.parquet").toString())));
        assertFails(
                ErrorCode.UNIQUE_VIOLATION, "rows %d and %d: duplicate".formatted(index, index + 1), this::importRows);
    }

    private void writeParquet(String valuesSql) {
        database.execute("COPY (FROM (VALUES %s) t(Site_Id, item_id, day, price, name)) TO %s (USE_TMP_FILE false)"
                .formatted(
                        valuesSql,
                        SqlText.quoteLiteral(
                                importDirectory.resolve("items.parquet").toString())));
    }

    private List<String> importRows() {
        StoreOptions options = StoreOptions.of(directory, 7, CATALOG);
        try (VersionedStore store = VersionedStore.open(
                        database,
                        options,
                        new FileImporter(
                                importDirectory, options, CsvOptions.of(settings, 7), ImportOmissions.of(settings)));
                StoreReader reader = store.openReader(1)) {
            return database.query(
                    "SELECT concat_ws('|', *COLUMNS(*)) FROM " + reader.getSnapshotSql("items", 1),
                    row -> row.getString(1));
        }
    }

    @Test
    void refusesMisnamedFileOfAddedTable() throws IOException {
        StoreOptions options = StoreOptions.of(directory, 7, CATALOG);
        Files.writeString(importDirectory.resolve("items_2026.csv"), HEADER);

        assertFails(
                ErrorCode.CONFIG_FILE_ERROR,
                "items_2026.csv",
                () -> VersionedStore.open(
                        database,
                        options,
                        (connection, table) -> new FileImporter(importDirectory, options)
                                .loadAddedTable(connection, table, List.of())));
    }
}
