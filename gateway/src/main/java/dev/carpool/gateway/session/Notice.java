package dev.carpool.gateway.session;

/** A message that accompanies an answer. */
public record Notice(boolean isWarning, String message) {}
