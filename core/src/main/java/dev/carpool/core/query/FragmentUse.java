package dev.carpool.core.query;

/**
 * What all readers of a fragment need of it, if that is less than its aggregate rows.
 *
 * @param countedKey the key of which they need only the distinct values for the other keys; otherwise -1
 * @param isDeferred whether they pull only the rows with some join keys. Its whole partial results are then empty.
 * @param isSoleInput whether they count no values of other fragments or sites together with these
 */
public record FragmentUse(int countedKey, boolean isDeferred, boolean isSoleInput) {
    public static final FragmentUse ALL_ROWS = new FragmentUse(-1, false, false);

    /** Returns this use for a part of what its readers combine. */
    public FragmentUse toPartial() {
        return new FragmentUse(countedKey, isDeferred, false);
    }

    /** Returns a use that serves the readers of both. */
    public FragmentUse merge(FragmentUse other) {
        return equals(other) ? this : toPartial().equals(other.toPartial()) ? toPartial() : ALL_ROWS;
    }
}
