package dev.carpool.site.postgres;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.UncheckedIOException;

/**
 * Where the store is in the source's history. The store persists it together with the rows.
 *
 * @param lsn the end of the last applied commit record, or the slot's start after a copy
 * @param commitMicros the time of that commit, which tells it from a commit of another history at the same LSN
 */
record SourcePosition(long lsn, long commitMicros, CatalogFingerprint fingerprint) {
    static SourcePosition parse(String json) {
        try {
            return Json.MAPPER.readValue(json, SourcePosition.class);
        } catch (JsonProcessingException e) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Invalid source position: " + json, e);
        }
    }

    String toJson() {
        try {
            return Json.MAPPER.writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
