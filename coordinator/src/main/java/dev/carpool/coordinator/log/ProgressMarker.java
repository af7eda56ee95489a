package dev.carpool.coordinator.log;

import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bootstrap marker of a coordinator. It holds the last applied log index, which exposes an empty or old disk. */
final class ProgressMarker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressMarker.class);

    private static final Pattern CONTENT = Pattern.compile("version=1 applied_index=(\\d{19})\n");

    private final Path path;
    private @Nullable RandomAccessFile file;
    private long recordedIndex;

    ProgressMarker(Path path) {
        this.path = path;
    }

    boolean exists() {
        return Files.exists(path);
    }

    /** Returns the last index that this node is known to have applied, or -1. */
    long readAppliedIndex() throws IOException {
        Matcher matcher = CONTENT.matcher(exists() ? Files.readString(path, StandardCharsets.ISO_8859_1) : "");
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
    }

    /** Returns whether a log that ends at lastIndex lacks entries that this node has applied before. */
    boolean isAheadOf(long lastIndex) throws IOException {
        long appliedIndex = readAppliedIndex();
        return exists() && (appliedIndex < 0 || appliedIndex > lastIndex);
    }

    /** Writes the marker durably, and enables {@link #recordIndex}. Call it once the node has caught up. */
    synchronized void startRecording(long appliedIndex) throws IOException {
        Files.createDirectories(Objects.requireNonNull(path.toAbsolutePath().getParent()));
        RandomAccessFile opened = new RandomAccessFile(path.toFile(), "rw");
        file = opened;
        recordIndex(appliedIndex);
        opened.setLength(opened.getFilePointer());
        opened.getFD().sync();
        DurableFiles.syncParentDirectory(path);
    }

    /** Overwrites the index without fsync: a lost write leaves an older index, which is still a valid lower bound. */
    synchronized void recordIndex(long appliedIndex) {
        recordedIndex = Math.max(recordedIndex, appliedIndex);
        if (file == null) {
            return;
        }
        try {
            file.seek(0);
            file.write(String.format(Locale.ROOT, "version=1 applied_index=%019d\n", recordedIndex)
                    .getBytes(StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            LOG.warn("Cannot update the bootstrap marker {}", path, e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
