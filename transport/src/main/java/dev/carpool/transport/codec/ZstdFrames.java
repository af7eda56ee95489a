package dev.carpool.transport.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Whole zstd frames. Creating a context costs more than coding a small frame does, so a few contexts are reused. */
public final class ZstdFrames {
    private static final int MAX_IDLE_CONTEXT_COUNT = 4;

    /** A compression context keeps the workspace of its largest input and highest level. */
    private static final int MAX_POOLED_INPUT_BYTES = 16 << 10;

    private static final int MAX_POOLED_LEVEL = 3;

    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);

    private ZstdFrames() {}

    public static byte[] compress(byte[] bytes, int level) {
        if (bytes.length > MAX_POOLED_INPUT_BYTES || level > MAX_POOLED_LEVEL) {
            return Zstd.compress(bytes, level);
        }
        ZstdCompressCtx context = Objects.requireNonNullElseGet(COMPRESSORS.poll(), ZstdCompressCtx::new);
        try {
            return context.setLevel(level).compress(bytes);
        } finally {
            if (!COMPRESSORS.offer(context)) {
                context.close();
            }
        }
    }

    public static byte[] decompress(byte[] frame) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            return context.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
        } finally {
            if (!DECOMPRESSORS.offer(context)) {
                context.close();
            }
        }
    }
}
