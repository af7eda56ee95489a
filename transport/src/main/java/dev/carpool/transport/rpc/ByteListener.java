package dev.carpool.transport.rpc;

/** Is told every byte at the socket, TLS included. It runs on the event loop and must not block. */
public interface ByteListener {
    ByteListener NONE = new ByteListener() {
        @Override
        public void onSent(long taggedBytes, long untaggedBytes) {}

        @Override
        public void onReceived(long bytes) {}
    };

    /** Reports one write. taggedBytes is the sum that the meters of its messages were told. */
    void onSent(long taggedBytes, long untaggedBytes);

    void onReceived(long bytes);
}
