package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.carpool.core.Checksums;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stored generated values of the rows that were written since some transaction, in a table without a key. One scan
 * serves every insert that its snapshot shows, so a slower scan serves more of them.
 *
 * @param lsn a position in the WAL after every commit that {@code snapshot} shows
 * @param valuesByDigest the distinct lists of generated values, by a digest of the other columns. It is empty if there are
 *     too many rows.
 */
record RecentRows(
        int firstXid,
        TransactionSnapshot snapshot,
        long lsn,
        Map<String, List<List<@Nullable String>>> valuesByDigest) {
    private static final int MAX_ROW_COUNT = 10_000;

    /** Returns the query for {@link #parse}. {@code lsnSql} is from {@link ControlConnection#getSnapshotLsnSql}. */
    static String getSql(
            SourceTable table,
            List<String> otherNames,
            Collection<String> generatedNames,
            int firstXid,
            String lsnSql) {
        // A subtransaction's id is above that of its transaction.
        return """
            WITH recent AS (
                SELECT DISTINCT encode(sha256(convert_to(%s, 'UTF8')), 'hex') AS digest, ARRAY[%s] AS texts
                FROM %s WHERE age(xmin) <= age('%s'::xid) LIMIT %d + 1)
            SELECT pg_current_snapshot()::text, %s, coalesce(json_object_agg(digest, lists), '{}')
            FROM (SELECT digest, json_agg(texts) AS lists FROM recent WHERE (SELECT count(*) FROM recent) <= %5$d GROUP BY 1) groups""".formatted(
                        otherNames.stream()
                                .map(name -> " || concat(%s, '/')".formatted(SqlText.quoteIdentifier(name)))
                                .collect(Collectors.joining("", "''", "")),
                        generatedNames.stream()
                                .map(name -> "CASE WHEN %1$s IS NOT NULL THEN concat(%1$s) END"
                                        .formatted(SqlText.quoteIdentifier(name)))
                                .collect(Collectors.joining(", ")),
                        table.getQualifiedSqlName(),
                        Integer.toUnsignedString(firstXid),
                        MAX_ROW_COUNT,
                        lsnSql);
    }

    static RecentRows parse(int firstXid, List<@Nullable String> reply) throws IOException {
        return new RecentRows(
                firstXid,
                TransactionSnapshot.parse(Objects.requireNonNull(reply.get(0))),
                Long.parseLong(Objects.requireNonNull(reply.get(1))),
                Json.MAPPER.readValue(reply.get(2), new TypeReference<>() {}));
    }

    boolean hasTransaction(int xid) {
        return xid - firstXid >= 0 && snapshot.isVisible(xid);
    }

    /** Returns the generated values, if all rows with these other values agree on them. */
    Optional<List<@Nullable String>> findValues(List<@Nullable String> otherTexts) {
        String text = otherTexts.stream()
                .map(value -> Objects.toString(value, "") + "/")
                .collect(Collectors.joining());
        return Optional.ofNullable(valuesByDigest.get(
                        HexFormat.of().formatHex(Checksums.createSha256().digest(text.getBytes(UTF_8)))))
                .filter(lists -> lists.size() == 1)
                .map(List::getFirst);
    }
}
