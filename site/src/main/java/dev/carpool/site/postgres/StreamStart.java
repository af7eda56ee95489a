package dev.carpool.site.postgres;

import dev.carpool.site.postgres.PartitionProbe.Invalidation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * A session's first heartbeat, and a read of the catalog after it. The stream is applied up to that heartbeat without
 * another read, so later DDL cannot discard a {@link Repair}.
 *
 * @param firstInvalidation precedes the heartbeat; present if a table is partitioned
 * @param laterInvalidation present if a partition may have come and gone between the first and {@code catalog}
 */
record StreamStart(
        long heartbeatNanos,
        SourceCatalog catalog,
        Optional<Invalidation> firstInvalidation,
        Optional<Invalidation> laterInvalidation) {
    /** Throws unless the catalog is still {@code expected}. It needs no lock, since DDL may be waiting behind a repair's. */
    static StreamStart write(
            Connection connection,
            Heartbeats heartbeats,
            PartitionProbe partitions,
            SourceCatalog expected,
            String publication)
            throws SQLException {
        Optional<Invalidation> first = partitions.pollInvalidation();
        long heartbeatNanos = heartbeats.writeHeartbeat(connection);
        SourceCatalog catalog =
                expected.readWithoutLocks(connection, publication).requireSameAs(expected);
        Optional<Invalidation> later = partitions.pollInvalidation();
        if (later.isPresent()) {
            catalog = expected.readWithoutLocks(connection, publication).requireSameAs(expected);
            // It ends the merge, which lasts until this read.
            heartbeats.writeHeartbeat(connection);
        }
        return new StreamStart(heartbeatNanos, catalog, first, later);
    }
}
