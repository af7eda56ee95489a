package dev.carpool.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MessageCodecTest {
    /** No other test encodes this class, so this one builds its serializer. */
    record Page(List<byte[]> segments) {}

    @Test
    void firstMessageOfAClassLeavesNoAttachmentOnTheHeap() {
        WeakReference<byte[]> attachment = encodePage();

        System.gc();

        assertThat(attachment.refersTo(null)).isTrue();
    }

    private static WeakReference<byte[]> encodePage() {
        byte[] segment = new byte[1000];
        assertThat(MessageCodec.encode(1, 1, Priority.BULK, null, new Page(List.of(segment)))
                        .getRemainingAttachmentBytes())
                .isEqualTo(segment.length);
        return new WeakReference<>(segment);
    }
}
