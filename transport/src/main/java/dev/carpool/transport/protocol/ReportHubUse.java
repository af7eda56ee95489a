package dev.carpool.transport.protocol;

import dev.carpool.core.config.SiteLink;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.ValueReporter;

/** Hub to site, after each change: whether a leader reads sites through the hub. A connection starts at true. */
public final class ReportHubUse {
    public static final RpcMethod<Boolean, Empty> METHOD =
            new RpcMethod<>(MethodId.LINK_REPORT_HUB_USE, Boolean.class, Empty.class, Priority.CONTROL);

    private ReportHubUse() {}

    /** Returns a reporter for the sites that connect to {@code handlers}. */
    public static ValueReporter<Boolean> createReporter(RpcHandlers handlers) {
        ValueReporter<Boolean> reporter = new ValueReporter<>(
                METHOD, true, name -> SiteLink.findSiteId(name).isPresent());
        handlers.addListener(reporter);
        return reporter;
    }
}
