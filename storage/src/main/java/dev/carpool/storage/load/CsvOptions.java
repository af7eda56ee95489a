package dev.carpool.storage.load;

import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SourceSettings;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** What an operator has declared about a site's CSV files. A null convention is taken from each file's values. */
public record CsvOptions(
        Charset encoding,
        @Nullable DecimalSeparator decimalSeparator,
        @Nullable DateOrder dateOrder,
        @Nullable EmptyRows emptyRows) {
    public static final CsvOptions DEFAULT = of(Settings.EMPTY, 0);

    /** The character between a number's integer and fractional digits. The other one separates thousands. */
    public enum DecimalSeparator {
        POINT,
        COMMA
    }

    /** The order of day, month and year in a date that does not start with a four-digit year. */
    public enum DateOrder {
        DMY,
        MDY,
        YMD
    }

    /** What happens to an empty row that would be valid as a row of NULLs. */
    public enum EmptyRows {
        KEEP,
        SKIP
    }

    public static CsvOptions of(Settings settings, int siteId) {
        return new CsvOptions(
                settings.findQualified(SourceSettings.IMPORT_ENCODING, siteId).orElseThrow(),
                settings.findQualified(SourceSettings.IMPORT_DECIMAL_SEPARATOR, siteId)
                        .map(DecimalSeparator::valueOf)
                        .orElse(null),
                settings.findQualified(SourceSettings.IMPORT_DATE_ORDER, siteId)
                        .map(DateOrder::valueOf)
                        .orElse(null),
                settings.findQualified(SourceSettings.IMPORT_EMPTY_ROWS, siteId)
                        .map(EmptyRows::valueOf)
                        .orElse(null));
    }
}
