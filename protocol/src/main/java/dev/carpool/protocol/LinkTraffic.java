package dev.carpool.protocol;

import java.util.Map;

/** A hub's byte counts by site id, since its process started. {@code counterId} changes when they restart from 0. */
public record LinkTraffic(long counterId, Map<Integer, LinkBytes> bytesBySite) {}
