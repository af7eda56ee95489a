package dev.carpool.hub.link;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the hubs have seen of each site, which a site compares with its disk to detect lost commits. Each hub's marks
 * are kept apart, since a later mark of a rolled-back site would replace the evidence. It is thread-safe.
 */
final class HighWaterMarks {
    /** Format 2 added the checksum, the copies and the closed versions; format 3 the catalog versions. */
    private static final int FORMAT_VERSION = 3;

    private static final HighWaterMark UNSEEN = new HighWaterMark(0, 0, 0, 0);

    private final String hubName;
    private final RecoverableFile<MarkContent> markFile;
    private final Map<String, Map<Integer, HighWaterMark>> marksByHub = new ConcurrentHashMap<>();

    /** {@code sites} has this hub's marks, and {@code copies} those of the others, by hub name. */
    record MarkContent(
            int formatVersion,
            Map<Integer, HighWaterMark> sites,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Map<Integer, HighWaterMark>> copies) {}

    HighWaterMarks(String hubName, Path directory) {
        this.hubName = hubName;
        markFile = new RecoverableFile<>(directory.resolve("high-water-marks.json"), MarkContent.class);
        markFile.readContent().ifPresent(content -> {
            mergeMarks(Map.of(hubName, content.sites()));
            mergeMarks(content.copies());
        });
    }

    /** Returns this hub's own mark; zeros if it has none. */
    HighWaterMark getMark(int siteId) {
        return getMarksOfHub(hubName).getOrDefault(siteId, UNSEEN);
    }

    /** Returns the marks of some sites, by hub name. */
    Map<String, Map<Integer, HighWaterMark>> selectMarks(IntRanges siteIds) {
        Map<String, Map<Integer, HighWaterMark>> selected = new TreeMap<>();
        marksByHub.forEach((hub, marks) -> marks.forEach((siteId, mark) -> {
            if (siteIds.contains(siteId)) {
                selected.computeIfAbsent(hub, _ -> new TreeMap<>()).put(siteId, mark);
            }
        }));
        return selected;
    }

    void observeMark(int siteId, HighWaterMark mark) {
        mergeMark(hubName, siteId, mark);
    }

    void mergeMarks(Map<String, Map<Integer, HighWaterMark>> copies) {
        copies.forEach((hub, marks) -> marks.forEach((siteId, mark) -> mergeMark(hub, siteId, mark)));
    }

    void flush() throws IOException {
        markFile.writeIfDirty(() -> {
            Map<String, Map<Integer, HighWaterMark>> copies = selectMarks(IntRanges.ALL);
            return new MarkContent(
                    FORMAT_VERSION, Objects.requireNonNullElse(copies.remove(hubName), Map.of()), copies);
        });
    }

    private void mergeMark(String hub, int siteId, HighWaterMark mark) {
        Map<Integer, HighWaterMark> marks = getMarksOfHub(hub);
        HighWaterMark previous = marks.get(siteId);
        if (!marks.merge(siteId, mark, HighWaterMarks::combineMarks).equals(previous)) {
            markFile.markDirty();
        }
    }

    private Map<Integer, HighWaterMark> getMarksOfHub(String hub) {
        return marksByHub.computeIfAbsent(hub, _ -> new ConcurrentHashMap<>());
    }

    private static HighWaterMark combineMarks(HighWaterMark left, HighWaterMark right) {
        if (left.incarnation() != right.incarnation()) {
            return left.incarnation() > right.incarnation() ? left : right;
        }
        return new HighWaterMark(
                left.incarnation(),
                Math.max(left.latestCommitVersion(), right.latestCommitVersion()),
                Math.max(left.closedVersion(), right.closedVersion()),
                Math.max(left.catalogVersion(), right.catalogVersion()));
    }
}
