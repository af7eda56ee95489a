package dev.carpool.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.carpool.core.Json;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BinaryFormatTest {
    @Test
    void readsAMapKeyOfAnyLength() throws IOException {
        ObjectMapper mapper = Json.configure(new CBORMapper());
        String name = "x".repeat(50_001);
        assertThat(mapper.readTree(mapper.writeValueAsBytes(Map.of(name, 1))).has(name))
                .isTrue();
    }
}
