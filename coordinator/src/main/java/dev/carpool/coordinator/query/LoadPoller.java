package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the current load to the admission controller, and passes its running limit to this node's scheduler. */
final class LoadPoller {
    private static final Logger LOG = LoggerFactory.getLogger(LoadPoller.class);

    private final QueryLog log;
    private final SchedulerReports reports;
    private final AdmissionController admission;
    private final QueryRunner runner;
    private int blockedCount;

    LoadPoller(QueryLog log, SchedulerReports reports, AdmissionController admission, QueryRunner runner) {
        this.log = log;
        this.reports = reports;
        this.admission = admission;
        this.runner = runner;
    }

    /** Takes one sample of the load. Calls must not overlap. */
    void pollLoad() {
        try {
            blockedCount = reports.getReport(SchedulerReports.Topic.BLOCKED_QUERY_COUNT, 0)
                    .asInt();
        } catch (RuntimeException e) {
            LOG.trace("The leader did not report; keeping blocked_count={}", blockedCount, e);
        }
        admission.observeLoad(createLoad(log, blockedCount));
        runner.findScheduler().ifPresent(scheduler -> scheduler.setRunningLimit(admission.getRunningLimit()));
    }

    static AdmissionController.Load createLoad(QueryLog log, int blockedCount) {
        List<Long> activeQueryIds = log.getTable().getActiveQueriesAfter(0).stream()
                .map(QueryRecord.Active::queryId)
                .toList();
        return new AdmissionController.Load(
                System.nanoTime(), log.getTable().getFinishedCount(), blockedCount, activeQueryIds);
    }
}
