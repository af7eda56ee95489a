package dev.carpool.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partial result's summary with some or all of its chunks, or the failure of its read. */
public record PartialResultReply(
        List<byte[]> chunks,
        @Nullable Summary summary,
        @Nullable Failure failure) {
    public PartialResultReply withoutChunks() {
        return new PartialResultReply(List.of(), summary, failure);
    }

    /** The totals of the whole partial result. {@code digest} identifies its chunks. */
    public record Summary(String digest, long byteCount, RunQuery.InputProfile profile, Confirmation confirmation) {}
}
