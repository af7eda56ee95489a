package dev.carpool.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error with an SQLSTATE. The code and the message survive transport between nodes. */
public class CarpoolException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public CarpoolException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public CarpoolException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    /** Unwraps future wrappers. Any other exception type becomes INTERNAL_ERROR. */
    public static CarpoolException from(Throwable error) {
        if (error instanceof CarpoolException exception) {
            return exception;
        }
        Throwable cause = error.getCause();
        if (cause != null && (error instanceof CompletionException || error instanceof ExecutionException)) {
            return from(cause);
        }
        return new CarpoolException(ErrorCode.INTERNAL_ERROR, error.toString(), error);
    }

    /** Waits for a future, and throws its failure as {@link #from} converts it. */
    public static <T> T joinOrThrow(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw CarpoolException.from(e);
        }
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
