package dev.carpool.transport.rpc;

/**
 * Runs on a virtual thread. onDisconnected starts after onConnected of the same connection has returned, but it may
 * follow onConnected of the peer's next connection, so compare connections by identity.
 */
public interface ConnectionListener {
    default void onConnected(RpcConnection connection) {}

    default void onDisconnected(RpcConnection connection) {}
}
