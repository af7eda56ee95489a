package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.UUID;

/**
 * An immutable file with rows of a saved or temporary table.
 *
 * @param byteCount the size of the values before compression, which quotas count
 * @param hasRowIds whether it has rows of earlier files, whose ids follow the table's columns
 */
public record TableFile(
        UUID id,
        int rowCount,
        int byteCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasRowIds) {
    public TableFile(UUID id, int rowCount, int byteCount) {
        this(id, rowCount, byteCount, false);
    }

    public static long countRows(Collection<TableFile> files) {
        return files.stream().mapToLong(TableFile::rowCount).sum();
    }

    public static long countBytes(Collection<TableFile> files) {
        return files.stream().mapToLong(TableFile::byteCount).sum();
    }
}
