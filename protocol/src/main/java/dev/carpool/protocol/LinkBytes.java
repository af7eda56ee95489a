package dev.carpool.protocol;

/** The bytes that crossed a site's link, counted at the hub's socket, TLS included. */
public record LinkBytes(long fromSite, long toSite) {
    public static final LinkBytes ZERO = new LinkBytes(0, 0);

    public LinkBytes add(LinkBytes other) {
        return new LinkBytes(fromSite + other.fromSite, toSite + other.toSite);
    }

    public LinkBytes subtract(LinkBytes other) {
        return new LinkBytes(fromSite - other.fromSite, toSite - other.toSite);
    }
}
