package dev.carpool.storage.version;

import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last sample of a large table, which the store keeps because sampling reads the whole table. Losing it costs only time. */
record StoredStatistics(long incarnation, TableSchema schema, long sampledAtEpochMs, TableStatistics statistics) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredStatistics.class);
    private static final String TABLE = "store.statistics";

    static Optional<StoredStatistics> load(Database database, long incarnation, TableSchema schema) {
        try {
            return database
                    .query(
                            "SELECT json FROM %s WHERE table_name = ?".formatted(TABLE),
                            row -> Json.fromText(row.getString(1), StoredStatistics.class),
                            schema.name())
                    .stream()
                    .filter(stored -> stored.incarnation == incarnation && stored.schema.equals(schema))
                    .findFirst();
        } catch (RuntimeException e) {
            LOGGER.debug("No stored statistics of table={}: {}", schema.name(), e.toString());
            return Optional.empty();
        }
    }

    void save(Database database) {
        try {
            database.runInTransaction(connection -> Database.execute(connection, """
                    CREATE TABLE IF NOT EXISTS %1$s (table_name VARCHAR, json VARCHAR);
                    DELETE FROM %1$s WHERE table_name = %2$s; INSERT INTO %1$s VALUES (%2$s, %3$s)""".formatted(
                            TABLE, SqlText.quoteLiteral(schema.name()), SqlText.quoteLiteral(Json.toText(this)))));
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot store the statistics of table={}: {}", schema.name(), e.toString());
        }
    }
}
