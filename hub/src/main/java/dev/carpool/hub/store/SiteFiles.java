package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.hub.aggregate.AggregateRevision;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.sql.function.StoredAggregates;
import dev.carpool.storage.segment.JsonSegments;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves one site's state to the hub's disk, and restores it. The data can be transferred again, so no error is fatal. */
final class SiteFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SiteFiles.class);

    /** A restored confirmation makes an answer stale, since the site's history may have been replaced meanwhile. */
    private static final Duration MIN_DOWNTIME = Duration.ofSeconds(61);

    /** For all sites. It is a quarter of the mappings that Linux allows a process by default. */
    private static final int MAX_SMALL_FILE_COUNT = 16_384;

    private static final int MIN_SMALL_FILE_COUNT = 16;

    private final SiteGateway gateway;
    private final StoreClock clock;
    private final SiteStore site;
    private final SegmentStore segmentStore;
    private final DiskBudget diskBudget;

    @GuardedBy("this")
    private long savedStamp;

    /** What the files describe, if this process wrote them. */
    @GuardedBy("this")
    private @Nullable SiteManifest savedManifest;

    private volatile long heldBytes;

    SiteFiles(SiteGateway gateway, StoreClock clock, SiteStore site, SegmentStore segmentStore, DiskBudget diskBudget) {
        this.gateway = gateway;
        this.clock = clock;
        this.site = site;
        this.segmentStore = segmentStore;
        this.diskBudget = diskBudget;
    }

    /** Returns the size of the site's segments at the last {@link #saveState}. */
    long getHeldBytes() {
        return heldBytes;
    }

    synchronized void loadState() {
        savedStamp = -1;
        try {
            segmentStore.loadContent().ifPresent(this::restoreContent);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot restore all retained data, so the rest is transferred again: site_id={}", site.siteId, e);
        }
    }

    /** Saves what has changed of the state. On a full disk it only deletes the files that are unused. */
    synchronized void saveState() {
        long stamp = site.getStamp();
        if (stamp == savedStamp) {
            return;
        }
        SiteState state = site.getState();
        List<AggregateRevision> revisions = state.aggregates().getDurableRevisions();
        Set<Segment> segments = Stream.concat(
                        state.streamTableSegments(), revisions.stream().flatMap(AggregateRevision::streamSegments))
                .collect(Collectors.toSet());
        heldBytes = SegmentStore.sumBytes(segments.stream());
        try {
            if (diskBudget.isDiskFull()) {
                diskBudget.recordDeletion(segmentStore.deleteOtherFiles(segments));
                return;
            }
            SiteManifest manifest = SiteManifest.describeState(site, state, revisions, clock);
            Optional<ManifestChange> change =
                    Optional.ofNullable(savedManifest).flatMap(saved -> ManifestChange.findChange(saved, manifest));
            savedManifest = null;
            if (change.isEmpty() || !segmentStore.tryAppendChange(JsonSegments.encodeValue(change.get()), segments)) {
                diskBudget.recordDeletion(segmentStore.commitManifest(JsonSegments.encodeValue(manifest), segments));
            }
            savedManifest = manifest;
            savedStamp = stamp;
        } catch (IOException e) {
            diskBudget.recordWriteFailure(e);
        }
    }

    /** Keeps the mappings of the site's files near its share of {@link #MAX_SMALL_FILE_COUNT}. One call merges a bounded size. */
    synchronized void mergeSmallFiles(int siteCount) {
        try {
            if (diskBudget.hasSpaceForWrites()) {
                diskBudget.recordDeletion(segmentStore.mergeSmallFiles(
                        Math.max(MIN_SMALL_FILE_COUNT, MAX_SMALL_FILE_COUNT / siteCount),
                        () -> site.getState().getSegmentsById()));
            }
        } catch (IOException e) {
            diskBudget.recordWriteFailure(e);
        }
    }

    /** Moves segments that are about to join the state from the heap to files. */
    void writeSegments(Collection<Segment> segments) {
        try {
            segmentStore.writeSegments(segments);
        } catch (IOException e) {
            diskBudget.recordWriteFailure(e);
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write segments: " + e, e);
        }
    }

    private void restoreContent(SegmentStore.Content content) {
        SiteManifest manifest = SiteManifest.readContent(content);
        if (mayHaveWrongData(manifest)) {
            LOG.info(
                    "Discarding the retained data of an earlier release: site_id={}, format_version={}",
                    site.siteId,
                    manifest.formatVersion());
            return;
        }
        if (manifest.formatVersion() > SiteManifest.FORMAT_VERSION || manifest.siteId() != site.siteId) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Unexpected manifest: format_version=%d, site_id=%d"
                            .formatted(manifest.formatVersion(), manifest.siteId()));
        }
        long nowNanos = clock.getNanos();
        long downtimeNanos = Math.max(MIN_DOWNTIME.toNanos(), manifest.computeAgeNanos(clock));
        site.importState(manifest.createState(content.segments(), nowNanos, downtimeNanos, true), _ -> true);
        site.updateAccount(_ -> manifest.account());
        manifest.importAggregates(content.segments(), site.getState(), clock.getNanos());
        upgradeZones(site.getState());
    }

    /** The site's own JDK may have had other rules than this hub's, so an upgraded aggregate serves only until the site is back. */
    private void upgradeZones(SiteState state) {
        List<AggregateRevision> outdated = state.aggregates().getAllRevisions().stream()
                .filter(revision -> StoredAggregates.hasOtherZoneRules(revision.getDefinition()))
                .toList();
        state.aggregates().removeRevisions(Set.copyOf(outdated)::contains);
        for (AggregateRevision revision : outdated) {
            StoredAggregates.upgradeZones(revision.getDefinition())
                    .ifPresent(definition -> state.aggregates()
                            .importRevision(
                                    revision.withOfflineDefinition(
                                            definition, Math.max(state.headVersion(), revision.getVersion())),
                                    clock.getNanos()));
        }
    }

    /**
     * Returns whether a release before {@link SiteManifest#FIRST_FORMAT_VERSION} may have derived the data. The release
     * of that format saved such data again. It was also the first to record closed versions, and a site with wrong data
     * changed its incarnation before it closed one.
     */
    private boolean mayHaveWrongData(SiteManifest manifest) {
        return manifest.formatVersion() < SiteManifest.FIRST_FORMAT_VERSION
                || (manifest.formatVersion() == SiteManifest.FIRST_FORMAT_VERSION
                        && !gateway.hasClosedVersion(site.siteId, manifest.incarnation()));
    }
}
