package dev.carpool.bench.peer;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What a peer starts with. The directory holds a CSV file without a header for each {@link Dimension}.
 *
 * @param stores the stores' servers by site id, if this one is the head office
 */
record PeerEnvironment(
        Path directory,
        Catalog catalog,
        InetSocketAddress listenAddress,
        Map<Integer, InetSocketAddress> stores,
        String password) {
    /** Returns the address at which this machine reaches the server. */
    String getLocalHost() {
        return listenAddress.getAddress().isAnyLocalAddress() ? "127.0.0.1" : listenAddress.getHostString();
    }

    Path getCsvFile(Dimension dimension) {
        return directory.resolve(dimension.getTableName() + ".csv");
    }

    List<ColumnSchema> getColumns(Dimension dimension) {
        return catalog.getTable(dimension.getTableName()).columns();
    }

    List<ColumnSchema> getSalesColumns() {
        return catalog.getTable("sales").columns();
    }
}
