package dev.carpool.site.postgres;

import dev.carpool.core.SqlText;
import dev.carpool.storage.value.ValueParser;
import dev.carpool.storage.version.ReplicatedCommit;
import dev.carpool.storage.version.VersionedStore;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the replication stream to the store, exactly once. The slot is confirmed only up to the position that the store
 * has persisted with its rows. The stream starts at the slot's position, which may be earlier, and must then repeat the
 * store's last commit: that proves that the source was not restored to another history.
 */
final class StreamReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamReader.class);
    private static final String MIN_VERSION_PREFIX = "carpool.min_version";
    private static final int CONFIRM_INTERVAL_SECONDS = 5;

    private final VersionedStore store;
    private final ChangeDecoder decoder;
    private final TransactionBuffer buffer;
    private final Heartbeats heartbeats;
    private final SourcePosition startPosition;
    private final Counter rowCounter = Metrics.counter("carpool.site.replicated_rows");

    private volatile CatalogFingerprint fingerprint;
    private boolean isReplaying;
    private long minVersion;
    private long lastConfirmNanos = System.nanoTime();

    StreamReader(
            VersionedStore store,
            ChangeDecoder decoder,
            TransactionBuffer buffer,
            Heartbeats heartbeats,
            SourcePosition startPosition) {
        this.store = store;
        this.decoder = decoder;
        this.buffer = buffer;
        this.heartbeats = heartbeats;
        this.startPosition = startPosition;
        this.fingerprint = startPosition.fingerprint();
    }

    /** Accepts the source's current catalog, unless rows may have changed outside the stream. */
    void verifyCatalog(SourceCatalog catalog) {
        CatalogFingerprint current = catalog.getFingerprint();
        if (!current.isContinuationOf(fingerprint)) {
            throw new CopyRequiredException(
                    "A table, a column's type, a partition or the publication changed in PostgreSQL.");
        }
        fingerprint = current;
    }

    PGReplicationStream openStream(Connection connection, ReplicationSlot slot, long confirmedLsn) throws SQLException {
        if (confirmedLsn > startPosition.lsn()) {
            throw new CopyRequiredException("Replication slot %s is at %s, ahead of the site's position %s."
                    .formatted(slot.name(), formatLsn(confirmedLsn), formatLsn(startPosition.lsn())));
        }
        isReplaying = confirmedLsn < startPosition.lsn();
        return connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(SqlText.quoteIdentifier(slot.name()))
                .withStartPosition(LogSequenceNumber.valueOf(confirmedLsn))
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", slot.name())
                .withSlotOption("messages", true)
                .withStatusInterval(CONFIRM_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .withAutomaticFlush(false)
                .start();
    }

    /** Returns only by throwing. */
    void read(PGReplicationStream stream) throws SQLException, IOException {
        while (true) {
            ByteBuffer bytes = stream.read();
            if (bytes == null) {
                throw new IOException("PostgreSQL ended the replication stream");
            }
            PgOutput message = PgOutput.parse(bytes);
            if (message instanceof PgOutput.Relation relation) {
                decoder.addRelation(relation);
            } else if (isReplaying) {
                skipMessage(message);
            } else {
                applyMessage(message, stream);
            }
        }
    }

    private void skipMessage(PgOutput message) {
        if (message instanceof PgOutput.Commit commit && commit.endLsn() >= startPosition.lsn()) {
            if (commit.endLsn() != startPosition.lsn() || commit.commitMicros() != startPosition.commitMicros()) {
                throw new CopyRequiredException(
                        "PostgreSQL no longer has the commit at %s; it may have been restored from a backup."
                                .formatted(formatLsn(startPosition.lsn())));
            }
            isReplaying = false;
        }
    }

    private void applyMessage(PgOutput message, PGReplicationStream stream) throws SQLException, IOException {
        switch (message) {
            case PgOutput.Row row -> {
                buffer.add(decoder.decodeRow(row));
                rowCounter.increment();
            }
            case PgOutput.Truncate truncate -> buffer.add(decoder.decodeTruncate(truncate));
            case PgOutput.Message logical -> receiveLogicalMessage(logical);
            case PgOutput.Commit commit -> {
                String position = new SourcePosition(commit.endLsn(), commit.commitMicros(), fingerprint).toJson();
                buffer.commitTo(store, new ReplicatedCommit(commit.commitMicros(), minVersion, position));
                minVersion = 0;
                if (System.nanoTime() - lastConfirmNanos >= TimeUnit.SECONDS.toNanos(CONFIRM_INTERVAL_SECONDS)) {
                    confirmPosition(stream);
                }
            }
            case PgOutput.Relation _, PgOutput.Other _ -> {}
        }
    }

    private void receiveLogicalMessage(PgOutput.Message message) {
        try {
            if (message.prefix().equals(Heartbeats.PREFIX)) {
                heartbeats.receive(message.content());
            } else if (message.prefix().equals(MIN_VERSION_PREFIX)) {
                minVersion =
                        Math.max(minVersion, Long.parseLong(message.content().strip()));
            }
        } catch (NumberFormatException e) {
            LOGGER.error(
                    "Ignoring message {}={}, which is not an integer",
                    message.prefix(),
                    ValueParser.quote(message.content()));
        }
    }

    private void confirmPosition(PGReplicationStream stream) throws SQLException {
        store.flush();
        LogSequenceNumber lsn = LogSequenceNumber.valueOf(
                SourcePosition.parse(store.getSourcePosition().orElseThrow()).lsn());
        stream.setFlushedLSN(lsn);
        stream.setAppliedLSN(lsn);
        stream.forceUpdateStatus();
        lastConfirmNanos = System.nanoTime();
    }

    private static String formatLsn(long lsn) {
        return LogSequenceNumber.valueOf(lsn).asString();
    }
}
