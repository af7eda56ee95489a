package dev.carpool.core.config;

import java.time.Duration;

/** The LDAP directory through which users sign in. */
public final class LdapSettings {
    static final SettingGroup GROUP = new SettingGroup();
    private static final SettingType<String> DISTINGUISHED_NAME = defineText("a distinguished name", "|.+=.+");
    private static final SettingType<String> FILE = defineText("an absolute path", "|/.+");

    public static final Setting<String> URL = GROUP.define(
            "ldap.url",
            defineText(
                    "ldaps://host[:port] or ldap://host[:port]",
                    "|ldaps?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?/?"),
            "none",
            _ -> "");
    public static final Setting<String> CA_FILE = GROUP.define("ldap.ca_file", FILE, "the JVM's authorities", _ -> "");
    public static final Setting<String> BASE_DN = GROUP.define("ldap.base_dn", DISTINGUISHED_NAME, "none", _ -> "");
    public static final Setting<String> BIND_DN =
            GROUP.define("ldap.bind_dn", DISTINGUISHED_NAME, "anonymous", _ -> "");
    public static final Setting<String> BIND_PASSWORD_FILE =
            GROUP.define("ldap.bind_password_file", FILE, "none", _ -> "");
    public static final Setting<String> USER_ATTRIBUTE =
            GROUP.define("ldap.user_attribute", defineText("an attribute name", "[A-Za-z][A-Za-z0-9-]*"), "uid");
    public static final Setting<String> USER_FILTER =
            GROUP.define("ldap.user_filter", defineText("a filter in parentheses", "\\(.+\\)"), "(objectClass=*)");
    public static final Setting<String> GROUP_FILTER = GROUP.define(
            "ldap.group_filter",
            defineText("a filter with {dn} or {user}", "\\(.*\\{(dn|user)}.*\\)"),
            "(member={dn})");
    public static final Setting<Duration> REFRESH_INTERVAL =
            GROUP.define("ldap.refresh_interval_s", SettingType.ofSeconds(1), "60");

    private LdapSettings() {}

    private static SettingType<String> defineText(String description, String pattern) {
        return new SettingType<>(description, text -> {
            if (!text.matches(pattern)) {
                throw new IllegalArgumentException(text);
            }
            return text;
        });
    }
}
