package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CodeMapCacheTest {
    private static final long CAPACITY_BYTES = 32 << 20;

    private final ColumnAggregator.CacheFactory cacheFactory = new ColumnAggregator.CacheFactory() {
        @Override
        public <K, V> Cache<K, V> createCache(Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher) {
            return builder.maximumWeight(CAPACITY_BYTES)
                    .<K, V>weigher((key, value) -> (int) weigher.applyAsLong(key, value))
                    .build();
        }
    };

    @Test
    void evictsDictionariesThatGrewAfterTheirOnlyRead() {
        ColumnVector texts = new ColumnVector.Texts(
                IntStream.range(0, 50_000).mapToObj(Integer::toString).toList());
        List<ValueDictionary> dictionaries = new ArrayList<>();

        try (Database database = Database.openInMemory()) {
            CodeMapCache cache = new CodeMapCache(database, Catalog.of(List.of()), cacheFactory, Long.MAX_VALUE);
            for (int index = 0; index < 12; index++) {
                dictionaries.add(cache.getDictionary(new Column("c" + index, SqlType.TEXT)));
                dictionaries.getLast().encode(texts);
            }
            cache.getDictionary(new Column("next", SqlType.TEXT));
        }

        assertThat(dictionaries.stream()
                        .filter(dictionary -> !dictionary.isEvicted)
                        .mapToLong(ValueDictionary::getByteCount)
                        .sum())
                .isPositive()
                .isLessThanOrEqualTo(CAPACITY_BYTES);
    }
}
