package dev.carpool.cli.cluster;

import dev.carpool.core.config.SourceSettings;
import dev.carpool.site.postgres.SourceSlot;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The replication slots of some nodes of a local cluster. No command leaves one behind without saying so. */
final class LocalSlots {
    private final List<SourceSlot> slots = new ArrayList<>();
    private final List<SourceSlot> newSlots = new ArrayList<>();
    private final Consumer<String> progress;

    LocalSlots(ClusterDirectory directory, List<ClusterFile.Node> nodes, Consumer<String> progress) throws IOException {
        this.progress = progress;
        for (ClusterFile.Node node : nodes) {
            Integer siteId = node.siteId();
            if (siteId != null) {
                NodeFile.read(directory.getNodeFile(node.name()))
                        .settings()
                        .findQualified(SourceSettings.SOURCE, siteId)
                        .ifPresent(url -> slots.add(new SourceSlot(url, siteId)));
            }
        }
    }

    /** Notes which slots do not exist yet. Call it before the nodes start. */
    void recordNewSlots() {
        for (SourceSlot slot : List.copyOf(slots)) {
            try {
                if (!slot.exists()) {
                    newSlots.add(slot);
                }
            } catch (SQLException e) {
                // The site cannot connect either, so it creates no slot, and reports the error.
                slots.remove(slot);
            }
        }
    }

    /** Drops the slots that the stopped nodes created, and reports the others. */
    void dropNewSlots() throws InterruptedException {
        for (SourceSlot slot : newSlots) {
            try {
                slot.drop();
                slots.remove(slot);
            } catch (SQLException e) {
                progress.accept("Cannot drop a replication slot: " + e.getMessage());
            }
        }
        reportSlots();
    }

    void reportSlots() {
        slots.forEach(slot -> progress.accept(slot.describeRetention()));
    }
}
