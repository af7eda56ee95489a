package dev.carpool.protocol;

import java.util.Map;

/** A hub's byte counts by site id, since its process started at {@code startedAtMs}. {@code counterId} changes when they restart from 0. */
public record LinkTraffic(long counterId, long startedAtMs, Map<Integer, LinkBytes> bytesBySite) {}
