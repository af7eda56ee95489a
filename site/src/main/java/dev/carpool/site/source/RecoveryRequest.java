package dev.carpool.site.source;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a site's {@code POST /v1/recovery}. */
record RecoveryRequest(
        @Nullable String mode,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<String> emptyTables,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<String> ignoredFields) {
    RecoveryRequest {
        if (!"import".equals(mode) && !"accept".equals(mode)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "mode=%s is not import or accept".formatted(mode));
        }
    }

    String describe() {
        return "mode=" + mode
                + (emptyTables.isEmpty() ? "" : ", empty_tables=" + emptyTables)
                + (ignoredFields.isEmpty() ? "" : ", ignored_fields=" + ignoredFields);
    }
}
