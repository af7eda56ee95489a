package dev.carpool.site.postgres;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the store is in the source's history. The store persists it together with the rows.
 *
 * @param timeline the history to which the other components refer; null before format 4
 * @param lsn the end of the last applied commit record, or the slot's start after a copy
 * @param commitMicros the time of that commit, which tells it from a commit of another history at the same LSN
 * @param isUnconfirmed whether the site has left that commit in the slot, as it does except after a copy or a clean stop
 * @param xmin every transaction with a lower id had ended when PostgreSQL last showed these fingerprints
 * @param durableXid the highest id that the stream has carried, up to which no crash reuses ids; 0 if unknown
 * @param tables by {@link #getKey}
 * @param labelLsns for each enum label that may have an earlier label's name, the LSN from which the name means it
 * @param lostColumns the last fingerprints of the declared columns that the source no longer has, by table key and name
 * @param suspendedLsns by key, the positions of the tables that are behind {@code lsn}. The other components then keep what
 *     they said of those tables, and the slot keeps their changes.
 */
@JsonIgnoreProperties("partition_change_count")
record SourcePosition(
        int formatVersion,
        @Nullable SourceTimeline timeline,
        long lsn,
        long commitMicros,
        boolean isUnconfirmed,
        long xmin,
        long durableXid,
        Map<String, TableFingerprint> tables,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> labelLsns,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, TableFingerprint.Column> lostColumns,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> suspendedLsns) {
    static final int FORMAT_VERSION = 4;

    /** Writes positions. It encodes the fingerprints once, since every commit has a position. */
    static final class Encoder {
        private final RawValue timeline;
        private final RawValue tables;
        private final RawValue labelLsns;
        private final RawValue lostColumns;
        private final RawValue suspendedLsns;
        /** The position whose transaction ids still apply, since they describe a suspended table's fingerprint. */
        private final @Nullable SourcePosition suspensionStart;

        /** For a copy. */
        Encoder(SourceTimeline timeline, SourceCatalog catalog) {
            this.timeline = toRawValue(timeline);
            tables = toRawValue(catalog.getFingerprints());
            labelLsns = lostColumns = suspendedLsns = toRawValue(Map.of());
            suspensionStart = null;
        }

        /** For a stream from {@code start} on. */
        Encoder(
                SourceTimeline timeline,
                SourceCatalog catalog,
                Map<String, Long> newLabelLsns,
                SourcePosition start,
                List<TableSchema> suspendedTables) {
            Map<String, TableFingerprint> fingerprints = new TreeMap<>(catalog.getFingerprints());
            Map<String, TableFingerprint.Column> columns = start.getLostColumns(catalog);
            Map<String, Long> labels = new TreeMap<>(newLabelLsns);
            Map<String, Long> lsns = new TreeMap<>();
            for (TableSchema table : suspendedTables) {
                String key = getKey(table);
                lsns.put(key, start.suspendedLsns.getOrDefault(key, start.lsn));
                fingerprints.compute(key, (_, _) -> start.tables.get(key));
                table.columns()
                        .forEach(column ->
                                columns.compute(getKey(table, column), (name, _) -> start.lostColumns.get(name)));
                start.labelLsns.forEach(labels::putIfAbsent);
            }
            this.timeline = toRawValue(timeline);
            tables = toRawValue(fingerprints);
            labelLsns = toRawValue(labels);
            lostColumns = toRawValue(columns);
            suspendedLsns = toRawValue(lsns);
            suspensionStart = suspendedTables.isEmpty() ? null : start;
        }

        private static RawValue toRawValue(Object value) {
            return new RawValue(Json.toText(value));
        }

        /** Returns the position at which a new slot starts. */
        String encodeCopy(long lsn, long copyMicros, SourceCatalog catalog) {
            return encode(lsn, copyMicros, false, 0, catalog);
        }

        String encodeCommit(PgOutput.Commit commit, long durableXid, SourceCatalog latestCatalog) {
            return encode(commit.endLsn(), commit.commitMicros(), true, durableXid, latestCatalog);
        }

        private String encode(
                long lsn, long commitMicros, boolean isUnconfirmed, long durableXid, SourceCatalog latestCatalog) {
            return Json.MAPPER
                    .createObjectNode()
                    .put("format_version", FORMAT_VERSION)
                    .put("lsn", lsn)
                    .put("commit_micros", commitMicros)
                    .put("is_unconfirmed", isUnconfirmed)
                    .put(
                            "xmin",
                            suspensionStart == null ? latestCatalog.snapshot().xmin() : suspensionStart.xmin)
                    .put("durable_xid", suspensionStart == null ? durableXid : suspensionStart.durableXid)
                    .putRawValue("timeline", timeline)
                    .putRawValue("tables", tables)
                    .putRawValue("label_lsns", labelLsns)
                    .putRawValue("lost_columns", lostColumns)
                    .putRawValue("suspended_lsns", suspendedLsns)
                    .toString();
        }
    }

    /** Reads a position. Nothing tells which rows of format 1 are wrong, so it requires a new copy. */
    static SourcePosition parse(String json) {
        JsonNode tree = parseTree(json);
        int version = tree.path("format_version").asInt(1);
        return switch (version) {
            case 1 ->
                throw new CopyRequiredException(
                        "The release that wrote the site's rows could miss changes of PostgreSQL.");
            case 2, 3, FORMAT_VERSION -> Json.MAPPER.convertValue(tree, SourcePosition.class);
            default ->
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "The source position has format %d, but this release reads up to format %d"
                                .formatted(version, FORMAT_VERSION));
        };
    }

    /** Returns the LSN from which the slot must stream. */
    long getOldestLsn() {
        return suspendedLsns.values().stream().reduce(lsn, Math::min);
    }

    /** Returns the positions of the suspended tables that {@code catalog} has, by oid. */
    Map<Long, Long> getResumedLsns(SourceCatalog catalog) {
        Map<Long, Long> lsns = new HashMap<>();
        catalog.tables()
                .forEach(table ->
                        lsns.compute(table.relation().oid(), (_, _) -> suspendedLsns.get(getKey(table.schema()))));
        return lsns;
    }

    /** Throws unless a slot at exactly this position continues the site's rows. Its stream repeats no commit to prove that. */
    void checkConfirmedSlot(Connection connection, String slotName) throws SQLException {
        if (isUnconfirmed) {
            throw new CopyRequiredException(
                    "Another client has advanced replication slot %s, or it was copied into a restored server."
                            .formatted(slotName));
        }
        if (timeline != null && timeline.marker() != null && !timeline.marker().isStoredIn(connection)) {
            throw new CopyRequiredException(
                    "PostgreSQL no longer has the transactions that identify its history; it may have been restored.");
        }
    }

    /** Returns whether the release that wrote this position read local times as UTC, whatever the database's zone. */
    boolean hasUncheckedZones() {
        return formatVersion < 4;
    }

    /** Returns the {@link #lostColumns} of a later position that has {@code catalog}. */
    private Map<String, TableFingerprint.Column> getLostColumns(SourceCatalog catalog) {
        Map<String, TableFingerprint.Column> columns = new TreeMap<>();
        for (SourceTable table : catalog.tables()) {
            for (ColumnSchema column : table.getMissingColumns()) {
                String key = getKey(table.schema(), column);
                Optional.ofNullable(tables.get(getKey(table.schema())))
                        .map(fingerprint -> fingerprint.columns().get(column.declaredName()))
                        .or(() -> Optional.ofNullable(lostColumns.get(key)))
                        .ifPresent(fingerprint -> columns.put(key, fingerprint));
            }
        }
        return columns;
    }

    /** Returns the rows of a table that the release which wrote format 2 may have stored wrongly. */
    Optional<RepairScope> findUpgradeRepair(SourceTable table) {
        if (formatVersion > 2) {
            return Optional.empty();
        }
        if (table.schema().columns().stream().anyMatch(column -> mayHaveWrongValues(table, column))) {
            return Optional.of(RepairScope.ALL_ROWS);
        }
        return table.relation().isPartitioned() ? Optional.of(RepairScope.FORMER_PARTITIONS) : Optional.empty();
    }

    private static boolean mayHaveWrongValues(SourceTable table, ColumnSchema column) {
        SourceTable.Column source = table.findColumn(column).orElse(null);
        if (source == null) {
            return false;
        }
        SqlType.Kind kind = TypeConversions.getElementType(column.type()).kind();
        boolean isScalarReal = source.baseType().equals("float4");
        boolean mayBeWidened = kind == SqlType.Kind.DOUBLE && !column.name().equals(column.declaredName());
        boolean isAlteredEnum = source.fingerprint().enumLabels().keySet().stream()
                        .map(TableFingerprint::getLabelXid)
                        .distinct()
                        .count()
                > 1;
        boolean mayBeRecomputed = source.generation() != null
                && (source.isText()
                        || source.hasPartitionExpressions()
                        || !source.functionVersions().isEmpty());
        return isAlteredEnum
                || mayBeRecomputed
                || (!isScalarReal
                        && (mayBeWidened
                                || TypeConversions.findConversion(source, column.type())
                                        .isPresent()));
    }

    /** Returns a key that stays the same for as long as the table keeps its rows, unlike its name. */
    static String getKey(TableSchema table) {
        return table.declaredName() + (table.addedVersion() == 0 ? "" : "@" + table.addedVersion());
    }

    private static String getKey(TableSchema table, ColumnSchema column) {
        return getKey(table) + "." + column.declaredName();
    }

    /** Returns whether the store has followed a table up to a position of any format. */
    static boolean hasTable(String json, TableSchema table) {
        JsonNode tree = parseTree(json);
        return tree.path("tables").has(getKey(table))
                || tree.at("/fingerprint/table_names")
                        .valueStream()
                        .anyMatch(name -> name.asText().equals(getKey(table)));
    }

    /** Returns the LSN of a position of any format, or 0 unless it is of the server with {@code systemId}. */
    static long getLsn(String json, String systemId) {
        JsonNode tree = parseTree(json);
        return tree.at("/timeline/system_id").asText().equals(systemId)
                ? tree.path("lsn").asLong()
                : 0;
    }

    /** Returns a position of the current format with another marker, which the slot may confirm. */
    static String replaceMarker(String json, TimelineMarker marker) {
        JsonNode tree = parseTree(json);
        tree.withObjectProperty("timeline").set("marker", Json.MAPPER.valueToTree(marker));
        return ((ObjectNode) tree).put("is_unconfirmed", false).toString();
    }

    /** Returns a table's fingerprint in a position of any format. */
    static Optional<TableFingerprint> findFingerprint(String json, TableSchema table) {
        return Optional.ofNullable(parseTree(json).path("tables").get(getKey(table)))
                .map(tree -> Json.MAPPER.convertValue(tree, TableFingerprint.class));
    }

    /** Returns whether the source had a column at a position of any format, or had lost it by then. */
    static boolean hasHadColumn(String json, TableSchema table, ColumnSchema column) {
        return findFingerprint(json, table)
                        .filter(fingerprint -> fingerprint.columns().containsKey(column.declaredName()))
                        .isPresent()
                || findLostColumn(json, table, column).isPresent();
    }

    /** Returns one of the {@link #lostColumns} of a position of any format. */
    static Optional<TableFingerprint.Column> findLostColumn(String json, TableSchema table, ColumnSchema column) {
        return Optional.ofNullable(parseTree(json).path("lost_columns").get(getKey(table, column)))
                .map(tree -> Json.MAPPER.convertValue(tree, TableFingerprint.Column.class));
    }

    private static JsonNode parseTree(String json) {
        try {
            return Json.MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "The stored source position is not JSON", e);
        }
    }
}
