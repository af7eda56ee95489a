package dev.carpool.site.postgres;

/** The stream can no longer keep the store equal to the source, so the tables must be copied again. */
final class CopyRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CopyRequiredException(String reason) {
        super(reason);
    }
}
