package dev.carpool.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZstdFramesTest {
    /** Digests of results and chunks need equal bytes for equal input. */
    @Test
    void framesDoNotDependOnEarlierUsesOfAContext() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            byte[] bytes = random.ints(random.nextInt(1, 4000), 0, 1000)
                    .boxed()
                    .toList()
                    .toString()
                    .getBytes(StandardCharsets.UTF_8);
            int level = random.nextInt(1, 5);
            byte[] frame = ZstdFrames.compress(bytes, level);

            assertThat(frame).isEqualTo(Zstd.compress(bytes, level));
            assertThatThrownBy(() -> ZstdFrames.decompress(Arrays.copyOf(frame, frame.length - 1)))
                    .isInstanceOf(ZstdException.class);
            assertThat(ZstdFrames.decompress(frame)).isEqualTo(bytes);
        }
    }
}
