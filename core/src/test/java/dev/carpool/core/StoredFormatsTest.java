package dev.carpool.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class StoredFormatsTest {
    record State(long version, String name) {}

    private static final State STATE = new State(12, "till");

    @Test
    void readsAStringOfAnyLength() {
        State state = new State(1, "x".repeat(20_000_001));
        assertThat(Json.fromText(Json.toText(state), State.class).name().length())
                .isEqualTo(20_000_001);
    }

    @Test
    void readsAStateFileWithAndWithoutAChecksum() throws IOException {
        assertThat(ChecksummedJson.decode(ChecksummedJson.encode(STATE), State.class))
                .isEqualTo(STATE);
        assertThat(ChecksummedJson.decode(Json.MAPPER.writeValueAsBytes(STATE), State.class))
                .isEqualTo(STATE);
    }

    @Test
    void detectsEachFlippedBitAndEachTruncation() throws IOException {
        byte[] bytes = ChecksummedJson.encode(STATE);
        for (int bitIndex = 0; bitIndex < 8 * bytes.length; bitIndex++) {
            byte[] damaged = bytes.clone();
            damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertThatIOException().isThrownBy(() -> ChecksummedJson.decode(damaged, State.class));
            byte[] truncated = Arrays.copyOf(bytes, bitIndex / 8);
            assertThatIOException().isThrownBy(() -> ChecksummedJson.decode(truncated, State.class));
        }
    }
}
