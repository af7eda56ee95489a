package dev.carpool.coordinator.log;

/** Bytes that reach the leader before a command of another coordinator commits. They are not logged, so a later leader lacks them. */
@SuppressWarnings("ArrayRecordComponent") // Attachments are never compared.
public record Attachment(String key, byte[] bytes) {}
