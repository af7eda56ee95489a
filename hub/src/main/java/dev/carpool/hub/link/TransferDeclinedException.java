package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** The requester of a transfer saw its size, and chose not to download it. It stays in the site's spool. */
public final class TransferDeclinedException extends CarpoolException {
    private static final long serialVersionUID = 1;

    private final long byteCount;

    public TransferDeclinedException(long byteCount) {
        super(ErrorCode.QUERY_CANCELED, "A transfer of byte_count=%d was declined".formatted(byteCount));
        this.byteCount = byteCount;
    }

    public long getByteCount() {
        return byteCount;
    }
}
