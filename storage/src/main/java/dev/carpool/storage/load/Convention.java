package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.value.ValueParser;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A way of writing values that holds for a whole CSV file. A setting declares it, or an unambiguous value proves it. */
final class Convention<T> {
    private final Runnable scanFile;
    private @Nullable T value;
    private String evidence;

    /** {@code scanFile} passes the evidence of the whole file to {@link #observe}. */
    Convention(String settingKey, @Nullable T declaredValue, Runnable scanFile) {
        this.scanFile = scanFile;
        this.value = declaredValue;
        this.evidence = "the setting " + settingKey;
    }

    /** Records a value that has only one reading. The first one decides. */
    void observe(T provenValue, String text, ColumnSchema column, long line) {
        if (value == null) {
            value = provenValue;
            evidence = "%s in line %d, column \"%s\"".formatted(ValueParser.quote(text), line, column.declaredName());
        }
    }

    void checkConsistent(T provenValue, String text) {
        if (!provenValue.equals(value)) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "the format of %s contradicts %s".formatted(ValueParser.quote(text), evidence));
        }
    }

    /** Returns the convention for an ambiguous value, for which it may have to read the rest of the file. */
    Optional<T> findValue() {
        if (value == null) {
            scanFile.run();
        }
        return Optional.ofNullable(value);
    }
}
