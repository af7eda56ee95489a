package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.version.SortedRuns;
import dev.carpool.storage.version.StagingTable;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.VersionedTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a site's tables from the files {@code <table>.parquet} or {@code <table>.csv} of a directory. */
public final class FileImporter implements TableLoader {
    /** The column of an imported relation that holds a row's line or row number in its file. */
    static final ColumnSchema LOCATION = new ColumnSchema("$location", SqlType.BIGINT, false);

    private static final Logger LOGGER = LoggerFactory.getLogger(FileImporter.class);
    private static final List<String> EXTENSIONS = List.of(".parquet", ".csv");

    /** A larger CSV file is sorted in runs, since its staged rows and their sort can exceed a small site's memory. */
    private static final long MAX_STAGED_CSV_BYTES = 256 << 20;

    private final @Nullable Path directory;
    private final StoreOptions options;
    private final CsvOptions csvOptions;
    private final ImportOmissions omissions;

    public FileImporter(Path directory, StoreOptions options) {
        this(directory, options, CsvOptions.DEFAULT, ImportOmissions.DEFAULT);
    }

    /** A null {@code directory} has no files. */
    public FileImporter(
            @Nullable Path directory, StoreOptions options, CsvOptions csvOptions, ImportOmissions omissions) {
        this.directory = directory;
        this.csvOptions = csvOptions;
        this.options = options;
        this.omissions = omissions;
    }

    /** Refuses every visible entry that belongs to no table, since ignoring it would silently leave rows out. */
    @Override
    public void checkInputs() {
        checkFileNames(List.of());
    }

    /** In a recovery, each table either has a file or is declared empty. */
    @Override
    public void checkTables(List<TableSchema> tables) {
        if (!omissions.isRecovery()) {
            return;
        }
        List<String> emptyTables = tables.stream()
                .filter(table -> findFile(table).isEmpty())
                .map(TableSchema::declaredName)
                .toList();
        List<String> declaredTables = tables.stream()
                .map(TableSchema::declaredName)
                .filter(omissions.emptyTables()::contains)
                .toList();
        if (!emptyTables.equals(declaredTables)) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("empty_tables must list exactly the tables without a file in import_directory=%s."
                                    + " Add the missing files, or send \"empty_tables\": %s")
                            .formatted(directory, Json.toText(emptyTables)));
        }
    }

    private void checkFileNames(List<String> addedNames) {
        List<String> names = Stream.concat(
                        options.getTables().stream().map(TableSchema::declaredName), addedNames.stream())
                .distinct()
                .toList();
        // A recovering site may not know yet that a dropped table was added again.
        List<TableSchema> skippedTables = omissions.isRecovery()
                ? List.of()
                : options.catalog().getSnapshot().droppedTables();
        for (Path file : listFiles()) {
            if (Stream.concat(names.stream(), skippedTables.stream().map(TableSchema::declaredName))
                    .noneMatch(name -> isFileOf(file, name))) {
                throw createFileError(
                        file,
                        "its name is not <table>.parquet or <table>.csv for one of the site's tables %s; rename it, or move it out of the directory"
                                .formatted(names));
            }
        }
    }

    /** The directory may have been deleted after the first import. */
    @Override
    public void loadAddedTable(DuckDBConnection connection, VersionedTable table, List<ColumnSchema> laterColumns)
            throws SQLException {
        if (directory != null && Files.exists(directory)) {
            if (findFile(table.getSchema()).isEmpty()) {
                // The store may have got other tables since this importer was created.
                checkFileNames(Database.query(
                        connection,
                        "SELECT regexp_replace(table_name, '(#[0-9]+)+$', '') FROM duckdb_tables() WHERE schema_name = 'live'",
                        row -> row.getString(1)));
            }
            new FileImporter(directory, options, csvOptions, omissions.withLaterColumns(laterColumns))
                    .load(connection, table);
        }
    }

    @Override
    public void load(DuckDBConnection connection, VersionedTable table) throws SQLException {
        load(connection, table, MAX_STAGED_CSV_BYTES, SortedRuns.MAX_ROW_COUNT);
    }

    void load(DuckDBConnection connection, VersionedTable table, long maxStagedCsvBytes, int runRowCount) {
        Path file = findFile(table.getSchema()).orElse(null);
        if (file == null) {
            return;
        }
        long startNanos = System.nanoTime();
        RowParser parser = new RowParser(table.getSchema(), options.siteId());
        boolean isCsv = file.toString().toLowerCase(Locale.ROOT).endsWith(".csv");
        try (ParquetFile parquet =
                isCsv ? null : new ParquetFile(file, options.logDirectory().resolveSibling("import.parquet"))) {
            if (isCsv && Files.size(file) > maxStagedCsvBytes) {
                loadCsvInRuns(connection, table, file, parser, runRowCount);
            } else {
                StagingTable staging = createStaging(connection, table);
                String relationSql = parquet == null
                        ? new CsvReader(file, parser, csvOptions, omissions).read(staging)
                        : new ParquetReader(connection, parquet, parser, options.siteId(), omissions).read(staging);
                table.insertInitialRows(connection, relationSql);
                checkUniqueKeys(connection, table, relationSql, isCsv ? "lines" : "rows");
                staging.drop();
            }
        } catch (SQLException e) {
            throw addFileName(DuckDbErrors.translate(e), file);
        } catch (IOException e) {
            throw addFileName(new CarpoolException(ErrorCode.IO_ERROR, e.toString(), e), file);
        } catch (CarpoolException e) {
            throw addFileName(e, file);
        }
        LOGGER.info("Imported {} in {} ms", file, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    /** Only a file with a duplicate key is staged whole, to find that key's lines. */
    private void loadCsvInRuns(
            DuckDBConnection connection, VersionedTable table, Path file, RowParser parser, int runRowCount)
            throws IOException, SQLException {
        try (SortedRuns runs = new SortedRuns(connection, table, runRowCount)) {
            new CsvReader(file, parser, csvOptions, omissions).read(runs);
        }
        if (table.findDuplicateKey(connection).isPresent()) {
            String relationSql =
                    new CsvReader(file, parser, csvOptions, omissions).read(createStaging(connection, table));
            checkUniqueKeys(connection, table, relationSql, "lines");
        }
    }

    private static StagingTable createStaging(DuckDBConnection connection, VersionedTable table) throws SQLException {
        return new StagingTable(
                connection,
                Stream.concat(table.getSchema().columns().stream(), Stream.of(LOCATION))
                        .toList());
    }

    /** Returns the file named after a table. One with an unknown extension is an error, and not an empty table. */
    private Optional<Path> findFile(TableSchema table) {
        List<Path> files = listFiles().stream()
                .filter(file -> isFileOf(file, table.declaredName()))
                .toList();
        if (files.size() > 1) {
            throw createFileError(files.get(1), "%s holds the same table".formatted(files.getFirst()));
        }
        if (files.size() == 1 && EXTENSIONS.stream().noneMatch(getLowerCaseName(files.getFirst())::endsWith)) {
            throw createFileError(files.getFirst(), "its extension is not one of " + EXTENSIONS);
        }
        if (files.size() == 1 && Files.isDirectory(files.getFirst())) {
            throw createFileError(files.getFirst(), "it is a directory; merge its parts into one file");
        }
        return files.stream().findFirst();
    }

    private List<Path> listFiles() {
        if (directory == null || (omissions.isRecovery() && Files.notExists(directory))) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> !getLowerCaseName(file).startsWith("."))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "Cannot list import directory %s: %s".formatted(directory, e), e);
        }
    }

    private static boolean isFileOf(Path file, String tableName) {
        return getLowerCaseName(file).replaceFirst("\\.[^.]*$", "").equalsIgnoreCase(tableName);
    }

    private static String getLowerCaseName(Path file) {
        return file.getFileName().toString().toLowerCase(Locale.ROOT);
    }

    private static void checkUniqueKeys(Connection connection, VersionedTable table, String relationSql, String unit)
            throws SQLException {
        Optional<List<String>> key = table.findDuplicateKey(connection);
        if (key.isPresent()) {
            List<String> locations = Database.query(
                    connection,
                    "SELECT %s FROM %s t WHERE %s ORDER BY 1 LIMIT 2"
                            .formatted(
                                    SqlText.quoteIdentifier(LOCATION.name()),
                                    relationSql,
                                    table.getKeyConditionSql("t", key.get())),
                    row -> row.getString(1));
            throw new CarpoolException(
                    ErrorCode.UNIQUE_VIOLATION,
                    "%s %s: duplicate key (%s)=(%s)"
                            .formatted(
                                    unit,
                                    String.join(" and ", locations),
                                    String.join(", ", table.getSchema().primaryKey()),
                                    String.join(", ", key.get())));
        }
    }

    private static CarpoolException createFileError(Path file, String message) {
        return addFileName(new CarpoolException(ErrorCode.CONFIG_FILE_ERROR, message), file);
    }

    private static CarpoolException addFileName(CarpoolException error, Path file) {
        return new CarpoolException(error.getCode(), "Cannot import %s: %s".formatted(file, error.getMessage()), error);
    }
}
