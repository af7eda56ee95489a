package dev.carpool.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pulls the next chunks of a fragment's cells from the hub that read them. The reply waits until they are ready. */
public record FetchFragment(
        long term,
        long windowId,
        int fragmentIndex,
        int firstChunkIndex,
        @Nullable Partition partition) {
    /** The {@code firstChunkIndex} that asks for the summary, and for one digest of all chunks in their stead. */
    public static final int DIGEST_ONLY = Integer.MAX_VALUE;

    /** The cells whose values in the columns {@code keyIndexes} hash to {@code index}, of {@code count} partitions. */
    public record Partition(List<Integer> keyIndexes, int index, int count) {}

    /** Either {@code cells} or {@code failure} is null. */
    public record Reply(
            List<byte[]> chunks,
            @Nullable Summary cells,
            @Nullable Failure failure) {}

    /** The totals of the fragment at this hub, over all replies. */
    public record Summary(int chunkCount, long cellCount, long siteLinkBytes, Confirmation confirmation) {}
}
