package dev.carpool.transport.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Sends the changes of a value to the connected peers. The initial value costs no bytes. */
public final class ValueReporter<T> implements ConnectionListener {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final RpcMethod<T, Empty> method;
    private final T initialValue;
    private final Predicate<String> isRecipient;
    private final Map<RpcConnection, Report<T>> lastReports = new ConcurrentHashMap<>();

    private record Report<T>(T value, CompletableFuture<Empty> reply) {}

    /** A peer assumes {@code initialValue} on each new connection. {@code isRecipient} tests a peer's name. */
    public ValueReporter(RpcMethod<T, Empty> method, T initialValue, Predicate<String> isRecipient) {
        this.method = method;
        this.initialValue = initialValue;
        this.isRecipient = isRecipient;
    }

    /** A connection has at most one report in flight, so a peer receives the reports in order. Calls must not overlap. */
    public void reportValue(T value) {
        lastReports.forEach((connection, last) -> {
            if (last.reply.isDone() && (last.reply.isCompletedExceptionally() || !last.value.equals(value))) {
                lastReports.replace(connection, new Report<>(value, connection.call(method, value, TIMEOUT)));
            }
        });
    }

    @Override
    public void onConnected(RpcConnection connection) {
        if (isRecipient.test(connection.getPeerName())) {
            lastReports.put(connection, new Report<>(initialValue, CompletableFuture.completedFuture(Empty.INSTANCE)));
        }
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        lastReports.remove(connection);
    }
}
