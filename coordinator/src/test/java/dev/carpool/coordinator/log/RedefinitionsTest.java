package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RedefinitionsTest {
    private static final Redefinitions DROPPED =
            new Redefinitions(0, Map.of("v", 9L), Map.of("v", new Redefinitions.DroppedView(new UUID(1, 2), 5)));

    @Test
    void droppedViewSurvivesASnapshot() throws IOException {
        assertThat(Json.MAPPER.readValue(Json.toText(DROPPED), Redefinitions.class))
                .isEqualTo(DROPPED);
    }

    @Test
    void readsASnapshotWithoutDroppedViews() throws IOException {
        String json = "{\"min_version\":0,\"versions_by_name\":{\"v\":9}}";

        assertThat(Json.MAPPER.readValue(json, Redefinitions.class).getDefinitionVersion("v"))
                .isEqualTo(9);
    }

    @Test
    void droppedViewIsForgottenWithItsName() {
        assertThat(DROPPED.raiseMinVersion(9).droppedViewsByName()).isEmpty();
    }
}
