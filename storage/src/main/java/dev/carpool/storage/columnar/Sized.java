package dev.carpool.storage.columnar;

/** An object that a cache can weigh. */
public interface Sized {
    /** Estimates the heap that the object occupies, without the dictionaries that it shares. */
    long getByteCount();

    /** Returns whether the object keeps a dictionary alive that no cache weighs any more. */
    default boolean hasEvictedDictionary() {
        return false;
    }
}
