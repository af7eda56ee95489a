package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofChoice;
import static dev.carpool.core.config.SettingType.ofSeconds;

import java.nio.charset.Charset;
import java.time.Duration;
import java.util.List;

/** Declares the settings of the schema, the sites' sources and file imports. */
public final class SourceSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<String> SITE_COLUMN =
            GROUP.define("site_column.<table>", new SettingType<>("a column name", text -> text), "site_id");
    public static final Setting<List<String>> REFERENCE_TABLES =
            GROUP.define("reference_tables", SettingType.NAMES, "none", _ -> List.of());
    public static final Setting<List<String>> SCHEMA_EXCLUDE =
            GROUP.define("schema.exclude", SettingType.NAMES, "none", _ -> List.of());
    public static final Setting<String> SOURCE =
            GROUP.defineOptional("source.<site_id>", new SettingType<>("a URL", text -> text), "embedded");
    public static final Setting<List<String>> ABSENT_TABLES =
            GROUP.defineOptional("absent_tables.<site_id>", SettingType.NAMES, "none");
    public static final Setting<Duration> SCHEMA_ROLLOUT_TIMEOUT =
            GROUP.define("schema.rollout_timeout_s", ofSeconds(0), "2592000");
    public static final Setting<Charset> IMPORT_ENCODING = GROUP.define(
            "import.encoding[.<site_id>]",
            new SettingType<>("an encoding such as windows-1252", Charset::forName),
            "UTF-8");
    public static final Setting<String> IMPORT_DECIMAL_SEPARATOR =
            GROUP.defineOptional("import.decimal_separator[.<site_id>]", ofChoice("point", "comma"), "from each file");
    public static final Setting<String> IMPORT_DATE_ORDER =
            GROUP.defineOptional("import.date_order[.<site_id>]", ofChoice("dmy", "mdy", "ymd"), "from each file");
    public static final Setting<String> IMPORT_EMPTY_ROWS =
            GROUP.defineOptional("import.empty_rows[.<site_id>]", ofChoice("keep", "skip"), "refused");
    public static final Setting<List<String>> IMPORT_IGNORED_FIELDS =
            GROUP.define("import.ignored_fields", SettingType.NAMES, "none", _ -> List.of());

    private SourceSettings() {}
}
