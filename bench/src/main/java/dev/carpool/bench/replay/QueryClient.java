package dev.carpool.bench.replay;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.history.HistoryEvent.Acknowledgement;
import dev.carpool.bench.history.HistoryEvent.Answer;
import dev.carpool.bench.history.HistoryEvent.QueryError;
import dev.carpool.bench.history.HistoryEvent.RequestFailure;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.history.HistoryWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes one query from its submission to its last row, and moves to the next coordinator when one does not respond. */
final class QueryClient {
    private static final long POLL_WAIT_MS = 3000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    /** How long past the query's timeout the client still asks for its outcome. */
    private static final Duration OUTCOME_GRACE_PERIOD = Duration.ofSeconds(60);

    private record QueryRequest(String sql, String idempotencyKey, long timeoutMs, long minVersion) {}

    private final ApiClient client;
    private final List<URI> coordinators;
    private final HistoryWriter history;
    private final Submission submission;
    private final Duration timeout;
    private int coordinatorIndex;
    private long deadlineNanos;

    QueryClient(
            ApiClient client,
            List<URI> coordinators,
            int coordinatorIndex,
            HistoryWriter history,
            Submission submission,
            Duration timeout) {
        this.client = client;
        this.coordinators = coordinators;
        this.coordinatorIndex = coordinatorIndex;
        this.history = history;
        this.submission = submission;
        this.timeout = timeout;
    }

    /** Submits the query and records its outcome. With isReread, it reads the outcome again at another coordinator. */
    void runQuery(boolean isReread) throws InterruptedException {
        history.append(submission);
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        ApiClient.Response response = sendWithRetries(
                "/v1/queries",
                new QueryRequest(
                        submission.query().sql(), submission.key(), timeout.toMillis(), submission.minVersion()));
        if (response.status() != 202) {
            recordFailure(response.status(), response.description());
            return;
        }
        String queryId = response.body().path("query_id").asText();
        history.append(new Acknowledgement(submission.key(), queryId, System.currentTimeMillis()));
        deadlineNanos = System.nanoTime() + timeout.plus(OUTCOME_GRACE_PERIOD).toNanos();
        readOutcome(queryId);
        if (isReread) {
            coordinatorIndex++;
            readOutcome(queryId);
        }
    }

    private void readOutcome(String queryId) throws InterruptedException {
        do {
            ApiClient.Response response = sendWithRetries("/v1/queries/" + queryId + "?wait_ms=" + POLL_WAIT_MS, null);
            if (response.status() != 200) {
                recordFailure(response.status(), response.description());
                return;
            }
            String state = response.body().path("state").asText();
            if (state.equals("succeeded")) {
                readAnswer(response.body());
                return;
            }
            if (state.equals("failed") || state.equals("cancelled")) {
                JsonNode error = response.body().path("error");
                history.append(new QueryError(
                        submission.key(),
                        error.path("code").asText(),
                        error.path("message").asText(),
                        System.currentTimeMillis()));
                return;
            }
        } while (!isPastDeadline());
        recordFailure(
                200,
                "query_id=%s is unfinished %d s after its timeout"
                        .formatted(queryId, OUTCOME_GRACE_PERIOD.toSeconds()));
    }

    private void readAnswer(JsonNode firstPage) throws InterruptedException {
        List<List<@Nullable String>> rows = new ArrayList<>();
        JsonNode page = firstPage;
        while (true) {
            for (JsonNode row : page.path("rows")) {
                List<@Nullable String> values = new ArrayList<>(row.size());
                row.forEach(value -> values.add(value.textValue()));
                rows.add(values);
            }
            if (!page.path("next_url").isTextual()) {
                break;
            }
            ApiClient.Response response = sendWithRetries(page.path("next_url").asText(), null);
            page = response.body();
            if (response.status() != 200 || !page.path("snapshot_version").equals(firstPage.path("snapshot_version"))) {
                recordFailure(
                        response.status(),
                        "a later page is missing or has another snapshot_version: " + response.description());
                return;
            }
        }
        history.append(new Answer(
                submission.key(),
                firstPage.path("snapshot_version").asLong(),
                firstPage.path("completed_at_ms").asLong(),
                firstPage.path("staleness_ms").asLong(),
                firstPage.path("stale").asBoolean(),
                firstPage
                        .path("lagging_sites")
                        .valueStream()
                        .map(JsonNode::asInt)
                        .toList(),
                firstPage.path("row_count").asLong(),
                rows,
                System.currentTimeMillis()));
    }

    private ApiClient.Response sendWithRetries(String path, @Nullable Object body) throws InterruptedException {
        while (true) {
            ApiClient.Response response = client.sendRequest(
                    coordinators.get(coordinatorIndex % coordinators.size()), path, body, REQUEST_TIMEOUT);
            // A 429 refuses a submission for good, but only delays a read.
            boolean isRetryable = response.isOutcomeUnknown() || (response.status() == 429 && body == null);
            if (!isRetryable || isPastDeadline()) {
                return response;
            }
            coordinatorIndex++;
            Thread.sleep(RETRY_DELAY);
        }
    }

    private boolean isPastDeadline() {
        return System.nanoTime() - deadlineNanos > 0;
    }

    private void recordFailure(int status, String message) {
        history.append(new RequestFailure(submission.key(), status, message));
    }
}
