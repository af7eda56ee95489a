package dev.carpool.core.query;

import java.util.Collection;
import java.util.UUID;

/**
 * An immutable file with rows of a saved or temporary table.
 *
 * @param byteCount the size of the values before compression, which quotas count
 */
public record TableFile(UUID id, int rowCount, int byteCount) {
    public static long countRows(Collection<TableFile> files) {
        return files.stream().mapToLong(TableFile::rowCount).sum();
    }

    public static long countBytes(Collection<TableFile> files) {
        return files.stream().mapToLong(TableFile::byteCount).sum();
    }
}
