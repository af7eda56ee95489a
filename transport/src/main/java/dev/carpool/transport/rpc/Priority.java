package dev.carpool.transport.rpc;

/** The order in which a connection sends queued messages. Messages of equal priority share the link round-robin. */
public enum Priority {
    CONTROL,
    DELTA,
    BULK
}
