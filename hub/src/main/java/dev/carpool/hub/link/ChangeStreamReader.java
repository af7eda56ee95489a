package dev.carpool.hub.link;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ChangeStream;
import dev.carpool.transport.protocol.SiteRequest;
import java.util.concurrent.atomic.AtomicBoolean;

/** The hub's end of one {@link ChangeStream}. It serves one request at a time, from its sending to its decoding. */
final class ChangeStreamReader {
    private final ChangeStream stream = ChangeStream.createDecoder();
    private final AtomicBoolean isIdle = new AtomicBoolean();

    /** Reserves the stream for a further request. It fails unless the reply to the last one has been decoded. */
    boolean tryContinue() {
        return isIdle.getAndSet(false);
    }

    ChangeReport decode(byte[] payload, SiteRequest.Advance request, Catalog catalog) {
        ChangeReport report = stream.decode(payload, request, catalog);
        isIdle.set(true);
        return report;
    }
}
