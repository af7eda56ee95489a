package dev.carpool.site.postgres;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A message of version 1 of the pgoutput protocol. */
sealed interface PgOutput {
    /** PostgreSQL counts time from 2000-01-01. */
    long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

    /** {@code commitLsn} is the start of the commit record. */
    record Begin(long commitLsn, int xid) implements PgOutput {}

    record Commit(long endLsn, long commitMicros) implements PgOutput {}

    /** Describes the tuples of the row messages that follow. That of a partition follows that of its root. */
    record Relation(long oid, List<String> columnNames, Set<String> identityColumns) implements PgOutput {}

    /** An insert has only a new tuple and a delete only an old one. An update has an old one if its key changed. */
    record Row(
            long lsn,
            long oid,
            boolean isInsert,
            @Nullable Tuple oldTuple,
            @Nullable Tuple newTuple) implements PgOutput {}

    record Truncate(List<Long> oids) implements PgOutput {}

    /** Written by {@code pg_logical_emit_message}. */
    record Message(String prefix, String content) implements PgOutput {}

    /**
     * Marks a transaction that a subscription has applied. Its commit has the time at its origin instead of its own.
     *
     * @param sendMicros when the server sent it, which is after its commit
     */
    record Origin(long sendMicros) implements PgOutput {}

    /** A type. */
    record Other() implements PgOutput {}

    /** {@code unchanged} marks the TOAST values that were not sent. Their texts are null, like those of skipped columns. */
    record Tuple(List<@Nullable String> texts, BitSet unchanged) {}
}
