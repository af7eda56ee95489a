package dev.carpool.bench.replay;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one client's requests, and moves to the next coordinator when one does not respond. Not thread-safe. */
public final class CoordinatorClient {
    private static final long POLL_WAIT_MS = 3000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ApiClient client;
    private final List<URI> coordinators;
    private int coordinatorIndex;

    private record QueryRequest(
            String sql,
            String idempotencyKey,
            long timeoutMs,
            long minVersion,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String unavailableSites) {}

    public CoordinatorClient(ApiClient client, List<URI> coordinators, int coordinatorIndex) {
        this.client = client;
        this.coordinators = coordinators;
        this.coordinatorIndex = coordinatorIndex;
    }

    /** Returns the acknowledgement or the refusal. The outcome is unknown only if deadlineNanos has passed. */
    public ApiClient.Response submitQuery(
            String sql, String idempotencyKey, Duration timeout, long minVersion, long deadlineNanos)
            throws InterruptedException {
        return submitQuery(sql, idempotencyKey, timeout, minVersion, false, deadlineNanos);
    }

    ApiClient.Response submitQuery(
            String sql,
            String idempotencyKey,
            Duration timeout,
            long minVersion,
            boolean excludesSites,
            long deadlineNanos)
            throws InterruptedException {
        return sendWithRetries(
                "/v1/queries",
                new QueryRequest(sql, idempotencyKey, timeout.toMillis(), minVersion, excludesSites ? "exclude" : null),
                deadlineNanos);
    }

    /** Polls until the query has finished, a request has failed or deadlineNanos has passed. */
    public ApiClient.Response awaitQuery(String queryId, long deadlineNanos) throws InterruptedException {
        while (true) {
            ApiClient.Response response =
                    readResource("/v1/queries/" + queryId + "?wait_ms=" + POLL_WAIT_MS, deadlineNanos);
            String state = response.body().path("state").asText();
            if (!(state.equals("queued") || state.equals("running")) || System.nanoTime() - deadlineNanos > 0) {
                return response;
            }
        }
    }

    public ApiClient.Response readResource(String path, long deadlineNanos) throws InterruptedException {
        return sendWithRetries(path, null, deadlineNanos);
    }

    /** Makes one attempt. If it fails, the query ends at its timeout. */
    public ApiClient.Response cancelQuery(String queryId) throws InterruptedException {
        return client.sendRequest("DELETE", getCoordinator(), "/v1/queries/" + queryId, null, REQUEST_TIMEOUT);
    }

    void switchCoordinator() {
        coordinatorIndex++;
    }

    private URI getCoordinator() {
        return coordinators.get(coordinatorIndex % coordinators.size());
    }

    private ApiClient.Response sendWithRetries(String path, @Nullable Object body, long deadlineNanos)
            throws InterruptedException {
        while (true) {
            ApiClient.Response response = client.sendRequest(getCoordinator(), path, body, REQUEST_TIMEOUT);
            // A 429 refuses a submission for good, but only delays a read.
            boolean isRetryable = response.isOutcomeUnknown() || (response.status() == 429 && body == null);
            if (!isRetryable || System.nanoTime() - deadlineNanos > 0) {
                return response;
            }
            switchCoordinator();
            Thread.sleep(RETRY_DELAY);
        }
    }
}
