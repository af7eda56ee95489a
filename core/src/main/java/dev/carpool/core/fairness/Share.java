package dev.carpool.core.fairness;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * A user's claim on the capacity of a node. Sites receive it, so it does not name the user.
 *
 * @param id a hash of the user's name, or a negative number for a node's own work
 * @param weight the user's priority. Users that compete for a node get its capacity in the ratio of their weights.
 */
public record Share(int id, int weight) {
    public static final int DEFAULT_WEIGHT = 10;

    /** A node's own work for which no query waits. */
    public static final Share BACKGROUND = new Share(-1, DEFAULT_WEIGHT);

    /** A node's own work for which the queries of all users may wait. */
    public static final Share MAINTENANCE = new Share(-2, 10 * DEFAULT_WEIGHT);

    public Share {
        if (weight < 1) {
            throw new IllegalArgumentException("weight=%d is not positive".formatted(weight));
        }
    }

    public static Share forUser(String userName, int weight) {
        CRC32C checksum = new CRC32C();
        checksum.update(userName.getBytes(StandardCharsets.UTF_8));
        return new Share((int) checksum.getValue() & Integer.MAX_VALUE, weight);
    }

    public boolean isUser() {
        return id >= 0;
    }
}
