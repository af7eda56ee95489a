package dev.carpool.storage.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports every CSV file as if it were large. */
final class LargeCsvImportTest {
    @TempDir
    private Path directory;

    @Test
    void importsMoreRowsThanItsMemoryAndItsSpillDirectoryHold() throws IOException {
        int rowCount = 1_000_000;
        Stream<String> lines =
                LongStream.range(0, rowCount).mapToObj(id -> id * 7919 % rowCount + "," + "x".repeat(100));

        assertThat(sumImportedIds(lines, 122_880)).isEqualTo(499_999_500_000L);
    }

    @Test
    void namesTheLinesOfADuplicateKeyInDifferentRuns() {
        assertThatThrownBy(() -> sumImportedIds(Stream.of("5,a", "2,b", "3,c", "4,d", "02,e"), 2))
                .hasMessageContaining("lines 3 and 6: duplicate key (site_id, id)=(7, 2)");
    }

    private long sumImportedIds(Stream<String> lines, int runRowCount) throws IOException {
        Path importDirectory = Files.createDirectory(directory.resolve("import"));
        Iterable<String> content = Stream.concat(Stream.of("id,note"), lines).toList();
        Files.write(importDirectory.resolve("t.csv"), content);
        StoreOptions options = StoreOptions.of(
                directory,
                7,
                SchemaParser.parse("CREATE TABLE t (id integer PRIMARY KEY, note text)", Set.of(), Settings.EMPTY));
        FileImporter importer = new FileImporter(importDirectory, options);
        try (Database database = Database.open(
                new Database.Options(directory.resolve("site.duckdb"), 1, 128, directory.resolve("spill")))) {
            database.execute("SET max_temp_directory_size = '16MiB'; SET write_buffer_row_group_count = 1");
            try (VersionedStore store = VersionedStore.open(
                            database,
                            options,
                            (connection, table) -> importer.load(connection, table, 0, runRowCount));
                    StoreReader reader = store.openReader(1)) {
                return database.queryLong("SELECT sum(id)::BIGINT FROM " + reader.getSnapshotSql("t", 1));
            }
        }
    }
}
