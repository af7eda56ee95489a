package dev.carpool.protocol;

/** Makes a hub exchange a message with a site. It returns when the site has replied or the hub has disconnected it. */
public record ProbeSite(int siteId) {}
