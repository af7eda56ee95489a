package dev.carpool.storage.columnar;

/** An object that a cache can weigh. */
public interface Sized {
    /** Estimates the heap that the object occupies, without the dictionaries that it shares. */
    long getByteCount();
}
