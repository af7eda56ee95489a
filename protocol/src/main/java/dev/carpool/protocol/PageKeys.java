package dev.carpool.protocol;

import java.util.List;

/** The result pages to look for at a hub. */
public record PageKeys(List<ResultPage.Key> keys) {
    public static final int MAX_KEY_COUNT = 1000;
}
