package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.query.CompiledQuery;
import io.micrometer.core.instrument.Metrics;

/** Applies the admission limits to a submission, before and after its compilation. */
final class QueryAdmission {
    private final AdmissionController controller;
    private final QueryTextLimit textLimit;
    private final RetentionLimit retentionLimit;
    private final RawRowAdmission rawRowAdmission;

    QueryAdmission(
            AdmissionController controller,
            QueryTextLimit textLimit,
            RetentionLimit retentionLimit,
            RawRowAdmission rawRowAdmission) {
        this.controller = controller;
        this.textLimit = textLimit;
        this.retentionLimit = retentionLimit;
        this.rawRowAdmission = rawRowAdmission;
    }

    /** Reserves slots until {@link #releaseSlots} is called, or throws {@link OverloadException}. */
    void reserveSlots(Submission submission) {
        try {
            retentionLimit.checkCount(submission.userName());
            controller.reserve(submission.userName(), submission.getSlotCount(), submission.limits());
            try {
                textLimit.reserve(submission.userName(), submission.getExcessLength());
            } catch (OverloadException e) {
                controller.release(submission.userName(), submission.getSlotCount());
                throw e;
            }
        } catch (OverloadException e) {
            Metrics.counter("carpool.queries.refused").increment();
            throw e;
        }
    }

    /** Applies the limits that depend on a query's result columns and on whether it returns raw rows. */
    void admitCompiledQuery(Submission submission, CompiledQuery compiled) {
        retentionLimit.checkColumns(ExplainPrefix.getResultColumns(submission.explainMode(), compiled.columns()));
        if (compiled.returnsEveryRow()) {
            rawRowAdmission.admitQuery(submission.userName());
        }
    }

    void releaseSlots(Submission submission) {
        textLimit.release(submission.userName(), submission.getExcessLength());
        controller.release(submission.userName(), submission.getSlotCount());
    }
}
