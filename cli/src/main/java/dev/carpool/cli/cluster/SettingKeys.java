package dev.carpool.cli.cluster;

import dev.carpool.core.config.Settings;
import dev.carpool.storage.load.CsvOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;

/** Rejects misspelled settings. The table in docs/configuration.md, packaged as a resource, is the list of keys. */
final class SettingKeys {
    private static final Pattern DOCUMENTED_KEY =
            Pattern.compile("(?:^\\| |\\G, )`([\\w.]+)(<\\w+>)?`", Pattern.MULTILINE);

    private SettingKeys() {}

    static void validate(Settings settings, ClusterSpec spec) throws IOException {
        settings.getSharingMode();
        spec.sites().forEach(site -> CsvOptions.of(settings, site.siteId()));
        String documentation;
        try (InputStream input = Objects.requireNonNull(SettingKeys.class.getResourceAsStream("/configuration.md"))) {
            documentation = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        for (String key : settings.values().keySet()) {
            ClusterSpec.require(
                    DOCUMENTED_KEY
                            .matcher(documentation)
                            .results()
                            .anyMatch(row ->
                                    row.group(2) == null ? key.equals(row.group(1)) : key.startsWith(row.group(1))),
                    "Setting " + key + " does not exist; docs/configuration.md lists the settings");
            ClusterSpec.require(
                    !key.startsWith("source.")
                            || spec.sites().stream().anyMatch(site -> key.equals("source." + site.siteId())),
                    "Setting " + key + " does not name a site of the cluster");
        }
    }
}
