package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceFilesTest {
    private static final CatalogSnapshot CATALOG = TestingLinkCluster.CATALOG.getSnapshot();
    private static final ReferenceLayout LAYOUT = ReferenceLayout.of(CATALOG, ColumnStates.EMPTY);

    private final Database source = Database.openInMemory();

    @TempDir
    private Path directory;

    @AfterEach
    void closeSource() {
        source.close();
    }

    /** Each version has 40 MB of text. */
    @Test
    void aHistoryLargerThanTheDatabaseMemoryIsAppliedStoredAndRestored() throws IOException {
        int rowCount = 20_000;
        try (Database database = Database.open(new Database.Options(null, 1, 96, directory.resolve("spill")))) {
            HistorySchema schema = new HistorySchema(database);
            ReferenceCopy copy = new ReferenceCopy(database, schema, CATALOG, LAYOUT, 1, 1);
            for (long version = 1; version <= 3; version++) {
                copy.applyReport(createUpdate(version, rowCount, 2000), version);
            }
            new ReferenceFiles(directory).storeCopy(copy);

            ReferenceCopy restored = restoreCopy(database, schema);

            for (long version = 1; version <= 3; version++) {
                assertThat(sumSuppliers(database, restored, version)).isEqualTo(version * rowCount);
            }
            assertThat(restored.getLastChangeVersion("products", "name", 3)).isEqualTo(1);
            assertThat(restored.getLastChangeVersion("products", "supplier_id", 3))
                    .isEqualTo(3);
        }
    }

    @Test
    void changesAreAppendedAndAnIncompleteAppendIsIgnored() throws IOException {
        HistorySchema schema = new HistorySchema(source);
        ReferenceCopy copy = new ReferenceCopy(source, schema, CATALOG, LAYOUT, 1, 1);
        ReferenceFiles files = new ReferenceFiles(directory);
        Path file = directory.resolve("copy");
        byte[] content = new byte[0];
        for (long version = 1; version <= 3; version++) {
            copy.applyReport(createUpdate(version, 10, 100), version);
            files.storeCopy(copy);
            assertThat(Arrays.copyOf(Files.readAllBytes(file), content.length)).isEqualTo(content);
            content = Files.readAllBytes(file);
        }
        assertThat(sumSuppliers(source, restoreCopy(source, schema), 3)).isEqualTo(30);

        Files.write(file, Arrays.copyOf(content, content.length - 1));

        ReferenceCopy restored = restoreCopy(source, schema);
        assertThat(restored.getToVersion()).isEqualTo(2);
        assertThat(sumSuppliers(source, restored, 3)).isEqualTo(20);
    }

    @Test
    void theFilesOfFormat3AreReadAndThenReplaced() throws IOException {
        writeJsonPart(
                directory.resolve("copy"), 3, new ReferenceFiles.Part(1, 0, 1, List.of(), createUpdate(1, 10, 100)));
        writeJsonPart(
                directory.resolve("changes"), 3, new ReferenceFiles.Part(1, 1, 2, List.of(), createUpdate(2, 10, 100)));
        HistorySchema schema = new HistorySchema(source);

        new ReferenceFiles(directory).storeCopy(restoreCopy(source, schema));

        assertThat(directory.resolve("changes")).doesNotExist();
        assertThat(sumSuppliers(source, restoreCopy(source, schema), 2)).isEqualTo(20);
    }

    @Test
    void aFailingStoreIsRepeatedEverLessOften() {
        AtomicLong second = new AtomicLong();
        RetryBackoff backoff = new RetryBackoff(() -> TimeUnit.SECONDS.toNanos(second.get()));
        List<Long> runSeconds = new ArrayList<>();

        for (; second.get() <= 32; second.incrementAndGet()) {
            backoff.runIfDue(() -> runSeconds.add(second.get()) && second.get() >= 20);
        }

        assertThat(runSeconds).containsExactly(0L, 2L, 6L, 14L, 30L, 31L, 32L);
    }

    /** Writes a file as the releases up to format 3 did. */
    static void writeJsonPart(Path file, int formatVersion, ReferenceFiles.Part part) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(part);
        CRC32C checksum = new CRC32C();
        checksum.update(json);
        Files.write(
                file,
                ByteBuffer.allocate(2 * Integer.BYTES + json.length)
                        .putInt(formatVersion)
                        .putInt((int) checksum.getValue())
                        .put(json)
                        .array());
    }

    /** Returns a report that sets the supplier of every product to the version. */
    private ChangeReport createUpdate(long version, int rowCount, int nameLength) {
        String signedSql = """
                (SELECT %1$d AS "$version", 1 - 2 * removed AS "$weight", id AS product_id, 'c' AS category,
                    %1$d - removed AS supplier_id, id || repeat('x', %3$d) AS name
                FROM range(%2$d) a(id), range(2) b(removed) WHERE removed < %1$d)""".formatted(version, rowCount, nameLength);
        List<byte[]> chunks = HistoryTable.exportNetChanges(
                source, signedSql, CATALOG.getTable("products").columns(), Compression.FAST);
        return new ChangeReport(
                version,
                0,
                version == 1 ? 1 : 0,
                LAYOUT,
                List.of(new ChangeReport.TableReport("products", IntRanges.ALL, chunks)));
    }

    private ReferenceCopy restoreCopy(Database database, HistorySchema schema) {
        ReferenceCopy restored = new ReferenceCopy(database, schema, CATALOG, LAYOUT, 1, 1);
        new ReferenceFiles(directory)
                .readParts(CATALOG)
                .forEach(part -> restored.applyReport(part.report(), part.toVersion()));
        return restored;
    }

    private static long sumSuppliers(Database database, ReferenceCopy copy, long version) {
        return database.queryLong("SELECT sum(supplier_id)::BIGINT FROM "
                + copy.getTable("products").getSnapshotSql(version));
    }
}
