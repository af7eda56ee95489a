package dev.carpool.coordinator.log;

import dev.carpool.core.Checksums;
import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ratis's files, read before Ratis starts. Ratis refuses a torn last entry, accepts a log with missing segments, and lets a
 * sole voter lead without any message, so the decision to start it needs the log's state.
 *
 * @param voterSets the latest Raft configuration; empty if the log has none
 * @param damage why the files cannot be used. The other components then describe an empty log.
 */
record StoredLog(
        long currentTerm,
        TermIndex lastEntry,
        TermIndex snapshot,
        List<Set<String>> voterSets,
        @Nullable String damage) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

    /** The valid entries at the start of a segment file, and the offset after them. */
    private record Segment(List<LogEntryProto> entries, int endOffset) {}

    /**
     * Reads a Raft group's directory. It removes what an interrupted write left: a torn entry above appliedIndex, and a
     * snapshot that is invalid but not needed.
     */
    static StoredLog recover(Path directory, long appliedIndex) throws IOException {
        Path current = directory.resolve("current");
        List<Path> invalidSnapshots = new ArrayList<>();
        TermIndex lastEntry = findValidSnapshot(directory.resolve("sm"), invalidSnapshots);
        TermIndex validSnapshot = lastEntry;
        Optional<LogEntryProto> configuration = readConfiguration(current.resolve("raft-meta.conf"));
        for (Map.Entry<Long, Path> file : listSegments(current).entrySet()) {
            Path path = file.getValue();
            String name = path.getFileName().toString();
            byte[] bytes = Files.readAllBytes(path);
            Segment segment = parseSegment(bytes, file.getKey());
            long nextIndex = file.getKey() + segment.entries().size();
            boolean isOpen = name.contains("inprogress");
            boolean hasInvalidBytes =
                    IntStream.range(segment.endOffset(), bytes.length).anyMatch(offset -> bytes[offset] != 0);
            if (isOpen
                    ? hasInvalidBytes && nextIndex <= appliedIndex
                    : hasInvalidBytes || !name.endsWith("-" + (nextIndex - 1))) {
                return createDamaged("%s is corrupt at index %d".formatted(path, nextIndex));
            }
            if (file.getKey() > lastEntry.getIndex() + 1) {
                return createDamaged("%s has no valid segment or snapshot for index %d"
                        .formatted(directory, lastEntry.getIndex() + 1));
            }
            if (hasInvalidBytes) {
                truncateSegment(path, bytes, segment.endOffset());
            }
            for (LogEntryProto entry : segment.entries()) {
                lastEntry = entry.getIndex() > validSnapshot.getIndex() ? TermIndex.valueOf(entry) : lastEntry;
                if (entry.hasConfigurationEntry()
                        && entry.getIndex()
                                >= configuration.map(LogEntryProto::getIndex).orElse(0L)) {
                    configuration = Optional.of(entry);
                }
            }
        }
        for (Path snapshot : invalidSnapshots) {
            long index = getPosition(snapshot).getIndex();
            if (index > lastEntry.getIndex()) {
                return createDamaged(snapshot + " does not match its digest");
            }
        }
        long currentTerm = readTerm(current.resolve("raft-meta"));
        if (currentTerm < lastEntry.getTerm()) {
            return createDamaged(current.resolve("raft-meta") + " is missing or corrupt");
        }
        for (Path snapshot : invalidSnapshots) {
            LOG.warn("Deleting {}, which does not match its digest. The log still has its entries", snapshot);
            Files.delete(snapshot);
            Files.deleteIfExists(
                    MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath());
        }
        return new StoredLog(
                currentTerm,
                lastEntry,
                validSnapshot,
                configuration
                        .map(entry -> toVoterSets(entry.getConfigurationEntry()))
                        .orElse(List.of()),
                null);
    }

    /** Passes on the submissions up to lastIndex that the segments in {@code current} still hold. */
    static void readSubmissions(Path current, long lastIndex, Consumer<Submission> consumer) throws IOException {
        for (Map.Entry<Long, Path> file : listSegments(current).entrySet()) {
            for (LogEntryProto entry : parseSegment(Files.readAllBytes(file.getValue()), file.getKey())
                    .entries()) {
                if (entry.hasStateMachineLogEntry() && entry.getIndex() <= lastIndex) {
                    for (Command command : LogFormat.decodeEntry(
                            entry.getStateMachineLogEntry().getLogData().newInput())) {
                        if (command instanceof Command.Submit submit) {
                            consumer.accept(submit.submission());
                        }
                    }
                }
            }
        }
    }

    /** Renames the log's directory, so that the node starts empty while an operator can still reach the files. */
    static void moveAside(Path directory) throws IOException {
        Path target = directory.resolveSibling(directory.getFileName() + ".discarded");
        FileUtils.deleteFully(target);
        Files.move(directory, target);
        DurableFiles.syncParentDirectory(target);
        LOG.warn("Moved the query log to {}. This node copies the log from the other coordinators", target);
    }

    static boolean matchesDigest(Path snapshot) {
        try {
            return MD5FileUtil.computeMd5ForFile(snapshot.toFile())
                    .equals(MD5FileUtil.readStoredMd5ForFile(snapshot.toFile()));
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    private static StoredLog createDamaged(String damage) {
        return new StoredLog(0, TermIndex.INITIAL_VALUE, TermIndex.INITIAL_VALUE, List.of(), damage);
    }

    /** Returns the position of the newest valid snapshot, and adds the invalid ones to invalidSnapshots. */
    private static TermIndex findValidSnapshot(Path directory, List<Path> invalidSnapshots) throws IOException {
        TermIndex newest = TermIndex.INITIAL_VALUE;
        for (Path file : listFiles(directory)) {
            if (!SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(file.getFileName().toString())
                    .matches()) {
                continue;
            }
            if (!matchesDigest(file)) {
                invalidSnapshots.add(file);
            } else if (getPosition(file).getIndex() > newest.getIndex()) {
                newest = getPosition(file);
            }
        }
        return newest;
    }

    private static TermIndex getPosition(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    private static NavigableMap<Long, Path> listSegments(Path directory) throws IOException {
        NavigableMap<Long, Path> filesByStartIndex = new TreeMap<>();
        for (Path file : listFiles(directory)) {
            Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                filesByStartIndex.put(Long.parseLong(name.group(name.group(1) == null ? 2 : 1)), file);
            }
        }
        return filesByStartIndex;
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    /** After the header, each entry is its length as a varint, its bytes, and a CRC-32C of both. Zeros pad the file. */
    private static Segment parseSegment(byte[] bytes, long startIndex) {
        List<LogEntryProto> entries = new ArrayList<>();
        int offset = SegmentedRaftLogFormat.getHeaderLength();
        if (bytes.length < offset || SegmentedRaftLogFormat.matchHeader(bytes, 0, offset) < offset) {
            return new Segment(entries, 0);
        }
        try {
            while (offset < bytes.length && bytes[offset] != 0) {
                CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
                LogEntryProto entry = LogEntryProto.parseFrom(input.readByteBuffer());
                int length = input.getTotalBytesRead();
                if (Integer.reverseBytes(input.readFixed32())
                                != Checksums.computeCrc32c(ByteBuffer.wrap(bytes, offset, length))
                        || entry.getIndex() != startIndex + entries.size()) {
                    break;
                }
                entries.add(entry);
                offset += input.getTotalBytesRead();
            }
        } catch (IOException e) {
            LOG.debug("The entry at offset {} is invalid", offset, e);
        }
        return new Segment(entries, offset);
    }

    /** Damage to an entry that the marker does not cover yet looks like a torn write, so a copy of the file stays. */
    private static void truncateSegment(Path file, byte[] bytes, int length) throws IOException {
        Path copy = file.resolveSibling("../torn-segment").normalize();
        LOG.warn("Truncating {} at offset {}, after a torn write. {} has the original", file, length, copy);
        DurableFiles.replaceFile(copy, bytes);
        if (length == 0) {
            Files.delete(file);
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(length).force(true);
        }
    }

    /** Returns 0 if the file is missing, and -1 if it has no term. */
    private static long readTerm(Path file) throws IOException {
        if (!Files.exists(file)) {
            return 0;
        }
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
            properties.load(reader);
            return Long.parseLong(properties.getProperty("term"));
        } catch (IllegalArgumentException e) {
            return -1;
        }
    }

    /** Like Ratis, it ignores a file that it cannot parse. */
    private static Optional<LogEntryProto> readConfiguration(Path file) {
        try {
            return Optional.of(LogEntryProto.parseFrom(Files.readAllBytes(file)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static List<Set<String>> toVoterSets(RaftConfigurationProto configuration) {
        return Stream.of(configuration.getPeersList(), configuration.getOldPeersList())
                .filter(peers -> !peers.isEmpty())
                .map(peers ->
                        peers.stream().map(peer -> peer.getId().toStringUtf8()).collect(Collectors.toSet()))
                .toList();
    }
}
