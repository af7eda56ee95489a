package dev.carpool.transport.codec.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLogCodecTest {
    private final ChangeLogCodec encoder = ChangeLogCodec.createEncoder();
    private final ChangeLogCodec decoder = ChangeLogCodec.createDecoder();

    @Test
    void arbitraryBatchesSurvive() {
        Random random = new Random(1);
        List<Object> numbers = Arrays.asList(null, Long.MIN_VALUE, Long.MAX_VALUE, -1L, 0L, 1L, 1000L, -5_000_000L);
        List<Object> texts = Arrays.asList(null, "", "a", "ab");
        TableSchema schema = createTable(
                "t",
                1,
                Map.of("a", SqlType.BIGINT, "b", SqlType.TIMESTAMP, "c", SqlType.numeric(38, 0), "d", SqlType.TEXT));
        for (int version = 0; version < 300; version++) {
            List<List<Object>> rows = new ArrayList<>();
            for (int row = random.nextInt(20); row >= 0; row--) {
                List<Object> values =
                        new ArrayList<>(List.of(3L * version + random.nextInt(3), random.nextLong(-2, 3)));
                for (int column = 0; column < 3; column++) {
                    values.add(
                            random.nextBoolean()
                                    ? numbers.get(random.nextInt(numbers.size()))
                                    : (Object) (random.nextLong() >> random.nextInt(64)));
                }
                values.add(random.nextInt(9) == 0 ? "text " + version : texts.get(random.nextInt(texts.size())));
                rows.add(values);
            }
            transfer(
                    List.of(new ChangeLogCodec.LoggedTable(
                            schema, version < 200 ? List.of("a", "b", "c", "d") : List.of("c", "a", "b", "d"))),
                    List.of(rows));
        }
    }

    /** A sale has 8 bits of product and 2 of quantity. Its amount and both images of its stock row follow from these. */
    @Test
    void knownPricesAndStockLevelsCostAlmostNothing() {
        Random random = new Random(1);
        List<ChangeLogCodec.LoggedTable> tables = List.of(
                new ChangeLogCodec.LoggedTable(
                        createTable("inventory", 1, Map.of("item", SqlType.INTEGER, "level", SqlType.numeric(9, 0))),
                        List.of("item", "level")),
                new ChangeLogCodec.LoggedTable(
                        createTable(
                                "sales",
                                2,
                                Map.of(
                                        "id",
                                        SqlType.BIGINT,
                                        "item",
                                        SqlType.INTEGER,
                                        "quantity",
                                        SqlType.numeric(9, 0),
                                        "total",
                                        SqlType.numeric(9, 2))),
                        List.of("id", "item", "quantity", "total")));
        long[] prices = random.longs(256, 1, 5000).toArray();
        long[] levels = random.longs(256, 1, 5000).toArray();
        int byteCount = 0;
        for (long version = 1; version <= 400; version++) {
            List<List<Object>> inventory = new ArrayList<>();
            List<List<Object>> sales = new ArrayList<>();
            for (int item : random.ints(0, prices.length).distinct().limit(8).toArray()) {
                long quantity = 1L + random.nextInt(4);
                sales.add(List.of(version, 1L, version, (long) item, quantity, quantity * prices[item]));
                inventory.add(List.of(version, -1L, (long) item, levels[item]));
                levels[item] -= quantity;
                inventory.add(List.of(version, 1L, (long) item, levels[item]));
            }
            int length = transfer(tables, List.of(inventory, sales));
            byteCount += version > 300 ? length : 0;
        }
        assertThat(byteCount / 100.0).isBetween(10.0, 16.0);
    }

    private int transfer(List<ChangeLogCodec.LoggedTable> tables, List<List<List<Object>>> rows) {
        List<ColumnBatch> batches = IntStream.range(0, tables.size())
                .mapToObj(index -> toBatch(tables.get(index), rows.get(index)))
                .toList();
        byte[] bytes = encoder.encode(tables, batches);
        List<ColumnBatch> decoded = decoder.decode(tables, bytes);
        for (int index = 0; index < tables.size(); index++) {
            assertThat(ChangeLogCodec.canEncode(tables.get(index), batches.get(index)))
                    .isTrue();
            assertThat(toRows(decoded.get(index))).containsExactlyInAnyOrderElementsOf(rows.get(index));
        }
        return bytes.length;
    }

    private static ColumnBatch toBatch(ChangeLogCodec.LoggedTable table, List<List<Object>> rows) {
        return new ColumnBatch(
                rows.size(),
                IntStream.range(0, rows.getFirst().size())
                        .<ColumnVector>mapToObj(column -> {
                            if (column >= 2
                                    && table.schema()
                                            .getColumn(table.columnNames().get(column - 2))
                                            .type()
                                            .equals(SqlType.TEXT)) {
                                return new ColumnVector.Texts(rows.stream()
                                        .map(row -> (String) row.get(column))
                                        .toList());
                            }
                            BitSet nulls = new BitSet();
                            IntStream.range(0, rows.size())
                                    .filter(row -> rows.get(row).get(column) == null)
                                    .forEach(nulls::set);
                            return new ColumnVector.Longs(
                                    rows.stream()
                                            .mapToLong(row -> row.get(column) instanceof Long value ? value : 0)
                                            .toArray(),
                                    nulls);
                        })
                        .toList());
    }

    private static List<List<Object>> toRows(ColumnBatch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> batch.columns().stream()
                        .<Object>map(column -> switch (column) {
                            case ColumnVector.Texts texts -> texts.get(row);
                            case ColumnVector.Longs longs -> longs.isNull(row) ? null : longs.get(row);
                        })
                        .toList())
                .toList();
    }

    /** The columns are in alphabetical order, and the first ones are the key. */
    private static TableSchema createTable(String name, int keyLength, Map<String, SqlType> types) {
        List<String> names = types.keySet().stream().sorted().toList();
        return new TableSchema(
                name,
                names.stream()
                        .map(column -> new ColumnSchema(column, types.get(column), true))
                        .toList(),
                names.subList(0, keyLength),
                "site_id");
    }
}
