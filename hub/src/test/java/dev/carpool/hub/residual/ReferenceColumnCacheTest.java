package dev.carpool.hub.residual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.sql.interpret.InterpretedQuery;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReferenceColumnCacheTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE stores (id integer PRIMARY KEY, name text); CREATE TABLE notes (id integer, name text);",
            Set.of("stores", "notes"),
            Settings.EMPTY);
    private static final List<Column> COLUMNS =
            List.of(new Column("id", SqlType.INTEGER), new Column("name", SqlType.TEXT));

    @AutoClose
    private final Database database = Database.openInMemory();

    private final ReferenceColumnCache cache = new ReferenceColumnCache(CATALOG, database, new MemoryPool(1 << 28));

    private record Snapshot(long incarnation, long keyVersion, long nameVersion, String rowsSql)
            implements ReferenceSnapshot {
        @Override
        public String getRelationSql(String table) {
            return "(FROM (VALUES %s) AS v(id, name))".formatted(rowsSql);
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return column.equals("name") ? nameVersion : keyVersion;
        }

        @Override
        public long getIncarnation() {
            return incarnation;
        }

        @Override
        public Freshness getFreshness() {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void readsEachSnapshotsRowsWhicheverColumnsAreCached() {
        assertThat(readRows("stores", new Snapshot(1, 1, 1, "(1, 'a'), (2, 'b')")))
                .contains("[[1, a], [2, b]]");
        assertThat(readRows("stores", new Snapshot(1, 1, 2, "(2, 'c'), (1, 'a')")))
                .contains("[[1, a], [2, c]]");
        assertThat(readRows("stores", new Snapshot(1, 3, 3, "(2, 'c')"))).contains("[[2, c]]");
        assertThat(readRows("stores", new Snapshot(2, 3, 3, "(4, 'd')"))).contains("[[4, d]]");
        assertThat(readRows("stores", new Snapshot(1, 1, 1, "not read again"))).contains("[[1, a], [2, b]]");
    }

    @Test
    void declinesLargeColumnsAndTablesWithoutKey() {
        assertThat(readRows("stores", new Snapshot(1, 1, 1, "(1, repeat('a', 20000000))")))
                .isEmpty();
        assertThat(readRows("notes", new Snapshot(1, 1, 1, "(1, 'a')"))).isEmpty();
    }

    private Optional<String> readRows(String table, Snapshot snapshot) {
        InterpretedQuery query = InterpretedQuery.planQuery(
                        "SELECT CAST(id AS VARCHAR), name FROM t", Map.of("t", COLUMNS))
                .orElseThrow();
        return cache.findRows(table, COLUMNS, snapshot)
                .map(rows -> query.execute(Map.of("t", rows)).orElseThrow().toString());
    }
}
