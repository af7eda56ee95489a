package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.fairness.CostMeter;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.site.ledger.ByteLedger;
import dev.carpool.transport.protocol.ChangeStream;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionChanges;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionRequest;
import dev.carpool.transport.protocol.LinkProtocol.SegmentRequest;
import dev.carpool.transport.protocol.RequestCodec;
import dev.carpool.transport.protocol.SiteReply;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.SiteRequest.Advance;
import dev.carpool.transport.protocol.SiteRequest.Cancel;
import dev.carpool.transport.protocol.SiteRequest.CopyReferenceTables;
import dev.carpool.transport.protocol.SiteRequest.Fetch;
import dev.carpool.transport.protocol.SiteRequest.GetStatistics;
import dev.carpool.transport.protocol.WireReader;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one hub on one connection, for one incarnation of the site. */
final class HubSession {
    private static final Logger LOG = LoggerFactory.getLogger(HubSession.class);
    private static final long MAX_UNSENT_INLINE_BYTES = 1 << 20;
    private static final long MIN_INTERIM_CPU_MS = 200;
    private static final int MIN_BACKLOG_REQUEST_COUNT = 32;
    private static final Duration PROJECTION_TIMEOUT = Duration.ofMinutes(10);

    private final RpcConnection connection;
    private final long incarnation;
    private final PayloadProducer producer;
    private final Spool spool;
    private final ByteLedger ledger;
    private final ReplySender deltaSender;
    private final ReplySender scanSender;
    private final RequestCodec codec = new RequestCodec();
    private final Map<Long, byte[]> earlyPackets = new HashMap<>();
    private final Map<Long, SessionRequester> pendingRequests = new ConcurrentHashMap<>();
    private final LinkedHashMap<Long, LongConsumer> spooledByteCounters = new LinkedHashMap<>();
    private long nextSequenceNumber;
    private long nextRequestId;
    private SiteRequest.SetShare share = SiteRequest.SetShare.INITIAL;
    private ChangeStream changeStream = ChangeStream.createEncoder();
    private volatile long lastActivityNanos = System.nanoTime();

    HubSession(RpcConnection connection, long incarnation, PayloadProducer producer, Spool spool, ByteLedger ledger) {
        this.connection = connection;
        this.incarnation = incarnation;
        this.producer = producer;
        this.spool = spool;
        this.ledger = ledger;
        this.deltaSender = new ReplySender(connection, Priority.CONTROL, false, () -> false);
        this.scanSender = new ReplySender(
                connection, Priority.DELTA, true, () -> pendingRequests.size() >= MIN_BACKLOG_REQUEST_COUNT);
    }

    boolean isIdleFor(Duration duration) {
        return pendingRequests.isEmpty() && System.nanoTime() - lastActivityNanos > duration.toNanos();
    }

    /** Starts the requests of a packet, after those of all earlier packets. */
    synchronized void handlePacket(byte[] packet) {
        lastActivityNanos = System.nanoTime();
        WireReader input = new WireReader(packet);
        earlyPackets.put(input.readUnsigned(), input.readRemainingBytes());
        for (byte[] bytes; (bytes = earlyPackets.remove(nextSequenceNumber)) != null; nextSequenceNumber++) {
            Map<SessionRequester, SiteRequest> requests = new LinkedHashMap<>();
            for (SiteRequest request : codec.decode(bytes)) {
                long requestId = nextRequestId++;
                if (request instanceof Cancel cancel) {
                    pendingRequests.remove(cancel.requestId());
                } else if (request instanceof SiteRequest.SetShare next) {
                    share = next;
                } else {
                    if (request instanceof Advance advance && advance.transfersRows() && !advance.continuesStream()) {
                        changeStream = ChangeStream.createEncoder();
                    }
                    SessionRequester requester = new SessionRequester(
                            requestId, changeStream, new WorkOwner(share.share(), new CostMeter(), share.urgency()));
                    pendingRequests.put(requestId, requester);
                    requests.put(requester, request);
                }
            }
            requests.forEach((requester, request) -> Thread.startVirtualThread(() -> serveRequest(requester, request)));
        }
    }

    /** Reports the CPU time of long requests, so that a query that is cancelled or over its limit is charged for it. */
    void reportCpuTimes() {
        pendingRequests
                .values()
                .forEach(requester -> requester.reportCpuTime(scanSender, MIN_INTERIM_CPU_MS, ledger::addControlBytes));
    }

    byte[] readSegment(SegmentRequest request, RpcCall call) {
        lastActivityNanos = System.nanoTime();
        byte[] segment = spool.readSegment(request.attemptId(), request.index());
        call.setResponseMeter(getSpooledByteCounter(request.requestId()));
        return segment;
    }

    private void serveRequest(SessionRequester requester, SiteRequest request) {
        long requestId = requester.requestId;
        boolean isScan = request instanceof SiteRequest.FetchColumns
                || (request instanceof Fetch fetch && !fetch.key().isDiff());
        ReplySender sender = isScan ? scanSender : deltaSender;
        LongConsumer byteCounter = openByteCounter(request);
        SiteReply reply;
        try {
            producer.checkReadable(request);
            PayloadProducer.Result result = requester.owner.call(() -> produceResult(requester, request));
            // Closing the version may have revealed that the source has lost a column.
            producer.checkReadable(request);
            sender.awaitResponsiveHub();
            reply = createReply(requestId, result, sender, byteCounter);
        } catch (RuntimeException | Error e) {
            CarpoolException error = CarpoolException.from(e);
            if (error.getCode() == ErrorCode.INTERNAL_ERROR && connection.isOpen()) {
                LOG.warn("Request {} from {} failed", request, connection.getPeerName(), e);
            }
            reply = new SiteReply.Failed(requestId, error.getCode(), error.getMessage());
            byteCounter = ledger::addControlBytes;
        }
        if (pendingRequests.containsKey(requestId)) {
            requester.reportCpuTime(sender, 0, byteCounter);
            sender.add(reply, byteCounter);
            pendingRequests.remove(requestId);
        }
        if (pendingRequests.isEmpty()) {
            deltaSender.flush();
            scanSender.flush();
        }
    }

    private PayloadProducer.Result produceResult(SessionRequester requester, SiteRequest request) {
        return switch (request) {
            case Advance advance -> producer.produceAdvance(advance, requester, requester.stream);
            case Fetch fetch -> producer.produceAggregateRows(fetch, requester);
            case CopyReferenceTables copy -> producer.produceReferenceCopy(copy, requester);
            case SiteRequest.FetchColumns fetch -> producer.produceColumns(fetch, requester);
            case SiteRequest.ReadDictionary read -> producer.produceDictionary(read);
            case SiteRequest.GetColumnCosts(String table) -> producer.produceColumnCosts(table, requester);
            case GetStatistics _ -> producer.produceStatistics();
            case Cancel _, SiteRequest.SetShare _ ->
                throw new IllegalArgumentException("The request has no result: " + request);
        };
    }

    private SiteReply createReply(
            long requestId, PayloadProducer.Result result, ReplySender sender, LongConsumer byteCounter) {
        Spool.Payload payload = result.payload();
        byte[] content = payload.content();
        if (content != null && (payload.byteCount() == 0 || sender.getUnsentBytes() < MAX_UNSENT_INLINE_BYTES)) {
            return new SiteReply.Inline(requestId, content);
        }
        spool.retain(result.key(), payload);
        synchronized (spooledByteCounters) {
            spooledByteCounters.put(requestId, byteCounter);
            if (spooledByteCounters.size() > LinkProtocol.MAX_PENDING_REQUESTS) {
                spooledByteCounters.pollFirstEntry();
            }
        }
        return new SiteReply.Spooled(requestId, payload.attemptId(), payload.byteCount());
    }

    private LongConsumer getSpooledByteCounter(long requestId) {
        synchronized (spooledByteCounters) {
            return spooledByteCounters.computeIfAbsent(
                    requestId, _ -> ledger.openTransfer(0, connection.getPeerName(), List.of()));
        }
    }

    /** Statistics, and confirmations that can carry no rows, are control traffic. */
    private LongConsumer openByteCounter(SiteRequest request) {
        String hub = connection.getPeerName();
        return switch (request) {
            case Advance advance
            when advance.transfersRows() -> ledger.openTransfer(advance.toVersion(), hub, advance.queryIds());
            case Fetch fetch -> ledger.openTransfer(fetch.key().toVersion(), hub, fetch.queryIds());
            case CopyReferenceTables copy -> ledger.openTransfer(copy.toVersion(), hub, List.of());
            case SiteRequest.FetchColumns fetch ->
                ledger.openTransfer(fetch.request().version(), hub, fetch.queryIds());
            case SiteRequest.ReadDictionary read -> ledger.openTransfer(read.version(), hub, read.queryIds());
            default -> ledger::addControlBytes;
        };
    }

    private final class SessionRequester implements PayloadProducer.Requester {
        private final long requestId;
        private final ChangeStream stream;
        private final WorkOwner owner;
        private long reportedCpuMs;

        SessionRequester(long requestId, ChangeStream stream, WorkOwner owner) {
            this.stream = stream;
            this.requestId = requestId;
            this.owner = owner;
        }

        /** Sends the CPU time that has not been reported, if it exceeds {@code minMs}. */
        synchronized void reportCpuTime(ReplySender sender, long minMs, LongConsumer byteCounter) {
            long cpuMs = Math.round(owner.meter().getCpuNanos() / 1e6) - reportedCpuMs;
            if (cpuMs > minMs) {
                reportedCpuMs += cpuMs;
                sender.add(new SiteReply.CpuTime(requestId, cpuMs), byteCounter);
            }
        }

        @Override
        public long getIncarnation() {
            return incarnation;
        }

        @Override
        public boolean isAbandoned() {
            return !connection.isOpen() || !pendingRequests.containsKey(requestId);
        }

        @Override
        public ProjectionChanges readProjection(ProjectionRequest request) {
            return connection
                    .call(LinkProtocol.READ_PROJECTION, request, PROJECTION_TIMEOUT)
                    .join();
        }
    }
}
