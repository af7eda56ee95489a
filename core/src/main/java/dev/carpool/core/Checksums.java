package dev.carpool.core;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** The checksum of records in files and on links, and the digest by which content is compared. */
public final class Checksums {
    private Checksums() {}

    public static int computeCrc32c(byte[] bytes) {
        return computeCrc32c(ByteBuffer.wrap(bytes));
    }

    /** Covers the remaining bytes, and leaves the position unchanged. */
    public static int computeCrc32c(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is unavailable", e);
        }
    }
}
