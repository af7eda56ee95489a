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

/** Takes one query from its submission to its last row, and records what happens in the history. */
final class QueryClient {
    /** How long past the query's timeout the client still asks for its outcome. */
    private static final Duration OUTCOME_GRACE_PERIOD = Duration.ofSeconds(60);

    private final CoordinatorClient client;
    private final HistoryWriter history;
    private final Submission submission;
    private final Duration timeout;
    private long deadlineNanos;

    QueryClient(
            ApiClient client,
            List<URI> coordinators,
            int coordinatorIndex,
            HistoryWriter history,
            Submission submission,
            Duration timeout) {
        this.client = new CoordinatorClient(client, coordinators, coordinatorIndex);
        this.history = history;
        this.submission = submission;
        this.timeout = timeout;
    }

    /** Submits the query and records its outcome. With isReread, it reads the outcome again at another coordinator. */
    void runQuery(boolean isReread) throws InterruptedException {
        history.append(submission);
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        ApiClient.Response response = client.submitQuery(
                submission.query().sql(),
                submission.key(),
                timeout,
                submission.minVersion(),
                submission.query().excludesSites(),
                deadlineNanos);
        if (response.status() != 202) {
            recordFailure(response.status(), response.description());
            return;
        }
        String queryId = response.body().path("query_id").asText();
        history.append(new Acknowledgement(submission.key(), queryId, System.currentTimeMillis()));
        deadlineNanos = System.nanoTime() + timeout.plus(OUTCOME_GRACE_PERIOD).toNanos();
        readOutcome(queryId);
        if (isReread) {
            client.switchCoordinator();
            readOutcome(queryId);
        }
    }

    private void readOutcome(String queryId) throws InterruptedException {
        ApiClient.Response response = client.awaitQuery(queryId, deadlineNanos);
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
            ApiClient.Response response =
                    client.readResource(page.path("next_url").asText(), deadlineNanos);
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
                readSiteIds(firstPage.path("lagging_sites")),
                readSiteIds(firstPage.path("excluded_sites")),
                firstPage.path("row_count").asLong(),
                rows,
                System.currentTimeMillis()));
    }

    private static List<Integer> readSiteIds(JsonNode array) {
        return array.valueStream().map(JsonNode::asInt).toList();
    }

    private void recordFailure(int status, String message) {
        history.append(new RequestFailure(submission.key(), status, message));
    }
}
