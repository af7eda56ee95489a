package dev.carpool.protocol;

/** Makes a hub exchange a message with a site. It fails once the hub has disconnected a silent site. */
public record ProbeSite(int siteId) {
    /** {@code latestCommitVersion} covers every commit that the site acknowledged before the call. */
    public record Reply(long latestCommitVersion) {}
}
