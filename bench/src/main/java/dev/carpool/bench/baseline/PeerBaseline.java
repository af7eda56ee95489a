package dev.carpool.bench.baseline;

import dev.carpool.bench.baseline.StratifiedSample.Unit;
import dev.carpool.bench.peer.PeerServer;
import dev.carpool.bench.peer.PeerSession;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Measures a peer, one query at a time, so that the proxy's count belongs to that query. Every answer is compared. */
final class PeerBaseline {
    private static final int PROGRESS_QUERY_COUNT = 50;

    private PeerBaseline() {}

    static BaselineResult measureBytes(Baseline baseline, Path program, BenchSpec spec, Consumer<String> progress)
            throws IOException, InterruptedException {
        StratifiedSample sample =
                StratifiedSample.ofQueries(spec.trace(), spec.replay().seed());
        int queryCount = 0;
        int violationCount = 0;
        try (PeerSession session = PeerSession.start(
                PeerServer.Kind.valueOf(baseline.name()),
                program,
                spec.dataDirectory(),
                spec.directory(),
                spec.concurrency())) {
            for (Supplier<List<Unit>> phase :
                    sample.getPhases(spec.sampleSize() == 0 ? spec.trace().size() : spec.sampleSize())) {
                for (Unit unit : phase.get()) {
                    String sql = unit.queries().getFirst().sql();
                    PeerSession.Outcome outcome = session.runQuery(sql);
                    sample.addObservation(unit, (double) outcome.bytes());
                    if (outcome.difference().isPresent()) {
                        violationCount++;
                        progress.accept("WRONG_ANSWER: %s; %s"
                                .formatted(outcome.difference().get(), sql));
                    }
                    if (++queryCount % PROGRESS_QUERY_COUNT == 0) {
                        progress.accept("%,d queries answered".formatted(queryCount));
                    }
                }
            }
        } catch (SQLException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_EXCEPTION, "%s failed: %s".formatted(baseline, e.getMessage()), e);
        }
        StratifiedSample.Estimate estimate = sample.estimateBytes(baseline, 0);
        return new BaselineResult(
                baseline,
                ByteCurve.fromIncrements(estimate.increments(), spec.durationMs()),
                spec.sampleSize() == 0 ? null : estimate.standardError(),
                new BaselineResult.AnswerCounts(queryCount, 0, 0, queryCount, violationCount));
    }
}
