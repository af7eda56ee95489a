package dev.carpool.hub.store;

/** The parts of the store that exist once for each site. */
public record RetainedSite(SiteStore store, Materializer materializer, SiteMaintenance maintenance, SiteFiles files) {}
