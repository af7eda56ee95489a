package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.Database;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits the embedded source's transactions to a {@link VersionedStore}, once for each key. It is thread-safe. */
public final class EmbeddedCommitter {
    private final RetryCheck retryCheck;
    private final StoreTables tables;
    private final CommitQueue queue;
    private final CommitLog log;
    private final StoreWriter writer;
    private final IdempotencyKeys keys;
    private final LargeRowLimit largeRowLimit;
    private final AddedTables addedTables;
    private final DiskFaults diskFaults;
    private final StoreHealth health;
    private final LongFunction<StoreReader> readerFactory;

    EmbeddedCommitter(
            Database database,
            StoreTables tables,
            CommitQueue queue,
            CommitLog log,
            StoreWriter writer,
            IdempotencyKeys keys,
            LargeRowLimit largeRowLimit,
            AddedTables addedTables,
            DiskFaults diskFaults,
            StoreHealth health,
            LongFunction<StoreReader> readerFactory) {
        this.tables = tables;
        this.queue = queue;
        this.log = log;
        this.writer = writer;
        this.keys = keys;
        this.largeRowLimit = largeRowLimit;
        this.addedTables = addedTables;
        this.diskFaults = diskFaults;
        this.health = health;
        this.readerFactory = readerFactory;
        this.retryCheck = new RetryCheck(database, tables);
    }

    /**
     * Commits a transaction, and returns its version once it is durable. A known key returns its first version if the
     * transaction is a retry, and otherwise fails with UNIQUE_VIOLATION or OBJECT_NOT_IN_PREREQUISITE_STATE.
     */
    public long commit(Transaction transaction) {
        String key = transaction.idempotencyKey();
        UUID keyDigest = key == null ? null : IdempotencyKeys.computeDigest(key);
        return callAsWriter(() -> {
            IdempotencyKey known = Optional.ofNullable(keyDigest)
                    .flatMap(digest -> keys.findKey(digest)
                            .or(() -> tables.getExpiredKeys()
                                    .findRetriedKey(digest, transaction.changesDigest(), transaction.requestDigest())))
                    .orElseGet(() -> {
                        addedTables.checkImported(transaction.changes());
                        return largeRowLimit.commitWithinLimit(
                                tables, transaction.changes(), () -> queue.addTransaction(transaction, keyDigest, log));
                    });
            if (key != null) {
                retryCheck.checkRetry(key, known, transaction);
            }
            writer.makeDurable(known.version());
            return known.version();
        });
    }

    /**
     * Prepares for a {@link #commit}: it throws if the store takes none, and frees the heap of pending commits. Returns
     * the version of the key's transaction if that had the same request, which may not fit the schema any more.
     */
    public Optional<Long> prepareCommit(@Nullable String key, @Nullable UUID requestDigest) {
        return callAsWriter(() -> {
            Optional<Long> version = key == null
                    ? Optional.empty()
                    : keys.findKey(IdempotencyKeys.computeDigest(key))
                            .filter(known -> retryCheck.isSameRequest(key, known, requestDigest))
                            .map(IdempotencyKey::version);
            version.ifPresent(writer::makeDurable);
            return version;
        });
    }

    /**
     * For a transaction that the schema refuses: returns the version of an expired key with the same request. If an earlier
     * release stored the key without a digest of its request, it throws unless the transaction from {@code lenientParser} is its retry.
     */
    public Optional<Long> findRefusedRetry(
            String key, @Nullable UUID requestDigest, Supplier<Transaction> lenientParser) {
        UUID keyDigest = IdempotencyKeys.computeDigest(key);
        return callAsWriter(() -> keys.findKey(keyDigest)
                .filter(known -> known.requestDigest() == null)
                .map(known -> {
                    retryCheck.checkRefusedRetry(key, known, lenientParser);
                    return known.version();
                })
                .or(() -> tables.getExpiredKeys()
                        .findRetriedKey(keyDigest, null, requestDigest)
                        .filter(known -> retryCheck.isSameRequest(key, known, requestDigest))
                        .map(IdempotencyKey::version)));
    }

    private <T> T callAsWriter(Supplier<T> action) {
        // As a reader, the commit cannot straddle a change of incarnation.
        try (var _ = readerFactory.apply(Long.MAX_VALUE)) {
            health.findCommitRefusal().ifPresent(reason -> {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
            });
            try {
                if (writer.findApplyFailure().isPresent()) {
                    writer.flush();
                }
                writer.flushIfFull();
            } catch (CarpoolException e) {
                diskFaults.observeError(e);
                // The error is that of earlier commits, so it must not look like a fault of this one.
                throw new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW, health.findWriteRefusal().orElse(e.getMessage()), e);
            }
            return action.get();
        } catch (CarpoolException e) {
            diskFaults.observeError(e);
            throw e;
        }
    }
}
