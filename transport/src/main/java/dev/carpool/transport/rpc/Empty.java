package dev.carpool.transport.rpc;

/** A request or a response without content. */
public record Empty() {
    public static final Empty INSTANCE = new Empty();
}
