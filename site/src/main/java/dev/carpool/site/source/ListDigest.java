package dev.carpool.site.source;

import dev.carpool.core.Json;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.UUID;

/** Computes {@link Json#computeDigest} of a list without holding its items. The digest is a stored format. */
final class ListDigest {
    private final MessageDigest md5;
    private boolean isEmpty = true;

    ListDigest() {
        try {
            md5 = MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("MD5 is unavailable", e);
        }
        md5.update((byte) '[');
    }

    void addItem(Object item) {
        if (!isEmpty) {
            md5.update((byte) ',');
        }
        md5.update(Json.toText(item).getBytes(StandardCharsets.UTF_8));
        isEmpty = false;
    }

    /** Returns a UUID of version 3, as {@link UUID#nameUUIDFromBytes} does. */
    UUID finish() {
        ByteBuffer hash = ByteBuffer.wrap(md5.digest(new byte[] {']'}));
        return new UUID((hash.getLong() & ~0xF000L) | 0x3000L, (hash.getLong() << 2 >>> 2) | Long.MIN_VALUE);
    }
}
