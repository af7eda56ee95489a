package dev.carpool.gateway.types;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinaryFormatTest {
    /** The binary formats count microseconds from midnight, and from 2000-01-01 in UTC. */
    @ParameterizedTest
    @CsvSource({
        "TIME, 24:00:00, 86400000000",
        "TIMESTAMPTZ, 10000-01-01 00:59:59+01, 252455615999000000",
        "TIMESTAMPTZ, 0001-12-31 19:03:58-04:56:02 BC, -63082281600000000"
    })
    void encodesTheBoundariesOfStoredTimes(ScalarType type, String text, long expectedMicros) {
        assertThat(ByteBuffer.wrap(BinaryFormat.encode(new WireType(type, false), text))
                        .getLong())
                .isEqualTo(expectedMicros);
    }
}
