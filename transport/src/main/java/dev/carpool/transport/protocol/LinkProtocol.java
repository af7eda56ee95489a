package dev.carpool.transport.protocol;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;

/** The calls on the connection that a site dials to a hub. docs/internals/transfers.md describes the protocol. */
public final class LinkProtocol {
    public static final int VERSION = 14;

    /** A hub refuses further requests to a site that has this many unanswered ones. */
    public static final int MAX_PENDING_REQUESTS = 20_000;

    public static final long MAX_PAYLOAD_BYTES = 1 << 30;

    /** Hub to site, before the catalog, so that a slow migration does not delay the detection of an old disk. */
    public static final RpcMethod<Handshake, Empty> VERIFY_HISTORY =
            new RpcMethod<>(MethodId.LINK_VERIFY_HISTORY, Handshake.class, Empty.class, Priority.CONTROL);

    /** Hub to site, after the catalog and before any request. It fails while the site is fenced or unavailable. */
    public static final RpcMethod<Handshake, HandshakeReply> HANDSHAKE =
            new RpcMethod<>(MethodId.LINK_HANDSHAKE, Handshake.class, HandshakeReply.class, Priority.CONTROL);

    /** Hub to site, after a handshake that names a copy, once the leader has logged that copy's barrier. */
    public static final RpcMethod<AdmittedCopy, Empty> ADMIT_COPY =
            new RpcMethod<>(MethodId.LINK_ADMIT_COPY, AdmittedCopy.class, Empty.class, Priority.CONTROL);

    /** Site to hub, after the handshake and without a reply: after a commit, and after a step of the site's clock. */
    public static final RpcMethod<CommitReport, Empty> REPORT_COMMIT =
            new RpcMethod<>(MethodId.LINK_REPORT_COMMIT, CommitReport.class, Empty.class, Priority.CONTROL);

    /** Hub to site: the packet's number on its connection, from 0, and requests encoded by {@link RequestCodec}. */
    public static final RpcMethod<byte[], Empty> REQUESTS =
            new RpcMethod<>(MethodId.LINK_REQUESTS, byte[].class, Empty.class, Priority.CONTROL);

    /** Site to hub: encoded {@link SiteReply} values. */
    public static final RpcMethod<byte[], Empty> REPLIES =
            new RpcMethod<>(MethodId.LINK_REPLIES, byte[].class, Empty.class, Priority.CONTROL);

    /** Hub to site. It fails with DATA_CORRUPTED if the attempt is corrupt or no longer spooled. */
    public static final RpcMethod<SegmentRequest, byte[]> READ_SEGMENT =
            new RpcMethod<>(MethodId.LINK_READ_SEGMENT, SegmentRequest.class, byte[].class, Priority.BULK);

    /** Hub to site, when the site has been silent with requests outstanding. */
    public static final RpcMethod<Empty, Empty> PROBE =
            new RpcMethod<>(MethodId.LINK_PROBE, Empty.class, Empty.class, Priority.CONTROL);

    /** Site to hub. */
    public static final RpcMethod<ProjectionRequest, ProjectionChanges> READ_PROJECTION = new RpcMethod<>(
            MethodId.LINK_READ_PROJECTION, ProjectionRequest.class, ProjectionChanges.class, Priority.DELTA);

    /** Hub to site, on each connection and after a change: the site's view of the topology. */
    public static final RpcMethod<LiveTopology.Versioned, Empty> SET_HUBS =
            new RpcMethod<>(MethodId.LINK_SET_HUBS, LiveTopology.Versioned.class, Empty.class, Priority.CONTROL);

    /** Site to hub, after each change, also without a handshake. A connection starts at {@link SourceHealth#NORMAL}. */
    public static final RpcMethod<SourceHealth, Empty> REPORT_SOURCE_HEALTH =
            new RpcMethod<>(MethodId.LINK_REPORT_SOURCE_HEALTH, SourceHealth.class, Empty.class, Priority.CONTROL);

    private LinkProtocol() {}

    /**
     * The hub's protocol version, and what the cluster remembers of the site.
     *
     * @param marks the latest state of the site that each of its hubs has seen
     * @param isComplete whether the absence of a commit from marks shows that the site has made none
     * @param closedVersion the highest version that any site has confirmed to this hub, or 0
     * @param epochMicros the hub's clock
     */
    public record Handshake(
            int protocolVersion, List<HighWaterMark> marks, boolean isComplete, long closedVersion, long epochMicros) {}

    /** The site's history, and the catalog version to which it has durably altered its tables. {@code copyId} identifies its latest copy of its source, or is 0. */
    public record HandshakeReply(CommitReport latestCommit, long catalogVersion, long copyId) {}

    /** From {@code barrierVersion} on, each site is read only with its commits from before the copy. */
    public record AdmittedCopy(long copyId, long barrierVersion) {}

    /**
     * A history of a site, its last commit, and its wall clock in microseconds since the Unix epoch.
     *
     * @param clockId changes when that clock steps, so that a hub can tell a clock that was set back from a delayed report
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record CommitReport(long incarnation, long commitVersion, long epochMicros, int clockId) {}

    /**
     * What one hub has seen of a history of a site.
     *
     * @param closedVersion the highest version that the site has closed for that hub, or 0. No commit after
     *     latestCommitVersion is at or below it.
     * @param catalogVersion the highest catalog version that the site has durably applied; 0 if unknown
     */
    public record HighWaterMark(long incarnation, long latestCommitVersion, long closedVersion, long catalogVersion) {}

    /** One segment of the payload that a {@link SiteReply.Spooled} announced. */
    public record SegmentRequest(long requestId, long attemptId, int index) {}

    /**
     * Asks for a projection from fromVersion up to the hub's latest version.
     *
     * @param isIncremental whether the site holds the projection at fromVersion
     * @param checksum of the site's rows at fromVersion, or 0. If the hub's differs, it answers with a copy.
     * @param heldProjections other projections of the table that the site holds, from which a copy may be predicted
     */
    public record ProjectionRequest(
            ReferenceProjection projection,
            long incarnation,
            boolean isIncremental,
            long fromVersion,
            long checksum,
            List<HeldProjection> heldProjections) {}

    /** A projection that a site can read at every version from baseVersion to toVersion. */
    public record HeldProjection(ReferenceProjection projection, long baseVersion, long toVersion) {}

    /** A projection at a version. */
    public record GivenProjection(ReferenceProjection projection, long version) {}

    /**
     * Signed rows up to toVersion.
     *
     * @param baseVersion 0 for changes only; otherwise the rows are a complete copy that starts at this version
     * @param givenProjections the columns of the site from which baseChunks are predicted
     * @param baseChunks the rows of a copy at baseVersion, in the order of their keys
     * @param chunks the later changes
     */
    public record ProjectionChanges(
            long baseVersion,
            long toVersion,
            List<GivenProjection> givenProjections,
            List<byte[]> baseChunks,
            List<byte[]> chunks) {}
}
