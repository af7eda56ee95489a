package dev.carpool.bench.peer;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import java.nio.file.Path;
import java.util.List;

/**
 * What a peer starts with. The directory holds a CSV file without a header for each {@link Dimension}.
 *
 * @param serverPort where the peer must listen for the connections that proxyPort forwards
 */
record PeerEnvironment(Path directory, Catalog catalog, int serverPort, int proxyPort, String password) {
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
