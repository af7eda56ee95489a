package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.LinkProtocol.SegmentRequest;
import dev.carpool.transport.protocol.RequestCodec;
import dev.carpool.transport.protocol.SiteReply;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.WireWriter;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcConnection;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of one connection to a site: request ids, intern tables, and the credit of its downloads. Methods are
 * called with the channel's lock held, and callbacks acquire it. The state of the probe is read and ended without it.
 */
final class SiteSession {
    /** The credit of each priority: twice the bandwidth-delay product of 200 Mbit/s and 80 ms. */
    private static final long WINDOW_BYTES = 4 << 20;

    /** A query's reply can wait behind this credit, for 0.2 s at 20 Mbit/s. */
    private static final long BACKGROUND_WINDOW_BYTES = 512 << 10;

    private static final int MAX_RECOMPUTATION_COUNT = 3;
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration SILENCE_BEFORE_PROBE = Duration.ofSeconds(3);
    private static final Duration PROBE_REPLY_TIMEOUT = Duration.ofSeconds(2);

    private final Object lock;
    private final RpcConnection connection;
    private final long incarnation;
    private final MemoryPool memory;
    private final TimeoutClock clock;
    private final Consumer<PendingRequest> resubmitter;
    private final RequestCodec codec = new RequestCodec();
    private final Map<Long, PendingRequest> sentRequests = new LinkedHashMap<>();
    private final CreditWindow deltaWindow = new CreditWindow(Priority.DELTA);
    private final CreditWindow bulkWindow = new CreditWindow(Priority.BULK);
    private final CreditWindow backgroundWindow = new CreditWindow(Priority.BULK);
    private final LinkMeter meter;
    private ChangeStreamReader changeStream = new ChangeStreamReader();
    private SiteRequest.SetShare share = SiteRequest.SetShare.INITIAL;
    private long nextRequestId;
    private long nextSequenceNumber;
    private volatile long silentSinceNanos;
    private volatile boolean isProbing;
    private volatile long lastReceivedByteCount;

    SiteSession(
            Object lock,
            RpcConnection connection,
            long incarnation,
            MemoryPool memory,
            TimeoutClock clock,
            Consumer<PendingRequest> resubmitter) {
        this.lock = lock;
        this.connection = connection;
        this.incarnation = incarnation;
        this.memory = memory;
        this.clock = clock;
        this.meter = new LinkMeter(connection.getPeerName());
        this.resubmitter = resubmitter;
    }

    RpcConnection getConnection() {
        return connection;
    }

    int getPendingCount() {
        return sentRequests.size();
    }

    void sendRequests(List<PendingRequest> requests) {
        if (sentRequests.isEmpty()) {
            silentSinceNanos = clock.getNanos();
        }
        List<SiteRequest> encoded = new ArrayList<>();
        for (PendingRequest pending : requests) {
            SiteRequest.SetShare required = new SiteRequest.SetShare(
                    pending.getOwner().share(), pending.getOwner().urgency());
            if (pending.isScheduledByUser() && !required.equals(share)) {
                share = required;
                encoded.add(share);
                nextRequestId++;
            }
            encoded.add(assignChangeStream(pending));
            pending.markSent(nextRequestId++);
            if (!(pending.getRequest() instanceof SiteRequest.Cancel)) {
                sentRequests.put(pending.getRequestId(), pending);
            }
        }
        byte[] bytes = codec.encode(encoded);
        LinkMeter.addPayload("requests", bytes.length);
        WireWriter packet = new WireWriter();
        packet.writeUnsigned(nextSequenceNumber++);
        packet.writeRawBytes(bytes);
        var _ = connection
                .send(LinkProtocol.REQUESTS, packet.toByteArray(), CallOptions.of(CALL_TIMEOUT))
                .whenComplete((_, error) -> closeOnError(error));
    }

    /** Returns whether the request was outstanding on this connection. */
    boolean removeRequest(PendingRequest pending) {
        getWindow(pending).downloads.remove(pending);
        updateMeter();
        return sentRequests.remove(pending.getRequestId(), pending);
    }

    /** Removes and returns all outstanding requests. */
    List<PendingRequest> drainRequests() {
        List<PendingRequest> requests = List.copyOf(sentRequests.values());
        requests.forEach(this::removeRequest);
        return requests;
    }

    void handleReplies(List<SiteReply> replies) {
        silentSinceNanos = clock.getNanos();
        for (SiteReply reply : replies) {
            PendingRequest pending = sentRequests.get(reply.requestId());
            if (pending == null) {
                continue;
            }
            switch (reply) {
                case SiteReply.CpuTime time ->
                    pending.getOwner().transferMeter().addSiteCpuMicros(1000 * time.cpuMs());
                case SiteReply.Inline inline -> {
                    pending.getOwner().transferMeter().addLinkBytes(inline.payload().length);
                    completeRequest(pending, MemorySegment.ofArray(inline.payload()));
                }
                case SiteReply.Spooled spooled -> startDownloadIfApproved(pending, spooled);
                case SiteReply.Failed failed -> {
                    // A site that cannot serve reads is the same to a query as one that cannot be reached.
                    ErrorCode code = failed.code() == ErrorCode.CANNOT_CONNECT_NOW
                            ? ErrorCode.CONNECTION_FAILURE
                            : failed.code();
                    failRequest(
                            pending, new CarpoolException(code, connection.getPeerName() + ": " + failed.message()));
                }
            }
        }
        updateMeter();
        resumeDownloads();
    }

    /** Spends the available credit, also on downloads that waited for the hub's memory pool. */
    void resumeDownloads() {
        deltaWindow.requestSegments();
        bulkWindow.requestSegments();
        backgroundWindow.requestSegments();
    }

    /** Makes a call if replies are overdue, since the transport checks liveness closely only during calls. */
    void probeIfSilent() {
        long receivedByteCount = connection.getReceivedByteCount();
        if (isProbing && receivedByteCount != lastReceivedByteCount) {
            // The site is alive, and the probe or its reply waits behind other work. It gets the whole timeout again.
            silentSinceNanos = clock.getNanos() + SILENCE_BEFORE_PROBE.toNanos();
        }
        lastReceivedByteCount = receivedByteCount;
        if (isProbing
                || sentRequests.isEmpty()
                || clock.getNanos() - silentSinceNanos < SILENCE_BEFORE_PROBE.toNanos()) {
            return;
        }
        silentSinceNanos = clock.getNanos();
        isProbing = true;
        var _ = connection
                .call(LinkProtocol.PROBE, Empty.INSTANCE, CALL_TIMEOUT)
                .whenComplete((_, error) -> {
                    closeOnError(error);
                    silentSinceNanos = clock.getNanos();
                    isProbing = false;
                });
    }

    /**
     * Returns whether a probe is overdue and no byte has arrived. The transport waits much longer before it closes
     * the connection, since a congested link may recover.
     */
    boolean isUnresponsive() {
        return isProbing
                && connection.getReceivedByteCount() == lastReceivedByteCount
                && clock.getNanos() - silentSinceNanos >= PROBE_REPLY_TIMEOUT.toNanos() * connection.getTimeoutFactor();
    }

    boolean isProbing() {
        return isProbing;
    }

    /** Removes and returns the outstanding deltas, which cost little to repeat. Downloads keep their progress. */
    List<PendingRequest> drainDeltas() {
        List<PendingRequest> deltas = sentRequests.values().stream()
                .filter(pending -> pending.isDelta() && !deltaWindow.downloads.containsKey(pending))
                .toList();
        deltas.forEach(this::removeRequest);
        return deltas;
    }

    /** Returns the request as it is sent on this connection. */
    private SiteRequest assignChangeStream(PendingRequest pending) {
        if (!(pending.getRequest() instanceof SiteRequest.Advance advance && advance.transfersRows())) {
            return pending.getRequest();
        }
        boolean isContinued = changeStream.tryContinue();
        changeStream = isContinued ? changeStream : new ChangeStreamReader();
        pending.setChangeStream(changeStream);
        return isContinued ? advance.continueStream() : advance;
    }

    private void startDownloadIfApproved(PendingRequest pending, SiteReply.Spooled reply) {
        var _ = pending.requestApproval(reply.byteCount())
                .thenRunAsync(
                        () -> {
                            synchronized (lock) {
                                if (sentRequests.containsKey(reply.requestId())) {
                                    getWindow(pending).downloads.put(pending, pending.startDownload(reply));
                                    updateMeter();
                                    resumeDownloads();
                                }
                            }
                        },
                        Thread::startVirtualThread)
                .whenComplete((_, error) -> {
                    synchronized (lock) {
                        if (error != null && sentRequests.containsKey(reply.requestId())) {
                            failRequest(pending, CarpoolException.from(error));
                        }
                    }
                });
    }

    private void updateMeter() {
        meter.setBusy(!deltaWindow.downloads.isEmpty()
                || !bulkWindow.downloads.isEmpty()
                || !backgroundWindow.downloads.isEmpty());
    }

    private void closeOnError(@Nullable Throwable error) {
        if (error != null) {
            connection.close();
        }
    }

    private void completeRequest(PendingRequest pending, MemorySegment payload) {
        removeRequest(pending);
        LinkMeter.addReply(pending.getRequest(), payload.byteSize());
        pending.complete(incarnation, payload);
    }

    private void failRequest(PendingRequest pending, CarpoolException error) {
        removeRequest(pending);
        pending.fail(error);
    }

    private CreditWindow getWindow(PendingRequest pending) {
        return pending.isDelta() ? deltaWindow : pending.isBackground() ? backgroundWindow : bulkWindow;
    }

    /** Spends the credit of one priority on the download with the fewest remaining bytes for its urgency. */
    private final class CreditWindow {
        private final CallOptions options;
        private final Map<PendingRequest, Download> downloads = new LinkedHashMap<>();
        private long requestedBytes;

        CreditWindow(Priority priority) {
            options = CallOptions.of(CALL_TIMEOUT).withPriority(priority);
        }

        void requestSegments() {
            long creditBytes = getCreditBytes();
            if (requestedBytes >= creditBytes) {
                return;
            }
            long now = System.nanoTime();
            List<Map.Entry<PendingRequest, Download>> candidates = downloads.entrySet().stream()
                    .filter(entry -> entry.getValue().getUnrequestedBytes() > 0)
                    .sorted(Comparator.comparingDouble(entry -> entry.getValue().getUnrequestedBytes()
                            / entry.getKey().getUrgency(now)))
                    .toList();
            for (Map.Entry<PendingRequest, Download> candidate : candidates) {
                Download download = candidate.getValue();
                while (requestedBytes < creditBytes
                        && download.getUnrequestedBytes() > 0
                        && candidate.getKey().tryReserveMemory(memory, download.getUnrequestedBytes())) {
                    requestSegment(candidate.getKey(), download);
                }
            }
        }

        /** While a query downloads, background downloads advance by one segment at a time. */
        private long getCreditBytes() {
            if (this != backgroundWindow) {
                return WINDOW_BYTES;
            }
            return deltaWindow.requestedBytes + bulkWindow.requestedBytes > 0 ? 1 : BACKGROUND_WINDOW_BYTES;
        }

        private void requestSegment(PendingRequest pending, Download download) {
            int index = download.advanceCursor();
            requestedBytes += download.getSegmentLength(index);
            SegmentRequest request = new SegmentRequest(pending.getRequestId(), download.getAttemptId(), index);
            var _ = connection
                    .call(LinkProtocol.READ_SEGMENT, request, options)
                    .whenCompleteAsync(
                            (segment, error) -> {
                                synchronized (lock) {
                                    silentSinceNanos = clock.getNanos();
                                    requestedBytes -= download.getSegmentLength(index);
                                    if (downloads.get(pending) == download) {
                                        handleSegment(pending, download, index, segment, error);
                                    }
                                    if (connection.isOpen()) {
                                        resumeDownloads();
                                    }
                                }
                            },
                            Thread::startVirtualThread);
        }

        private void handleSegment(
                PendingRequest pending,
                Download download,
                int index,
                byte @Nullable [] segment,
                @Nullable Throwable error) {
            try {
                if (segment == null) {
                    throw CarpoolException.from(Objects.requireNonNull(error));
                }
                meter.addSegment(segment.length);
                pending.getOwner().transferMeter().addLinkBytes(segment.length);
                download.addSegment(index, segment).ifPresent(payload -> completeRequest(pending, payload));
            } catch (CarpoolException e) {
                if (e.getCode() == ErrorCode.CONNECTION_FAILURE) {
                    connection.close();
                } else if (e.getCode() == ErrorCode.DATA_CORRUPTED
                        && pending.incrementRecomputationCount() <= MAX_RECOMPUTATION_COUNT) {
                    removeRequest(pending);
                    resubmitter.accept(pending);
                } else {
                    failRequest(pending, e);
                }
            }
        }
    }
}
