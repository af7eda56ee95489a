package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingHub.SITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.hub.aggregate.AggregateRevision;
import dev.carpool.hub.aggregate.SiteAggregates;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.segment.JsonSegments;
import dev.carpool.storage.segment.SegmentDirectory;
import dev.carpool.storage.segment.SegmentStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table gets a new name when its key or its date column is widened. */
class RenamedTableTest {
    private static final String NEW_NAME = "sales#1";
    private static final Slice TOTAL = new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL);

    private final TestingSources sources = new TestingSources(1, SITES, 100);

    @TempDir
    private Path directory;

    private TestingHub hub;

    @AfterEach
    void closeHub() {
        hub.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesUnderTheOldNameSeparateVersionsOfTheNewName(boolean readsOlderVersionFirst) {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        hub.verifyRead(TOTAL, 1);
        long version = sources.insert(2, 3);
        hub.verifyRead(TOTAL, version);
        renameSales();

        for (AggregateDefinition definition : List.of(TestingDefinitions.TOTAL, TestingDefinitions.FINE)) {
            hub.verifyRead(createRenamedSlice(definition), readsOlderVersionFirst ? 1 : version);
            hub.verifyRead(createRenamedSlice(definition), readsOlderVersionFirst ? version : 1);
        }
    }

    @Test
    void readUnderTheOldNameSeesChangesUnderTheNewName() {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        hub.verifyRead(TOTAL, 1);
        renameSales();

        hub.verifyRead(TOTAL, sources.insert(2, 3));
    }

    @Test
    void subscriptionWithoutColumnsEndsWithItsTable() {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        hub.verifyRead(TOTAL, 1);
        hub.store.getSites().getSite(1).store().getSubscriptions().subscribe("sales", Set.of());
        renameSales();

        hub.verifyRead(createRenamedSlice(TestingDefinitions.TOTAL), sources.insert(1, 3));

        assertThat(hub.gateway.advances).noneMatch(columns -> columns.containsKey("sales"));
    }

    @ParameterizedTest
    @CsvSource({"Asia/Tokyo, true, true", "Europe/Amsterdam, false, false", "+09:00, false, true"})
    void restartDiscardsAggregatesOfOtherZoneRules(String zone, boolean hasDigest, boolean isKept) throws IOException {
        retainFilteredAggregate(
                "(CASE WHEN channel = 1 THEN timestamp '2026-01-01' END AT TIME ZONE '%s') > '2025-01-01'"
                        .formatted(zone),
                json -> hasDigest ? json : json.replaceAll("@\\p{XDigit}{12}", ""));

        restartFromFormat(SiteManifest.FORMAT_VERSION);

        assertThat(hub.store.getRetained()).hasSize(isKept ? 2 : 1);
    }

    @Test
    void aggregateOfEqualZoneRulesServesOnlyUntilItsSiteHasAdvanced() throws IOException {
        retainFilteredAggregate(
                "(CASE WHEN channel = 1 THEN timestamp '2026-01-01' END AT TIME ZONE 'Asia/Tokyo') > '2025-01-01'",
                json -> json.replaceAll("@\\p{XDigit}{12}", ""));
        restartFromFormat(SiteManifest.FORMAT_VERSION);
        AggregateDefinition upgraded = hub.store.getRetained().stream()
                .map(Slice::definition)
                .filter(definition -> Json.toText(definition).contains("Tokyo"))
                .findFirst()
                .orElseThrow();
        Slice slice = new Slice(upgraded, IntRanges.of(1), IntRanges.ALL);
        hub.gateway.connectedSites = IntRanges.EMPTY;
        assertThat(hub.acquire(slice, List.of(slice), 1).read(new WindowPlan.FragmentPlan(slice, 0)))
                .succeedsWithin(Duration.ofMinutes(1));

        hub.gateway.connectedSites = IntRanges.of(1);
        hub.store.advanceSites(IntRanges.of(1), sources.insert(2, 3)).join();
        hub.gateway.connectedSites = IntRanges.EMPTY;
        assertThat(hub.acquire(slice, List.of(slice), 1).read(new WindowPlan.FragmentPlan(slice, 0)))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withCauseInstanceOf(SitesUnavailableException.class);
    }

    /** Starts a hub that retains the total, and a count under condition whose JSON definition has passed editDefinition. */
    private void retainFilteredAggregate(String condition, UnaryOperator<String> editDefinition) {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        SiteAggregates aggregates =
                hub.store.getSites().getSite(1).store().getState().aggregates();
        AggregateRevision total = aggregates.getAllRevisions().getFirst();
        AggregateDefinition definition = new SqlCompiler(hub.catalog)
                .compile("SELECT count(*) FROM sales WHERE " + condition, new QueryContext(0, "UTC", List.of()))
                .fragments()
                .getFirst()
                .definition();
        AggregateRevision.Description description = new AggregateRevision.Description(
                Json.fromText(editDefinition.apply(Json.toText(definition)), AggregateDefinition.class),
                IntRanges.ALL,
                IntRanges.ALL,
                1,
                AggregateRevision.ReferenceVersion.NONE,
                null,
                0);
        aggregates.importRevision(new AggregateRevision(description, total.base, null), 0);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void upgradeServesNoWrongAggregateRowsOfAnOfflineSite(int formatVersion) throws IOException {
        // Other rows stand for the aggregate rows that a site of an earlier release has sent.
        hub = new TestingHub(new TestingSources(1, SITES, 200), TestingHub.AGGREGATES, directory);
        hub.verifyRead(TOTAL, 1);
        restartFromFormat(formatVersion);
        hub.gateway.connectedSites = IntRanges.EMPTY;

        assertThatThrownBy(() -> hub.verifyRead(TOTAL, 1))
                .isInstanceOfSatisfying(
                        CarpoolException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CONNECTION_FAILURE));
        hub.gateway.connectedSites = SITES;
        hub.verifyRead(TOTAL, 1);
    }

    private void restartFromFormat(int formatVersion) throws IOException {
        hub.runMaintenance();
        CatalogSnapshot catalog = hub.catalog.getSnapshot();
        hub.close();
        for (int siteId : SITES.stream().toArray()) {
            SegmentDirectory files = new SegmentDirectory(directory.resolve("retained/site-" + siteId));
            SegmentStore.Content content = files.loadContent().orElseThrow();
            ObjectNode manifest = Json.MAPPER.valueToTree(SiteManifest.readContent(content));
            files.commitManifest(
                    JsonSegments.encodeValue(manifest.put("format_version", formatVersion)),
                    Set.copyOf(content.segments().values()));
        }

        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory, catalog);
    }

    private void renameSales() {
        TableSchema old = hub.catalog.getTable("sales");
        TableSchema renamed =
                new TableSchema(NEW_NAME, old.columns(), List.of(), "site_id", "sales", List.of(), null, 0, null);
        hub.catalog.update(new CatalogSnapshot(1, List.of(renamed, hub.catalog.getTable("products")), List.of(old)));
        hub.gateway.salesName = NEW_NAME;
    }

    private static Slice createRenamedSlice(AggregateDefinition definition) {
        return new Slice(
                new AggregateDefinition(
                        new Source.Table(NEW_NAME), List.of(), definition.keys(), definition.measures()),
                SITES,
                IntRanges.ALL);
    }
}
