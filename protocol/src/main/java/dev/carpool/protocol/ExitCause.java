package dev.carpool.protocol;

/** Why a hub's process ended, as far as its next process can tell. */
public enum ExitCause {
    /** The JVM ran out of heap or crashed in native code. A query may have caused that. */
    FAULT,
    /** The process left no trace of a fault, as after SIGKILL or a power loss. */
    EXTERNAL,
    UNKNOWN
}
