package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.syntax.Token;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a client has said about a query's origin. Only the history reads it, so it is part of no cache key.
 *
 * @param leadingComments the text before the statement, if the submitted SQL omits it
 * @param trailingComments the same for the text after it
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record QueryLabel(String applicationName, String leadingComments, String trailingComments) {
    public static final QueryLabel EMPTY = new QueryLabel("", "", "");

    private static final int MAX_COMMENT_LENGTH = 1024;

    public QueryLabel {
        applicationName = Token.truncateIdentifier(Objects.requireNonNullElse(applicationName, ""));
        leadingComments = cutComments(Objects.requireNonNullElse(leadingComments, ""));
        trailingComments = cutComments(Objects.requireNonNullElse(trailingComments, ""));
    }

    /** Returns null if all three texts are empty. */
    public static @Nullable QueryLabel of(String applicationName, String leadingComments, String trailingComments) {
        return applicationName.isEmpty() && leadingComments.isEmpty() && trailingComments.isEmpty()
                ? null
                : new QueryLabel(applicationName, leadingComments, trailingComments);
    }

    /** A cut text becomes one closed comment, so that the history's SQL still has the statement's tokens. */
    private static String cutComments(String text) {
        if (text.length() <= MAX_COMMENT_LENGTH) {
            return text;
        }
        String start = text.substring(0, text.offsetByCodePoints(MAX_COMMENT_LENGTH - 16, -1));
        return "/* " + start.replace('*', ' ') + "... */";
    }
}
