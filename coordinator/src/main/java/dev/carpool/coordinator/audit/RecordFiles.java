package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * JSON records with a field {@code time_ms}, one on each line, in one file for each hour. The files of past hours are
 * compressed, and the oldest are deleted beyond a total size. A crash can repeat a record, or cut off the last line.
 */
final class RecordFiles {
    private static final DateTimeFormatter FILE_NAME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH'.v1.jsonl'").withZone(ZoneOffset.UTC);
    private static final String COMPRESSED_SUFFIX = ".gz";
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();

    /** Keeps a reader from missing the records that compression moves from one file to another. */
    private final ReadWriteLock compressionLock = new ReentrantReadWriteLock();

    private final Path directory;
    private final long maxByteCount;
    private final Set<Path> terminatedFiles = new HashSet<>();

    RecordFiles(Path directory, long maxByteCount) {
        this.directory = directory;
        this.maxByteCount = maxByteCount;
    }

    static long getTimeMs(JsonNode record) {
        return record.path("time_ms").asLong();
    }

    /** Only one thread may append and compress. */
    void append(List<JsonNode> records, boolean isDurable) throws IOException {
        DurableFiles.createDirectories(directory);
        for (var batch : records.stream()
                .collect(Collectors.groupingBy(record -> getFile(getTimeMs(record))))
                .entrySet()) {
            Path file = batch.getKey();
            // Unless this process has completed the file's last write, its last line may be cut off.
            String prefix = terminatedFiles.remove(file) || !Files.exists(file) ? "" : "\n";
            String lines =
                    batch.getValue().stream().map(JsonNode::toString).collect(Collectors.joining("\n", prefix, "\n"));
            Files.write(
                    file,
                    lines.getBytes(StandardCharsets.UTF_8),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    isDurable ? StandardOpenOption.DSYNC : StandardOpenOption.WRITE);
            terminatedFiles.add(file);
        }
    }

    /** Makes the appended records durable. Only the thread that appends may call it. */
    void synchronizeFiles() throws IOException {
        for (File file : listFiles()) {
            if (!file.getName().endsWith(COMPRESSED_SUFFIX)) {
                try (FileChannel channel = FileChannel.open(file.toPath(), StandardOpenOption.WRITE)) {
                    channel.force(false);
                }
                DurableFiles.syncParentDirectory(file.toPath());
            }
        }
    }

    /** Returns the time of the latest write, or 0. */
    long getLastWriteMs() {
        return listFiles().stream().mapToLong(File::lastModified).max().orElse(0);
    }

    /** Returns the newest records that match, newest first. */
    List<JsonNode> findRecords(RecordFilter filter) throws IOException {
        NavigableSet<JsonNode> found = new TreeSet<>(RecordFilter.NEWEST_FIRST);
        Predicate<String> lineFilter = filter.createLineFilter();
        for (long hour = filter.toMs() / HOUR_MS;
                hour >= filter.fromMs() / HOUR_MS && found.size() < filter.limit();
                hour--) {
            readLines(getFile(hour * HOUR_MS), line -> {
                JsonNode record = lineFilter.test(line) ? parseLine(line) : Json.MAPPER.missingNode();
                if (record.isObject() && filter.matches(record) && found.add(record) && found.size() > filter.limit()) {
                    found.removeLast();
                }
            });
        }
        return List.copyOf(found);
    }

    /** Compresses the files of the hours before that of {@code nowMs}, and deletes those beyond the size limit. */
    void compressAndExpire(long nowMs) throws IOException {
        long byteCount = 0;
        for (File file : listFiles().reversed()) {
            Path path = file.toPath();
            boolean isPast = path.compareTo(getFile(nowMs)) < 0;
            if (isPast && byteCount > maxByteCount) {
                Files.deleteIfExists(path);
            } else {
                byteCount +=
                        Files.size(isPast && !file.getName().endsWith(COMPRESSED_SUFFIX) ? compressFile(path) : path);
            }
        }
    }

    /** A late record creates the file of a past hour again. It becomes another member of that hour's gzip file. */
    private Path compressFile(Path file) throws IOException {
        Path compressed = getCompressedFile(file);
        Path temporary = directory.resolve("compressing.tmp");
        try (FileOutputStream output = new FileOutputStream(temporary.toFile())) {
            if (Files.exists(compressed)) {
                Files.copy(compressed, output);
            }
            try (GZIPOutputStream member = new GZIPOutputStream(output, 1 << 16)) {
                Files.copy(file, member);
                member.write('\n');
                member.finish();
                output.getFD().sync();
            }
        }
        compressionLock.writeLock().lock();
        try {
            Files.move(temporary, compressed, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncParentDirectory(compressed);
            Files.delete(file);
        } finally {
            compressionLock.writeLock().unlock();
        }
        terminatedFiles.remove(file);
        return compressed;
    }

    private void readLines(Path file, Consumer<String> consumer) throws IOException {
        compressionLock.readLock().lock();
        try {
            for (Path path : Stream.of(file, getCompressedFile(file))
                    .filter(Files::exists)
                    .toList()) {
                try (InputStream input = Files.newInputStream(path);
                        BufferedReader reader = new BufferedReader(new InputStreamReader(
                                path.equals(file) ? input : new GZIPInputStream(input, 1 << 16),
                                StandardCharsets.UTF_8))) {
                    reader.lines().forEach(consumer);
                }
            }
        } finally {
            compressionLock.readLock().unlock();
        }
    }

    private static JsonNode parseLine(String line) {
        try {
            return Json.MAPPER.readTree(line);
        } catch (JsonProcessingException cutOff) {
            return Json.MAPPER.missingNode();
        }
    }

    private List<File> listFiles() {
        return Stream.ofNullable(directory.toFile().listFiles((_, name) -> name.contains(".jsonl")))
                .flatMap(Arrays::stream)
                .sorted()
                .toList();
    }

    private Path getFile(long timeMs) {
        return directory.resolve(FILE_NAME.format(Instant.ofEpochMilli(timeMs)));
    }

    private static Path getCompressedFile(Path file) {
        return file.resolveSibling(file.getFileName() + COMPRESSED_SUFFIX);
    }
}
