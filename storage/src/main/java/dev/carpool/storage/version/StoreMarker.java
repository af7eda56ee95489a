package dev.carpool.storage.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.WriteTracker;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The record, outside the data directory, of how far the store has advanced. It reveals an empty or old data directory
 * at startup. It is one line of fixed length, overwritten in place, so an update costs one system call.
 */
final class StoreMarker implements AutoCloseable {
    private static final String FORMAT = "format=1 incarnation=%019d commit_version=%019d closed_bound=%019d\n";
    private static final Pattern LINE = Pattern.compile(FORMAT.replace("%019d", "(\\d{19})"));
    private static final long SYNC_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Path path;
    private final WriteTracker writes;
    private Mark mark;
    private @Nullable RandomAccessFile file;
    private long lastSyncNanos = System.nanoTime();

    /** All components are 0 if the file does not exist. */
    record Mark(long incarnation, long commitVersion, long closedBound) {
        boolean hasCommits() {
            return commitVersion > VersionedStore.IMPORT_VERSION;
        }

        /** Describes the acknowledged commits that a store lacks, if any. */
        Optional<String> findLostCommits(StoreState state) {
            long storeIncarnation = state.incarnation().number();
            long storeVersion = state.progress().commitVersion();
            boolean isComplete = state.incarnation().hasHadNumber(incarnation)
                    ? storeVersion >= commitVersion
                    : hasCommits()
                            ? storeIncarnation > incarnation
                                    && state.incarnation().isAuthoritative()
                            : storeIncarnation > incarnation || storeVersion > VersionedStore.IMPORT_VERSION;
            if (isComplete) {
                return Optional.empty();
            }
            String content = state.isLoaded()
                    ? "ends at commit_version=%d of incarnation=%d".formatted(storeVersion, storeIncarnation)
                    : "is empty";
            return Optional.of("Its data directory %s, but it had reached commit_version=%d of incarnation=%d."
                    .formatted(content, commitVersion, incarnation));
        }
    }

    StoreMarker(Path path, WriteTracker writes) {
        this.writes = writes;
        this.path = path.toAbsolutePath();
        this.mark = Files.exists(path) ? readMark(path) : new Mark(0, 0, 0);
    }

    synchronized Mark getMark() {
        return mark;
    }

    /**
     * Records durable progress. The first commit and a new incarnation are synchronized before this returns, because
     * they decide whether a lost store may be imported again.
     */
    synchronized void advanceTo(long incarnation, long commitVersion, long closedBound) {
        // A restored history with commits supersedes a later import without any.
        if (incarnation < mark.incarnation() && (mark.hasCommits() || commitVersion == VersionedStore.IMPORT_VERSION)) {
            return;
        }
        boolean isNewIncarnation = incarnation != mark.incarnation();
        Mark next = new Mark(
                incarnation,
                isNewIncarnation ? commitVersion : Math.max(commitVersion, mark.commitVersion()),
                Math.max(closedBound, mark.closedBound()));
        if (next.equals(mark)) {
            return;
        }
        byte[] line = String.format(Locale.ROOT, FORMAT, next.incarnation(), next.commitVersion(), next.closedBound())
                .getBytes(US_ASCII);
        try (var _ = writes.beginWrite()) {
            if (file == null) {
                file = createFile(line);
            }
            file.seek(0);
            file.write(line);
            if (isNewIncarnation || !mark.hasCommits() || System.nanoTime() - lastSyncNanos > SYNC_INTERVAL_NANOS) {
                file.getFD().sync();
                lastSyncNanos = System.nanoTime();
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, path);
        }
        mark = next;
    }

    @Override
    public synchronized void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private RandomAccessFile createFile(byte[] line) throws IOException {
        if (!Files.exists(path)) {
            DurableFiles.createDirectories(Objects.requireNonNull(path.getParent()));
            Path temporaryFile = path.resolveSibling(path.getFileName() + ".tmp");
            try (RandomAccessFile output = new RandomAccessFile(temporaryFile.toFile(), "rwd")) {
                output.write(line);
            }
            Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncParentDirectory(path);
        }
        return new RandomAccessFile(path.toFile(), "rw");
    }

    private static Mark readMark(Path path) {
        try {
            Matcher line = LINE.matcher(Files.readString(path, US_ASCII));
            if (!line.matches()) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "Marker file %s is damaged or not in format 1. Delete it if the data directory is up to date."
                                .formatted(path));
            }
            return new Mark(
                    Long.parseLong(line.group(1)), Long.parseLong(line.group(2)), Long.parseLong(line.group(3)));
        } catch (IOException e) {
            throw DurableFiles.translate(e, path);
        }
    }
}
