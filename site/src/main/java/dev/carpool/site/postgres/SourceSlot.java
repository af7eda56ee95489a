package dev.carpool.site.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** The replication slot of a site that is not running, for the commands that stop sites. */
public final class SourceSlot {
    private final SourceAddress address;
    private final ReplicationSlot slot;

    public SourceSlot(String url, int siteId) {
        address = new SourceAddress(url, siteId);
        slot = new ReplicationSlot(address.getSlotName());
    }

    public boolean exists() throws SQLException {
        try (Connection connection = address.connect()) {
            return slot.findConfirmedLsn(connection).isPresent();
        }
    }

    public void drop() throws SQLException, InterruptedException {
        try (Connection connection = address.connect()) {
            slot.awaitRelease(connection);
            slot.dropIfExists(connection);
        }
    }

    /** Tells the operator that the slot remains. */
    public String describeRetention() {
        return "Replication slot %1$s retains WAL at %2$s. Unless the site starts again, run there: SELECT pg_drop_replication_slot('%1$s')"
                .formatted(slot.name(), address);
    }
}
