package dev.carpool.bench.peer;

import dev.carpool.bench.Resources;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** ClickHouse with a Distributed table for each site, the dimensions as dictionaries, and zstd on sorted blocks. */
final class ClickHousePeer implements Peer {
    private static final String NULL_TEXT = "\\N";

    private final PeerEnvironment environment;
    private final int httpPort = ServerProcess.findFreePort();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ServerProcess server;

    ClickHousePeer(PeerEnvironment environment, Path serverBinary, int zstdLevel)
            throws IOException, InterruptedException {
        this.environment = environment;
        Files.writeString(
                environment.directory().resolve("dictionaries.xml"),
                Stream.of(Dimension.values())
                        .map(this::toDictionaryXml)
                        .collect(Collectors.joining("\n", "<yandex>", "</yandex>")));
        Path configFile = Files.writeString(
                environment.directory().resolve("config.xml"),
                Resources.readText("/peers/clickhouse.xml")
                        .replace("{http_port}", Integer.toString(httpPort))
                        .replace(
                                "{tcp_port}",
                                Integer.toString(environment.listenAddress().getPort()))
                        .replace("{listen_host}", environment.listenAddress().getHostString())
                        .replace("{zstd_level}", Integer.toString(zstdLevel))
                        .replace(
                                "{thread_count}",
                                Integer.toString(Math.max(
                                        environment.stores().size(),
                                        Runtime.getRuntime().availableProcessors())))
                        .replace(
                                "{stores}",
                                environment.stores().entrySet().stream()
                                        .map(store -> toClusterXml(store.getKey(), store.getValue()))
                                        .collect(Collectors.joining()))
                        .replace("{password}", environment.password()));
        server = new ServerProcess(
                environment.directory(), List.of(serverBinary.toString(), "--config-file=" + configFile));
        server.waitForConnection(() -> execute("SELECT 1"));
    }

    @Override
    public void importSales(int siteId, Path csvFile) throws IOException, InterruptedException {
        execute("CREATE TABLE sales_%d (%s) ENGINE = MergeTree ORDER BY s_sale_date"
                .formatted(siteId, String.join(", ", getSalesColumns())));
        sendRequest(HttpRequest.BodyPublishers.concat(
                HttpRequest.BodyPublishers.ofString("INSERT INTO sales_%d FORMAT CSV\n".formatted(siteId)),
                HttpRequest.BodyPublishers.ofFile(csvFile)));
        execute("OPTIMIZE TABLE sales_%d FINAL".formatted(siteId));
    }

    @Override
    public void declareStore(int siteId) throws IOException, InterruptedException {
        execute("CREATE TABLE site_%1$d (%2$s) ENGINE = Distributed(store_%1$d, default, sales_%1$d)"
                .formatted(
                        siteId,
                        getSalesColumns().stream()
                                .map(column -> column.replaceFirst(" ALIAS .*", ""))
                                .collect(Collectors.joining(", "))));
    }

    private String toClusterXml(int siteId, InetSocketAddress address) {
        return """
                <store_%1$d><shard><replica><host>%2$s</host><port>%3$d</port><user>default</user>
                <password>%4$s</password><compression>true</compression></replica></shard></store_%1$d>
                """.formatted(siteId, address.getHostString(), address.getPort(), environment.password());
    }

    private List<String> getSalesColumns() {
        List<String> columns = new ArrayList<>();
        environment
                .getSalesColumns()
                .forEach(column -> columns.add("s_%s %s"
                        .formatted(
                                column.name(),
                                column.isNullable()
                                        ? "Nullable(%s)".formatted(toTypeName(column.type()))
                                        : toTypeName(column.type()))));
        columns.addAll(List.of(
                "s_week Date ALIAS toMonday(s_sale_date)",
                "s_month Date ALIAS toStartOfMonth(s_sale_date)",
                "s_hour UInt8 ALIAS toHour(s_sold_at)"));
        for (Dimension dimension : Dimension.values()) {
            columns.add("%s_exists UInt8 ALIAS dictHas('%s', %s)"
                    .formatted(dimension.alias, dimension.getTableName(), toDictionaryKey(dimension)));
            environment.getColumns(dimension).forEach(column -> columns.add(toLookupColumn(dimension, column)));
        }
        return columns;
    }

    @Override
    public List<List<@Nullable String>> queryRows(StarQuery query, List<Integer> siteIds)
            throws IOException, InterruptedException {
        String sql = query.toPeerSql(
                        siteIds, ClickHousePeer::toMeasureSql, dimension -> dimension.alias + ".exists", true)
                .replaceAll("DATE ('[^']*')", "toDate($1)")
                // A store would otherwise take the thread count of the head office.
                .replace(") AS cells", " SETTINGS max_threads = 1) AS cells");
        List<List<@Nullable String>> rows = new ArrayList<>();
        for (String line : execute(sql + " FORMAT TabSeparated").lines().toList()) {
            List<@Nullable String> row = new ArrayList<>();
            for (String value : line.split("\t", -1)) {
                int keyIndex = row.size() - 1;
                boolean isBoolean = keyIndex >= 0
                        && keyIndex < query.keys().size()
                        && query.keys().get(keyIndex).contains(".is_");
                row.add(
                        value.equals(NULL_TEXT)
                                ? null
                                : isBoolean ? (value.equals("1") ? "t" : "f") : value.replace("\\'", "'"));
            }
            rows.add(row);
        }
        return rows;
    }

    @Override
    public void close() {
        client.shutdownNow();
        server.close();
    }

    /** sumWithOverflow keeps the 64 bits of its argument, where sum would send 128. */
    private static String toMeasureSql(StarQuery.Measure measure) {
        if (measure.argument().startsWith("DISTINCT ")) {
            return "uniqExact(%s)".formatted(measure.argument().replace("DISTINCT ", ""));
        }
        String function = measure.function().equals("sum") ? "sumWithOverflow" : measure.function();
        return measure.filter() == null
                ? "%s(%s)".formatted(function, measure.argument())
                : "%sIf(%s, %s)".formatted(function, measure.argument(), measure.filter());
    }

    /** A dictionary has no NULL, so the empty string stands for it. */
    private static String toLookupColumn(Dimension dimension, ColumnSchema column) {
        String name = dimension.alias + "_" + column.name();
        if (column.name().equals(dimension.keyColumn)) {
            return "%s %s ALIAS %s".formatted(name, toTypeName(column.type()), toForeignKey(dimension));
        }
        String type = toAttributeType(column);
        String lookup = "dictGet%s('%s', '%s', %s)"
                .formatted(type, dimension.getTableName(), column.name(), toDictionaryKey(dimension));
        return type.equals("String")
                ? "%s Nullable(String) ALIAS nullIf(%s, '')".formatted(name, lookup)
                : "%s %s ALIAS %s".formatted(name, type, lookup);
    }

    private static String toDictionaryKey(Dimension dimension) {
        return (dimension == Dimension.CALENDAR ? "tuple(%s)" : "toUInt64(%s)").replace("%s", toForeignKey(dimension));
    }

    /** An ALIAS column cannot name another one. */
    private static String toForeignKey(Dimension dimension) {
        return switch (dimension) {
            case PRODUCTS -> "s_product_id";
            case SUPPLIERS -> "dictGetInt32('products', 'supplier_id', toUInt64(s_product_id))";
            case PROMOTIONS -> "ifNull(s_promotion_id, -1)";
            case CALENDAR -> "s_sale_date";
        };
    }

    /** The key is the first column of each dimension. */
    private String toDictionaryXml(Dimension dimension) {
        boolean isDateKey = dimension == Dimension.CALENDAR;
        String key = (isDateKey
                        ? "<key><attribute><name>%s</name><type>Date</type></attribute></key>"
                        : "<id><name>%s</name></id>")
                .replace("%s", dimension.keyColumn);
        String attributes = environment.getColumns(dimension).stream()
                .skip(1)
                .map(column -> "<attribute><name>%s</name><type>%s</type><null_value/></attribute>"
                        .formatted(column.name(), toAttributeType(column)))
                .collect(Collectors.joining());
        return """
                <dictionary><name>%s</name><lifetime>0</lifetime><layout><%s/></layout><structure>%s%s</structure>
                <source><file><path><![CDATA[%s]]></path><format>CSV</format></file></source></dictionary>
                """.formatted(
                        dimension.getTableName(),
                        isDateKey ? "complex_key_hashed" : "hashed",
                        key,
                        attributes,
                        environment.getCsvFile(dimension));
    }

    private static String toAttributeType(ColumnSchema column) {
        return column.isNullable() || column.type().kind() == SqlType.Kind.NUMERIC
                ? "String"
                : toTypeName(column.type());
    }

    private static String toTypeName(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> "UInt8";
            case INTEGER -> "Int32";
            case BIGINT -> "Int64";
            case NUMERIC -> "Decimal(18, %d)".formatted(type.scale());
            case DATE -> "Date";
            case TIMESTAMP -> "DateTime('UTC')";
            default -> "String";
        };
    }

    private String execute(String sql) throws IOException, InterruptedException {
        return sendRequest(HttpRequest.BodyPublishers.ofString(sql));
    }

    private String sendRequest(HttpRequest.BodyPublisher body) throws IOException, InterruptedException {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(URI.create(
                                "http://%s:%d/?wait_end_of_query=1".formatted(environment.getLocalHost(), httpPort)))
                        .header("X-ClickHouse-User", "default")
                        .header("X-ClickHouse-Key", environment.password())
                        .POST(body)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new CarpoolException(
                    ErrorCode.DATA_EXCEPTION,
                    "ClickHouse returned status %d: %s".formatted(response.statusCode(), response.body()));
        }
        return response.body();
    }
}
