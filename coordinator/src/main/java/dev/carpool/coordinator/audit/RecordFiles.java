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
import java.io.UncheckedIOException;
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
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JSON records with a field {@code time_ms}, one on each line, in one file for each hour. A file is compressed when
 * its hour has passed or it has grown large, and the oldest are deleted beyond a total size. A crash can repeat a record, or cut off the last line.
 */
final class RecordFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RecordFiles.class);
    private static final DateTimeFormatter FILE_NAME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH'.v1.jsonl'").withZone(ZoneOffset.UTC);
    private static final Pattern HOUR_PREFIX = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d");
    private static final Pattern TIME_PREFIX = Pattern.compile("\\{\"time_ms\":(\\d{1,18}),");
    private static final String COMPRESSED_SUFFIX = ".gz";
    private static final long MIN_PART_BYTES = 16 << 10;
    private static final long MAX_PART_BYTES = 16 << 20;
    static final long HOUR_MS = Duration.ofHours(1).toMillis();

    /** Keeps a reader from missing the records that compression moves from one file to another. */
    private final ReadWriteLock compressionLock = new ReentrantReadWriteLock();

    private final Path directory;
    private final long maxByteCount;
    private final Set<Path> terminatedFiles = new HashSet<>();

    /** The times of the records in each compressed part that a search has read. Such a part never changes. */
    private final Map<File, LongSummaryStatistics> timesByPart = new ConcurrentHashMap<>();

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
            boolean isNew = !Files.exists(file);
            String prefix = terminatedFiles.remove(file) || isNew ? "" : "\n";
            String lines =
                    batch.getValue().stream().map(JsonNode::toString).collect(Collectors.joining("\n", prefix, "\n"));
            Files.write(
                    file,
                    lines.getBytes(StandardCharsets.UTF_8),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    isDurable ? StandardOpenOption.DSYNC : StandardOpenOption.WRITE);
            terminatedFiles.add(file);
            if (isDurable && isNew) {
                DurableFiles.syncParentDirectory(file);
            }
            if (Files.size(file) > Math.clamp(maxByteCount / 8, MIN_PART_BYTES, MAX_PART_BYTES)) {
                compressFile(file);
                deleteOldestFiles();
            }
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

    /** Returns the start of the latest hour that has a file and begins at or before maxMs. */
    OptionalLong findLatestHourMs(long maxMs) {
        return listFiles().stream()
                .flatMapToLong(file -> findHourMs(file).stream())
                .filter(hourMs -> hourMs <= maxMs)
                .max();
    }

    /** Returns the newest records that match, newest first. It throws PROGRAM_LIMIT_EXCEEDED if they are too large. */
    List<JsonNode> findRecords(RecordFilter filter) {
        NewestRecords found = new NewestRecords(filter.limit());
        collectRecords(filter, _ -> true, found);
        return found.toList();
    }

    void collectRecords(RecordFilter filter, Predicate<JsonNode> condition, NewestRecords found) {
        Predicate<String> lineFilter = filter.createLineFilter();
        Consumer<String> collector = line -> {
            JsonNode record = lineFilter.test(line) ? parseLine(line) : Json.MAPPER.missingNode();
            if (record.isObject() && filter.matches(record) && condition.test(record)) {
                found.addRecord(record);
            }
        };
        for (long hour = filter.toMs() / HOUR_MS; hour >= filter.fromMs() / HOUR_MS && !found.isFull(); hour--) {
            readLines(
                    getFile(hour * HOUR_MS),
                    times -> times.getMin() <= filter.toMs()
                            && times.getMax() >= Math.max(filter.fromMs(), found.getMinRelevantTimeMs()),
                    collector);
        }
    }

    /** Returns the files of the filter's period as they are now. */
    RecordScan openScan(RecordFilter filter) throws IOException {
        RecordScan scan = new RecordScan(filter);
        compressionLock.readLock().lock();
        try {
            for (File file : listFiles()) {
                long hourMs = findHourMs(file).orElse(Long.MAX_VALUE);
                if (hourMs > filter.toMs() || hourMs + HOUR_MS <= filter.fromMs()) {
                    continue;
                }
                if (file.getName().endsWith(COMPRESSED_SUFFIX)) {
                    scan.addPart(hourMs, consumer -> readFile(file, consumer));
                } else {
                    String text = new String(Files.readAllBytes(file.toPath()), StandardCharsets.UTF_8);
                    scan.addPart(hourMs, consumer -> text.lines().forEach(consumer));
                }
            }
        } finally {
            compressionLock.readLock().unlock();
        }
        return scan;
    }

    /** Compresses the files of the hours before that of {@code nowMs}, and deletes the oldest beyond the size limit. */
    void compressAndExpire(long nowMs) throws IOException {
        for (File file : listFiles()) {
            if (!file.getName().endsWith(COMPRESSED_SUFFIX) && file.toPath().compareTo(getFile(nowMs)) < 0) {
                compressFile(file.toPath());
            }
        }
        deleteOldestFiles();
    }

    private void deleteOldestFiles() throws IOException {
        long byteCount = 0;
        compressionLock.writeLock().lock();
        try {
            for (File file : listFiles().reversed()) {
                if (byteCount > maxByteCount && file.getName().endsWith(COMPRESSED_SUFFIX)) {
                    timesByPart.remove(file);
                    Files.deleteIfExists(file.toPath());
                } else {
                    byteCount += file.length();
                }
            }
        } finally {
            compressionLock.writeLock().unlock();
        }
    }

    /** Moves a file's records to the next numbered part of its hour. The parts sort before the uncompressed file. */
    private void compressFile(Path file) throws IOException {
        String prefix = getHourPrefix(file) + "-";
        int partNumber = 1
                + listFiles().stream()
                        .map(File::getName)
                        .filter(name -> name.matches(Pattern.quote(prefix) + "\\d{6}\\..*"))
                        .mapToInt(name -> Integer.parseInt(name, prefix.length(), prefix.length() + 6, 10))
                        .max()
                        .orElse(0);
        Path compressed =
                directory.resolve(String.format(Locale.ROOT, "%s%06d.jsonl%s", prefix, partNumber, COMPRESSED_SUFFIX));
        Path temporary = directory.resolve("compressing.tmp");
        try (FileOutputStream output = new FileOutputStream(temporary.toFile());
                GZIPOutputStream member = new GZIPOutputStream(output, 1 << 16)) {
            Files.copy(file, member);
            member.finish();
            output.getFD().sync();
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
    }

    /** Reads the files of an hour, newest first. It skips each part with known times that {@code isRelevant} rejects. */
    private void readLines(Path hourFile, Predicate<LongSummaryStatistics> isRelevant, Consumer<String> consumer) {
        compressionLock.readLock().lock();
        try {
            for (File file : listFiles(getHourPrefix(hourFile)).reversed()) {
                LongSummaryStatistics knownTimes = timesByPart.get(file);
                if (knownTimes == null || isRelevant.test(knownTimes)) {
                    LongSummaryStatistics times = new LongSummaryStatistics();
                    if (readFile(file, consumer.andThen(line -> times.accept(parseTimeMs(line))))
                            && file.getName().endsWith(COMPRESSED_SUFFIX)) {
                        timesByPart.put(file, times);
                    }
                }
            }
        } finally {
            compressionLock.readLock().unlock();
        }
    }

    /** Returns the time of a line's record, or 0 if it has none. */
    private static long parseTimeMs(String line) {
        Matcher prefix = TIME_PREFIX.matcher(line);
        return prefix.lookingAt() ? Long.parseLong(prefix.group(1)) : getTimeMs(parseLine(line));
    }

    /** Returns false for a damaged file, which yields the lines before the damage. */
    private static boolean readFile(File file, Consumer<String> consumer) {
        try (InputStream input = Files.newInputStream(file.toPath());
                BufferedReader reader = new BufferedReader(new InputStreamReader(
                        file.getName().endsWith(COMPRESSED_SUFFIX) ? new GZIPInputStream(input, 1 << 16) : input,
                        StandardCharsets.UTF_8))) {
            reader.lines().forEach(consumer);
            return true;
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Skipping the rest of {}: {}", file, e.toString());
            return false;
        }
    }

    private static OptionalLong findHourMs(File file) {
        Matcher prefix = HOUR_PREFIX.matcher(file.getName());
        return prefix.lookingAt()
                ? OptionalLong.of(Instant.parse(prefix.group() + ":00:00Z").toEpochMilli())
                : OptionalLong.empty();
    }

    private static String getHourPrefix(Path hourFile) {
        return hourFile.getFileName().toString().replace(".jsonl", "");
    }

    static JsonNode parseLine(String line) {
        try {
            return Json.MAPPER.readTree(line);
        } catch (JsonProcessingException cutOff) {
            return Json.MAPPER.missingNode();
        }
    }

    private List<File> listFiles() {
        return listFiles("");
    }

    private List<File> listFiles(String prefix) {
        return Stream.ofNullable(
                        directory.toFile().listFiles((_, name) -> name.startsWith(prefix) && name.contains(".jsonl")))
                .flatMap(Arrays::stream)
                .sorted()
                .toList();
    }

    private Path getFile(long timeMs) {
        return directory.resolve(FILE_NAME.format(Instant.ofEpochMilli(timeMs)));
    }
}
