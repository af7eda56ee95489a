package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.List;

/** Bounds the heap that the encoded cells of open windows hold. Large fragments cannot crowd out small ones. */
final class FragmentMemory {
    /** A fragment up to this size is always accepted; the scheduler bounds their number. */
    private static final long SMALL_FRAGMENT_BYTES = 256 << 10;

    private final long maxFragmentBytes;
    private final long maxTotalBytes;
    private long totalBytes;

    FragmentMemory(long maxFragmentBytes, long maxTotalBytes) {
        this.maxFragmentBytes = maxFragmentBytes;
        this.maxTotalBytes = maxTotalBytes;
    }

    /** The memory of one fragment from one hub. */
    final class Reservation implements AutoCloseable {
        private long byteCount;
        private boolean isClosed;

        /** Throws PROGRAM_LIMIT_EXCEEDED past the limit of one fragment, and OUT_OF_MEMORY past that of all. */
        void addChunks(List<byte[]> chunks) {
            long addedBytes = ChunkCodec.getByteCount(chunks);
            synchronized (FragmentMemory.this) {
                if (byteCount + addedBytes > maxFragmentBytes) {
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "A fragment exceeds hub.max_fragment_mib=%d; add a filter or an aggregate"
                                    .formatted(maxFragmentBytes >> 20));
                }
                if (byteCount + addedBytes > SMALL_FRAGMENT_BYTES && totalBytes + addedBytes > maxTotalBytes) {
                    throw new CarpoolException(
                            ErrorCode.OUT_OF_MEMORY,
                            "The fragments of running queries exceed hub.fragment_memory_mib=" + (maxTotalBytes >> 20));
                }
                if (!isClosed) {
                    byteCount += addedBytes;
                    totalBytes += addedBytes;
                }
            }
        }

        @Override
        public void close() {
            synchronized (FragmentMemory.this) {
                isClosed = true;
                totalBytes -= byteCount;
                byteCount = 0;
            }
        }
    }

    Reservation createReservation() {
        return new Reservation();
    }
}
