package dev.carpool.coordinator.log;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SavedTable;

/** Decides whether an answer has the views and saved rows of its snapshot version. */
sealed interface AnswerCheck {
    record Accept() implements AnswerCheck {}

    /** The query runs once more, pinned to a version. */
    record Rerun(Submission submission) implements AnswerCheck {}

    record Fail(ErrorCode code, String message) implements AnswerCheck {}

    /**
     * After a commit at or below {@code version}, the query gets that commit's rows. The log cannot resolve names again, nor apply a
     * transaction's own changes, so such a query instead reads the last version before the commit.
     */
    static AnswerCheck checkAnswer(Submission submission, long version, ViewState views, Redefinitions redefinitions) {
        RelationVersions versions = submission.relationVersions();
        Namespace namespace = submission.context().namespace();
        boolean lacksCommit = versions.maxVersion() != 0 && version > versions.maxVersion();
        if (versions.isFixed()) {
            return lacksCommit ? rewindQuery(submission) : new Accept();
        }
        Namespace expected = views.findRevisions(namespace, version).orElse(null);
        if (expected == null) {
            return new Fail(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "A saved table has changed too often since snapshot version " + version);
        }
        boolean hasOtherRows = !expected.equals(namespace);
        if (lacksCommit
                && versions.definitionVersion() != views.definitionVersion()
                && (hasOtherRows
                        || namespace.views().values().stream()
                                .anyMatch(view -> !view.isTemporary()
                                        && (views.lacksDefinition(view)
                                                || redefinitions.isRedefinedAfter(
                                                        view.name(), versions.maxVersion()))))) {
            return rewindQuery(submission);
        }
        return hasOtherRows
                ? new Rerun(submission.withTables(expected, version, versions.createRerun()))
                : new Accept();
    }

    private static AnswerCheck rewindQuery(Submission submission) {
        RelationVersions versions = submission.relationVersions();
        if (submission.isPast()) {
            return new Fail(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "as_of_version=%d cannot be read: a relation was replaced while the query ran"
                            .formatted(submission.pinnedVersion()));
        }
        if (versions.maxVersion() < submission.minVersion()
                || versions.maxVersion() == SavedTable.BEFORE_CREATION_VERSION) {
            return new Fail(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of views or saved tables");
        }
        return new Rerun(
                submission.withTables(submission.context().namespace(), versions.maxVersion(), versions.createRerun()));
    }
}
