package dev.carpool.protocol;

import java.util.List;

/** The requested pages that a hub lacks. The epoch changes when the hub restarts, or discards a corrupt page. */
public record MissingPages(long epoch, List<ResultPage.Key> keys) {}
