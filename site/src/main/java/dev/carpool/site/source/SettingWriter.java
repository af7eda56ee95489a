package dev.carpool.site.source;

import java.io.IOException;

/** Saves a setting that has changed at a running site, for the site's next start. */
public interface SettingWriter {
    /** For a site whose configuration is not in a file. */
    SettingWriter NONE = (_, _) -> {};

    void writeSetting(String key, String value) throws IOException;
}
