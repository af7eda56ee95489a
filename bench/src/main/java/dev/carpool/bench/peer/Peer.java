package dev.carpool.bench.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another database system. One server plays the head office and every store, and reaches the stores through a proxy. */
interface Peer extends AutoCloseable {
    /** Imports a store's sales from a CSV file. Several threads call it at once. */
    void importSales(int siteId, Path csvFile) throws IOException, InterruptedException, SQLException;

    /** Returns the rows of {@link StarQuery#toPeerSql} in PostgreSQL's text format. */
    List<List<@Nullable String>> queryRows(StarQuery query, List<Integer> siteIds)
            throws IOException, InterruptedException, SQLException;

    @Override
    void close() throws SQLException;
}
