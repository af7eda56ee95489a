package dev.carpool.site.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.SiteRequest.CopyReferenceTables;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceCopyEncoderTest {
    private static final int ROW_COUNT = 150_000;
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE customers (id integer PRIMARY KEY, code integer)", Set.of("customers"), Settings.EMPTY);

    @Test
    void streamsChunksAndStopsAtTheHubsLimit(@TempDir Path directory) {
        try (Database database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 256, null));
                VersionedStore store = VersionedStore.open(
                        database,
                        StoreOptions.of(directory, 0, CATALOG),
                        (connection, table) -> table.insertInitialRows(
                                connection,
                                "(SELECT range AS id, hash(range) % 1000 AS code FROM range(" + ROW_COUNT + "))"));
                StoreReader reader = store.openReader(1)) {
            ReferenceCopyEncoder encoder = new ReferenceCopyEncoder(database, CATALOG);
            List<byte[]> parts = new ArrayList<>();

            encoder.writeTables(CATALOG, reader, 1, new CopyReferenceTables(1, Long.MAX_VALUE), parts::add);

            ByteArrayOutputStream payload = new ByteArrayOutputStream();
            payload.writeBytes(new ChangeReport(1, 0, 0, null, List.of()).encode(CATALOG, 1));
            parts.forEach(payload::writeBytes);
            assertThat(parts).hasSize(2);
            assertThat(ChangeReport.decode(payload.toByteArray(), CATALOG, 1).tables())
                    .singleElement()
                    .satisfies(table ->
                            assertThat(ChunkCodec.getRowCount(table.chunks())).isEqualTo(ROW_COUNT));
            assertThatThrownBy(() -> encoder.writeTables(
                            CATALOG, reader, 1, new CopyReferenceTables(1, payload.size() - 1000), _ -> {}))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.PROGRAM_LIMIT_EXCEEDED)
                    .hasMessageContaining("customers");
        }
    }
}
