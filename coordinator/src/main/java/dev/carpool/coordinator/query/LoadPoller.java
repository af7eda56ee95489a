package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.core.Json;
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
    private QueryScheduler.LoadReport report = QueryScheduler.LoadReport.EMPTY;

    LoadPoller(QueryLog log, SchedulerReports reports, AdmissionController admission, QueryRunner runner) {
        this.log = log;
        this.reports = reports;
        this.admission = admission;
        this.runner = runner;
    }

    /** Takes one sample of the load. Calls must not overlap. */
    void pollLoad() {
        try {
            report = Json.MAPPER.convertValue(
                    reports.getReport(SchedulerReports.Topic.LOAD, 0), QueryScheduler.LoadReport.class);
        } catch (RuntimeException e) {
            LOG.trace("The leader did not report; keeping report={}", report, e);
        }
        admission.observeLoad(createLoad(log, report));
        runner.findScheduler().ifPresent(scheduler -> scheduler.setRunningLimit(admission.getRunningLimit()));
    }

    static AdmissionController.Load createLoad(QueryLog log, QueryScheduler.LoadReport report) {
        List<Long> activeQueryIds = log.getTable().getActiveQueriesAfter(0).stream()
                .map(QueryRecord.Active::queryId)
                .toList();
        return new AdmissionController.Load(
                System.nanoTime(),
                log.getTable().getFinishedCount(),
                report.blockedCount(),
                activeQueryIds,
                report.relativeCosts());
    }
}
