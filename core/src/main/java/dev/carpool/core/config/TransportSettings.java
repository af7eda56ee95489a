package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMillis;

import java.time.Duration;
import java.util.List;

/** Declares the settings of RPC connections and HTTP servers. */
public final class TransportSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Integer> HTTP_MAX_BODY_BYTES =
            GROUP.define("http.max_body_bytes", ofInteger(0, 1 << 30), "16777216");
    public static final Setting<Duration> RPC_BACKBONE_READ_TIMEOUT =
            GROUP.define("rpc.backbone.read_timeout_ms", ofMillis(10), "2000");
    public static final Setting<Duration> RPC_SITE_LINK_READ_TIMEOUT =
            GROUP.define("rpc.site_link.read_timeout_ms", ofMillis(10), "8000");
    public static final Setting<Duration> RPC_SITE_LINK_IDLE_PING_INTERVAL =
            GROUP.define("rpc.site_link.idle_ping_interval_ms", ofMillis(10), "45000");

    /** Nodes read it from the topology, through which it changes while they run. */
    public static final Setting<LinkLimit> LINK_MAX_MBIT = GROUP.define(
            "link.max_mbit[.<site_id>]",
            new SettingType<>("none, 0.1 or more, or a schedule", LinkLimit::parse),
            "none");

    /** The further names in the coordinators' certificates, under which clients reach them through a load balancer. */
    public static final Setting<List<String>> TLS_COORDINATOR_NAMES = GROUP.define(
            "tls.coordinator_names",
            new SettingType<>("host names or addresses with commas between", TransportSettings::parseHostNames),
            "none",
            _ -> List.of());

    private TransportSettings() {}

    private static List<String> parseHostNames(String text) {
        List<String> names =
                text.isBlank() ? List.of() : SettingType.NAMES.parser().apply(text);
        if (!names.stream()
                .allMatch(name -> name.matches(
                        "(\\*\\.)?[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*|[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,7}"))) {
            throw new IllegalArgumentException(text);
        }
        return names;
    }
}
