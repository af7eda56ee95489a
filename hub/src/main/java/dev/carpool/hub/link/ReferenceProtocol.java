package dev.carpool.hub.link;

import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls with which a hub reads the reference tables from another hub. */
final class ReferenceProtocol {
    static final RpcMethod<PeerRequest, PeerResponse> READ_CHANGES = new RpcMethod<>(
            MethodId.LINK_READ_REFERENCE_CHANGES, PeerRequest.class, PeerResponse.class, Priority.DELTA);
    static final RpcMethod<PastRequest, PastResponse> READ_PAST =
            new RpcMethod<>(MethodId.LINK_READ_PAST_REFERENCES, PastRequest.class, PastResponse.class, Priority.DELTA);
    static final RpcMethod<Empty, Empty> PING =
            new RpcMethod<>(MethodId.LINK_PING_HUB, Empty.class, Empty.class, Priority.CONTROL);

    private ReferenceProtocol() {}

    /**
     * Asks another hub for the changes that it holds after fromVersion.
     *
     * @param requiredVersion a version that the peer reads from site 0 first if it must and can; 0 for none
     */
    record PeerRequest(long incarnation, @Nullable ReferenceLayout layout, long fromVersion, long requiredVersion) {}

    /**
     * A peer's changes up to toVersion, which is 0 if it has no copy.
     *
     * @param report a {@link ChangeReport}; its age is that of the lower of requiredVersion and toVersion
     */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    record PeerResponse(long incarnation, long toVersion, byte[] report) {}

    /** Asks another hub for the tables at one version, without their history. It fails if the peer's copy lacks that version. */
    record PastRequest(long incarnation, ReferenceLayout layout, long version) {}

    /** A {@link ChangeReport} with the age of the version, and each column's last change up to it. */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    record PastResponse(byte[] report, List<Long> changeVersions) {}
}
