package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jdk.net.ExtendedSocketOptions;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** A site's PostgreSQL database, from a URL of the form {@code postgresql://user:password@host:port/database?option=value}. */
final class SourceAddress {
    private static final Pattern URL = Pattern.compile(
            "postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^@/]*))?@)?(?<location>[^@/?]+/[^@/?]+)(?:\\?(?<options>.*))?");
    private static final Pattern SLOT_NAME = Pattern.compile("[a-z0-9_]{1,63}");

    /** Fixes the text format of values, and makes a row security policy an error instead of a filter. */
    private static final String SESSION_SQL = """
            SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET row_security = off;
            SET lock_timeout = 0;
            SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET synchronous_commit = local;
            SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout');
            SET tcp_keepalives_idle = 30; SET tcp_keepalives_interval = 10; SET tcp_keepalives_count = 3;
            SET bytea_output = hex; SET standard_conforming_strings = on;
            SET default_transaction_isolation = 'read committed'; SET jit = off; SET plan_cache_mode = force_generic_plan""";

    private final String location;
    private final String slotName;
    private final long maxWalMib;
    private final Properties properties = new Properties();

    /** The option {@code slot} names the slot and the publication. Apart from it and {@code max_wal_mib}, options are pgjdbc's. */
    SourceAddress(String url, int siteId) {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            // The message omits the URL, which may hold a password.
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Setting source.%d is not of the form postgresql://user:password@host:port/database"
                            .formatted(siteId));
        }
        location = parts.group("location");
        properties.putAll(Map.of(
                "ApplicationName",
                "carpool",
                "tcpKeepAlive",
                "true",
                "socketTimeout",
                "30",
                "binaryTransfer",
                "false",
                "logServerErrorDetail",
                "false"));
        if (getHosts().size() > 1) {
            // By default, the driver takes the first host that answers, also if it is a former primary.
            properties.setProperty("targetServerType", "primary");
        }
        for (String name : List.of("user", "password")) {
            Optional.ofNullable(parts.group(name)).ifPresent(value -> properties.setProperty(name, decode(value)));
        }
        for (String option : Objects.toString(parts.group("options"), "").split("&", -1)) {
            int separator = option.indexOf('=');
            if (separator > 0) {
                properties.setProperty(option.substring(0, separator), decode(option.substring(separator + 1)));
            }
        }
        slotName = Objects.toString(properties.remove("slot"), "carpool_site_" + siteId);
        if (!SLOT_NAME.matcher(slotName).matches()) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Setting source.%d: slot=%s does not match %s".formatted(siteId, slotName, SLOT_NAME));
        }
        String maxWalText = Objects.toString(properties.remove("max_wal_mib"), "1024");
        if (!maxWalText.matches("[1-9]\\d{0,8}")) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Setting source.%d: max_wal_mib=%s is not a positive integer".formatted(siteId, maxWalText));
        }
        maxWalMib = Long.parseLong(maxWalText);
    }

    /** Returns the name of both the replication slot and the publication. It needs no escaping. */
    String getSlotName() {
        return slotName;
    }

    /** Returns how much WAL a stalled site retains on a server that has no limit of its own. */
    long getMaxWalMib() {
        return maxWalMib;
    }

    Connection connect() throws SQLException {
        return connect(location, Map.of());
    }

    /** Returns the URL's hosts, each with its port. */
    List<String> getHosts() {
        return List.of(location.substring(0, location.indexOf('/')).split(",", -1));
    }

    /** Connects to one of {@link #getHosts}, which must match the URL's targetServerType. */
    Connection connectToHost(String host, int timeoutSeconds) throws SQLException {
        return connect(
                host + location.substring(location.indexOf('/')),
                Map.of("loginTimeout", String.valueOf(timeoutSeconds), "hostRecheckSeconds", "0"));
    }

    Connection connectForReplication() throws SQLException {
        return connect(
                location,
                Map.of(
                        "replication",
                        "database",
                        "assumeMinServerVersion",
                        "15",
                        "preferQueryMode",
                        "simple",
                        "allowEncodingChanges",
                        "true"));
    }

    @Override
    public String toString() {
        return location;
    }

    private Connection connect(String targetLocation, Map<String, String> extraProperties) throws SQLException {
        Properties allProperties = new Properties();
        allProperties.putAll(properties);
        allProperties.putAll(extraProperties);
        Connection connection = DriverManager.getConnection("jdbc:postgresql://" + targetLocation, allProperties);
        try {
            shortenKeepalives(getSocketStream(connection).getSocket());
            Database.execute(connection, SESSION_SQL);
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** The driver has no public accessor of its socket stream. */
    static PGStream getSocketStream(Connection connection) throws SQLException {
        try {
            Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
            field.setAccessible(true);
            return (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("pgjdbc has no field QueryExecutorBase.pgStream", e);
        }
    }

    /** Linux would notice a connection that a firewall has dropped only after two hours. */
    private static void shortenKeepalives(Socket socket) throws SQLException {
        try {
            if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
                socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 30)
                        .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 10)
                        .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 3);
            }
        } catch (IOException e) {
            throw new SQLException("Cannot set the TCP keepalive options", e);
        }
    }

    private static String decode(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }
}
