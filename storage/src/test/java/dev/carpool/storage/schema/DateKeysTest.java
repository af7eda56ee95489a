package dev.carpool.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateKeysTest {
    private static final String DIMENSIONS_SQL = """
            CREATE TABLE periods (id integer PRIMARY KEY, starts_on date, year integer, month integer);
            CREATE TABLE time_by_day (time_id integer PRIMARY KEY);
            CREATE TABLE customers (customer_id integer PRIMARY KEY, born_on date NOT NULL);
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sold_time_sk int, sold_date_sk int, ship_date_sk int               | sold_date_sk
            "OrderDateKey" bigint NOT NULL                                     | OrderDateKey
            lo_orderdate int                                                   | lo_orderdate
            id int, time_id int                                                | time_id
            a int REFERENCES customers, b int REFERENCES periods (id) NOT NULL | b
            a int, b int, FOREIGN KEY (a, b) REFERENCES periods, CONSTRAINT c FOREIGN KEY (b) REFERENCES public.periods | b
            shipped_on date, date_id int                                       | date_id
            shipped_on date                                                    | shipped_on
            date_id int, loaded_on date NOT NULL                               | loaded_on
            customer_id int, candidate_id int, holiday_id int, date_key text   |
            updated_at timestamp NOT NULL, paid_at timestamptz                 | $date
            sold_at timestamp NOT NULL, shipped_on date                        | shipped_on
            last_seen timestamp NOT NULL                                       |
            """)
    void choosesTheDateColumn(String columnsSql, String expectedName) {
        assertThat(parseCatalog(columnsSql).getTable("facts").findDateColumn().map(ColumnSchema::name))
                .isEqualTo(Optional.ofNullable(expectedName));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            date_id int                      | due_date_id int, date_id int | facts   | date_id
            a int REFERENCES periods         | a int                        | facts   | a
            a int                            | a int REFERENCES periods     | facts#1 | a
            date_id int NOT NULL             | date_id bigint               | facts#1 | date_id#1
            date_id int                      | date_id numeric(12)          | facts#1 |
            date_id int, due_date_id int     | due_date_id int              | facts#1 | due_date_id
            a date NOT NULL, b date NOT NULL | a date, b date NOT NULL      | facts#1 | a#1
            a timestamp                      | a timestamp, b date NOT NULL | facts   | $date
            a timestamp NOT NULL             | a timestamp                  | facts#1 | $date
            a timestamp, b timestamp         | b timestamp                  | facts#1 |
            """)
    void renamesATableWhoseDateColumnChanges(String oldSql, String newSql, String expectedTable, String expectedName) {
        TableSchema table = SchemaChange.derive(
                        parseCatalog(oldSql), parseCatalog(newSql).tables())
                .catalog()
                .findDeclaredTable("facts")
                .orElseThrow();

        assertThat(table.name()).isEqualTo(expectedTable);
        assertThat(table.findDateColumn().map(ColumnSchema::name)).isEqualTo(Optional.ofNullable(expectedName));
    }

    @Test
    void addsAHiddenDateToAnExistingTableOnlyOnItsOwn() {
        CatalogSnapshot declared = parseCatalog("paid_at timestamp, sold_at timestamptz NOT NULL");
        CatalogSnapshot old = declared.withoutDateKeys();
        CatalogSnapshot dated = SchemaChange.addHiddenDates(old).catalog();

        assertThat(SchemaChange.derive(old, declared.tables()).steps()).isEmpty();
        assertThat(dated.getTable("facts#1").findDateTimestamp().map(ColumnSchema::name))
                .contains("sold_at");
        assertThat(dated.descendsFrom(old.computeId())).isTrue();
        assertThat(SchemaChange.derive(dated, declared.tables()).steps()).isEmpty();
        assertThat(SchemaChange.addHiddenDates(dated).steps()).isEmpty();
    }

    @Test
    void distinguishesCatalogsWithDifferentDateKeys() {
        assertThat(parseCatalog("a int REFERENCES periods").computeId())
                .isNotEqualTo(parseCatalog("a int").computeId());
    }

    private static CatalogSnapshot parseCatalog(String columnsSql) {
        return SchemaParser.parse(
                        DIMENSIONS_SQL + "CREATE TABLE facts (site_id int, %s)".formatted(columnsSql),
                        Set.of("periods", "time_by_day", "customers"),
                        Settings.EMPTY)
                .getSnapshot();
    }
}
