package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.protocol.RunQuery;
import io.micrometer.core.instrument.Metrics;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of residual queries, by the content of all that they read. An entry cannot go stale, and serves every
 * snapshot version at which the fragments have the same cells.
 */
final class ResidualCache {
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Catalog catalog;
    private final Cache<Key, EncodedResult> results;

    private record Key(String sql, List<List<Column>> columns, String cellsDigest, List<Long> referenceVersions) {}

    ResidualCache(Catalog catalog, long capacityBytes) {
        this.catalog = catalog;
        this.results = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .<Key, EncodedResult>weigher((key, result) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        ENTRY_OVERHEAD_BYTES
                                + 2L * key.sql().length()
                                + result.payloads().stream()
                                        .mapToLong(payload -> payload.length)
                                        .sum()))
                .executor(Runnable::run)
                .build();
    }

    /**
     * Returns the result of an earlier run on equal inputs, or calls {@code runner}.
     *
     * @param chunks for each input of the request, its cells
     * @param references null if the residual reads no reference table
     */
    EncodedResult getResult(
            RunQuery request,
            List<List<byte[]>> chunks,
            @Nullable ReferenceSnapshot references,
            Supplier<EncodedResult> runner) {
        Entry entry = getEntry(request, chunks, references);
        return entry.findResult().orElseGet(() -> entry.putResult(runner.get()));
    }

    /** Returns where the result of a query on these inputs is kept. {@code chunks} may be digests of the cells. */
    Entry getEntry(RunQuery request, List<List<byte[]>> chunks, @Nullable ReferenceSnapshot references) {
        String sql = request.residualSql();
        return new Entry(
                CompiledQuery.isVolatile(sql)
                        ? null
                        : new Key(
                                sql,
                                request.inputs().stream()
                                        .map(RunQuery.Input::columns)
                                        .toList(),
                                HexFormat.of().formatHex(computeDigest(chunks)),
                                request.referenceTables().stream()
                                        .map(table -> getLastChangeVersion(table, Objects.requireNonNull(references)))
                                        .toList()));
    }

    /** One result, which may be absent. That of a volatile query always is. */
    final class Entry {
        private final @Nullable Key key;

        private Entry(@Nullable Key key) {
            this.key = key;
        }

        Optional<EncodedResult> findResult() {
            EncodedResult result = key == null ? null : results.getIfPresent(key);
            if (result != null) {
                Metrics.counter("carpool.hub.residuals", "source", "cache").increment();
            }
            return Optional.ofNullable(result);
        }

        EncodedResult putResult(EncodedResult result) {
            if (key != null) {
                Metrics.counter("carpool.hub.residuals", "source", "sql").increment();
                results.put(key, result);
            }
            return result;
        }
    }

    private long getLastChangeVersion(String table, ReferenceSnapshot references) {
        return catalog.getTable(table).columns().stream()
                .mapToLong(column -> references.getLastChangeVersion(table, column.name()))
                .max()
                .orElseThrow();
    }

    static byte[] computeDigest(List<List<byte[]>> inputs) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (List<byte[]> chunks : inputs) {
                digest.update(encodeLength(chunks.size()));
                for (byte[] chunk : chunks) {
                    digest.update(encodeLength(chunk.length));
                    digest.update(chunk);
                }
            }
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] encodeLength(int length) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(length).array();
    }
}
