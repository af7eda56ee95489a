package dev.carpool.hub.store.policy;

import java.util.HashMap;
import java.util.Map;

/**
 * What has crossed one site's link, and what sharing has saved on it. A hub stores it, and passes it to the standby.
 *
 * @param missedBytes the size of all aggregate transfers and diffs
 * @param savedBytes what the reads would have transferred without sharing, beyond missedBytes
 * @param copiedBytes the size of the column transfers, by table name
 * @param missCount the number of aggregate transfers and diffs
 * @param fetchCount the misses that were not diffs
 * @param versionCount the snapshot versions at which there were misses, of which lastVersion is the latest
 */
public record LinkAccount(
        long missedBytes,
        long savedBytes,
        Map<String, Long> copiedBytes,
        long readCount,
        long missCount,
        long fetchCount,
        long versionCount,
        long lastVersion) {
    public static final LinkAccount EMPTY = new LinkAccount(0, 0, Map.of(), 0, 0, 0, 0, 0);

    public LinkAccount addMiss(long byteCount, boolean isDiff, long version) {
        return new LinkAccount(
                missedBytes + byteCount,
                savedBytes,
                copiedBytes,
                readCount,
                missCount + 1,
                fetchCount + (isDiff ? 0 : 1),
                versionCount + (version > lastVersion ? 1 : 0),
                Math.max(version, lastVersion));
    }

    public LinkAccount addReads(long count, long savedByteCount) {
        return new LinkAccount(
                missedBytes,
                savedBytes + savedByteCount,
                copiedBytes,
                readCount + count,
                missCount,
                fetchCount,
                versionCount,
                lastVersion);
    }

    public LinkAccount addCopy(String table, long byteCount) {
        Map<String, Long> copied = new HashMap<>(copiedBytes);
        copied.merge(table, byteCount, Long::sum);
        return new LinkAccount(
                missedBytes,
                savedBytes,
                Map.copyOf(copied),
                readCount,
                missCount,
                fetchCount,
                versionCount,
                lastVersion);
    }

    public long sumCopiedBytes() {
        return copiedBytes.values().stream().mapToLong(bytes -> bytes).sum();
    }
}
