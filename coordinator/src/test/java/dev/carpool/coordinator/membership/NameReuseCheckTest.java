package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.protocol.ListSiteMarks;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameReuseCheckTest {
    private static final ColumnSchema ID = new ColumnSchema("id", SqlType.INTEGER, false);
    private static final ColumnSchema CODE = new ColumnSchema("code", SqlType.INTEGER, true);

    private CatalogSnapshot catalog = Catalog.of(List.of(createTable("t", ID, CODE)));

    @Test
    void aReusedNameNeedsItsLastDrop() {
        assertThat(changeCatalog(createTable("t", ID))).isEmpty();
        assertThat(changeCatalog(createTable("t", ID), createTable("other", ID)))
                .isEmpty();
        assertThat(changeCatalog(createTable("t", ID, CODE))).isEqualTo(Map.of("column t.code", 1L));
        assertThat(changeCatalog(createTable("t", ID), createTable("other", ID)))
                .isEqualTo(Map.of("table other", 3L));
        assertThat(changeCatalog(createTable("t", ID, CODE))).isEqualTo(Map.of("column t.code", 4L));
    }

    @Test
    void aDropWithoutARecordNeedsTheCurrentVersion() {
        changeCatalog(createTable("other", ID));
        changeCatalog(createTable("other", ID, CODE));
        ObjectNode json = Json.MAPPER.valueToTree(catalog);
        json.putObject("change_times_micros").put("1", 5);
        catalog = Json.MAPPER.convertValue(json.without("drop_versions"), CatalogSnapshot.class);

        assertThat(changeCatalog(createTable("t", ID))).isEqualTo(Map.of("table t", 2L));
    }

    @Test
    void wideningIsNoReuse() {
        ColumnSchema wideId = new ColumnSchema("id", SqlType.BIGINT, false);

        assertThat(changeCatalog(createTable("t", wideId, CODE))).isEmpty();
        assertThat(changeCatalog(createTable("t", wideId, new ColumnSchema("code", SqlType.BIGINT, true))))
                .isEmpty();
    }

    @Test
    void namesTheSitesThatAreBehindUnknownOrRestored() {
        // Site 1 has reported to one hub, 2 is behind, 3 has a later incarnation with an older catalog, and 4 has no
        // mark.
        List<ListSiteMarks.Reply> replies = List.of(
                new ListSiteMarks.Reply(
                        Map.of("hub-1", Map.of(1, createMark(5, 1), 2, createMark(5, 1), 3, createMark(5, 2)))),
                new ListSiteMarks.Reply(Map.of("hub-2", Map.of(1, createMark(5, 2), 3, createMark(6, 1)))));

        assertThat(NameReuseCheck.listProblems(
                        Map.of("table t", 2L), IntRanges.from(IntStream.of(1, 2, 3, 4)), replies))
                .containsExactly("table t: sites [2, 3, 4] have not reported catalog_version=2");
        assertThat(NameReuseCheck.listProblems(Map.of("table t", 1L), IntRanges.from(IntStream.of(1, 2, 3)), replies))
                .isEmpty();
    }

    /** Applies a change, and returns the names that it reuses. */
    private Map<String, Long> changeCatalog(TableSchema... tables) {
        CatalogSnapshot previous = catalog;
        catalog = SchemaChange.derive(previous, List.of(tables)).catalog();
        return SchemaDrops.findReusedNames(previous, catalog);
    }

    private static TableSchema createTable(String name, ColumnSchema... columns) {
        return new TableSchema(name, List.of(columns), List.of("id"), null);
    }

    private static HighWaterMark createMark(long incarnation, long catalogVersion) {
        return new HighWaterMark(incarnation, 1, 0, catalogVersion);
    }
}
