package dev.carpool.cli.differential;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs DML in PostgreSQL, and returns the changed rows as one Carpool transaction. */
final class TestingChangeCapture implements AutoCloseable {
    private static final String UNIQUE_VIOLATION = "23505";
    private static final String SETUP_SQL = """
            CREATE EXTENSION IF NOT EXISTS hstore;
            CREATE TABLE IF NOT EXISTS captured_rows (id serial, table_name text, old_row json, new_row json);
            CREATE OR REPLACE FUNCTION capture_row() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN
                INSERT INTO captured_rows (table_name, old_row, new_row) VALUES (TG_TABLE_NAME,
                    CASE WHEN TG_OP <> 'INSERT' THEN hstore_to_json(hstore(OLD)) END,
                    CASE WHEN TG_OP <> 'DELETE' THEN hstore_to_json(hstore(NEW)) END);
                RETURN NULL;
            END $$""";

    record Transaction(int siteId, List<RecordedChange> changes) {}

    private final Connection connection;
    private final Catalog catalog;

    TestingChangeCapture(Connection connection, Catalog catalog) throws SQLException {
        this.connection = connection;
        this.catalog = catalog;
        Database.execute(connection, SETUP_SQL);
        for (TableSchema table : catalog.tables()) {
            Database.execute(
                    connection,
                    "CREATE OR REPLACE TRIGGER capture AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION capture_row()"
                            .formatted(SqlText.quoteIdentifier(table.name())));
        }
    }

    /** The statements in sql must change the rows of one site. The result is empty if they change none or duplicate a key. */
    Optional<Transaction> executeDml(String sql) throws SQLException, IOException {
        try {
            Database.execute(connection, "DELETE FROM captured_rows; " + sql);
        } catch (SQLException exception) {
            if (UNIQUE_VIOLATION.equals(exception.getSQLState())) {
                return Optional.empty();
            }
            throw new SQLException("PostgreSQL rejects sql=" + sql, exception);
        }
        List<RecordedChange> changes = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows =
                        statement.executeQuery("SELECT table_name, old_row, new_row FROM captured_rows ORDER BY id")) {
            while (rows.next()) {
                TableSchema table = catalog.getTable(rows.getString(1));
                Map<String, @Nullable String> oldRow = parseRow(rows.getString(2));
                Map<String, @Nullable String> newRow = parseRow(rows.getString(3));
                if (!oldRow.isEmpty()
                        && table.primaryKey().stream()
                                .anyMatch(key -> !Objects.equals(oldRow.get(key), newRow.get(key)))) {
                    changes.add(new RecordedChange(table.name(), RecordedChange.DELETE, oldRow));
                }
                if (!newRow.isEmpty()) {
                    changes.add(new RecordedChange(table.name(), RecordedChange.UPSERT, newRow));
                }
            }
        }
        return changes.stream().findFirst().map(first -> new Transaction(getSiteId(first), changes));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private int getSiteId(RecordedChange change) {
        String siteColumn = catalog.getTable(change.table()).siteColumn();
        return siteColumn == null ? 0 : Integer.parseInt(change.row().get(siteColumn));
    }

    private static Map<String, @Nullable String> parseRow(@Nullable String json) throws IOException {
        return json == null ? Map.of() : Json.MAPPER.readValue(json, new TypeReference<>() {});
    }
}
