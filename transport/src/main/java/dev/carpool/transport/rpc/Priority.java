package dev.carpool.transport.rpc;

/** The order in which a connection sends queued messages. Messages of equal priority start in order, and share the link round-robin after their first 128 KiB. */
public enum Priority {
    CONTROL,
    DELTA,
    BULK
}
