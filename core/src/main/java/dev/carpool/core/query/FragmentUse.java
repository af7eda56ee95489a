package dev.carpool.core.query;

/**
 * What all readers of a fragment need of it, if that is less than its aggregate rows.
 *
 * @param countedKey the key of which they need only the distinct values for the other keys; otherwise -1
 * @param isDeferred whether they pull only the rows with some join keys. Its whole partial results are then empty.
 */
public record FragmentUse(int countedKey, boolean isDeferred) {
    public static final FragmentUse ALL_ROWS = new FragmentUse(-1, false);

    /** Returns a use that serves the readers of both. */
    public FragmentUse merge(FragmentUse other) {
        return equals(other) ? this : ALL_ROWS;
    }
}
