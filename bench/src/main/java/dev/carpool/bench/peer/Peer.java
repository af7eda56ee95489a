package dev.carpool.bench.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another database system. One server can play stores, the head office, or both. */
interface Peer extends AutoCloseable {
    /** Imports a store's sales from a CSV file. Several threads call it at once. */
    void importSales(int siteId, Path csvFile) throws IOException, InterruptedException, SQLException;

    /** Makes a store that has imported its sales readable at the head office. */
    void declareStore(int siteId) throws IOException, InterruptedException, SQLException;

    /** Returns the rows of {@link StarQuery#toPeerSql} in PostgreSQL's text format. */
    List<List<@Nullable String>> queryRows(StarQuery query, List<Integer> siteIds)
            throws IOException, InterruptedException, SQLException;

    @Override
    void close() throws SQLException;
}
