package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Relates the namespace of a submission to the commits of views and saved tables.
 *
 * @param definitionVersion the {@link ViewState#definitionVersion} at which the names were resolved; 0 if they need no check
 * @param preferredVersion a lower bound of the snapshot version, unless an unavailable site holds the query below it
 * @param isFixed whether the log must not give the tables other rows than the namespace has
 * @param stateVersion the {@link ViewState#version} from which a fixed namespace was taken; otherwise 0
 * @param maxVersion the last snapshot version before the first commit that the namespace lacks; 0 until there is one
 * @param rerunCount the number of answers that the log has rejected
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record RelationVersions(
        long definitionVersion,
        long preferredVersion,
        boolean isFixed,
        long stateVersion,
        long maxVersion,
        int rerunCount) {
    /** Those of a submission before version 5 of the query log. */
    static final RelationVersions NONE = new RelationVersions(0, 0, false, 0, 0, 0);

    /** For a namespace that is known to be right at its pinned version. */
    public static final RelationVersions FIXED = new RelationVersions(0, 0, true, 0, 0, 0);

    /** {@code fixedState} is null if the log may give the query newer rows. */
    public static RelationVersions create(
            long definitionVersion, long preferredVersion, @Nullable ViewState fixedState) {
        return new RelationVersions(
                definitionVersion,
                preferredVersion,
                fixedState != null,
                fixedState == null ? 0 : fixedState.version(),
                0,
                0);
    }

    public RelationVersions withMaxVersion(long newMaxVersion) {
        return new RelationVersions(
                definitionVersion, preferredVersion, isFixed, stateVersion, newMaxVersion, rerunCount);
    }

    /** Every later commit is above the rejected answer, so the next run is final. */
    RelationVersions createRerun() {
        return equals(NONE) ? this : new RelationVersions(definitionVersion, 0, true, 0, 0, rerunCount + 1);
    }
}
