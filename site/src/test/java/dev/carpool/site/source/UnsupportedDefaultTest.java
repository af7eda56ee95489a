package dev.carpool.site.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UnsupportedDefaultTest {
    @Test
    void refusesOnlyAnUpsertThatOmitsTheColumn() {
        assertThat(parseChange("upsert", "{\"id\": 1, \"valid_to\": null}").changes())
                .hasSize(1);
        assertThat(parseChange("delete", "{\"id\": 1}").changes()).hasSize(1);
        assertThatThrownBy(() -> parseChange("upsert", "{\"id\": 1}"))
                .hasMessageContaining("\"valid_to\" needs a value");
    }

    private static Transaction parseChange(String operation, String row) {
        Catalog catalog = SchemaParser.parse(
                "CREATE TABLE t (id int PRIMARY KEY, valid_to date DEFAULT 'infinity')", Set.of(), Settings.EMPTY);
        String body =
                "{\"changes\": [{\"table\": \"t\", \"operation\": \"%s\", \"row\": %s}]}".formatted(operation, row);
        return new TransactionParser(catalog, 7, 1 << 20)
                .parse(Json.fromText(body, TransactionRequest.class), body.getBytes(StandardCharsets.UTF_8));
    }
}
