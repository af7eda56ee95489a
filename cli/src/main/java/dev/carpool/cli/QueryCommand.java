package dev.carpool.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.bench.replay.CoordinatorClient;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a query's rows to standard output, and its snapshot to standard error. */
@Command(name = "query", description = "Runs one query and prints its rows, snapshot version and staleness.")
final class QueryCommand implements Callable<Integer> {
    private static final Pattern NUMERIC_TYPE = Pattern.compile("(smallint|integer|bigint|numeric|real|double).*");
    private static final Pattern NEEDS_CSV_QUOTES = Pattern.compile("\\A\\z|[\",\r\n]");

    private final PrintWriter output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Option(names = "--csv", description = "Prints CSV with a header. NULL is an empty field without quotes.")
    private boolean isCsv;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 300;

    @Option(names = "--min-version", paramLabel = "VERSION", description = "The lowest acceptable snapshot version.")
    private long minVersion;

    @Parameters(arity = "0..1", paramLabel = "SQL", description = "The query. Default: standard input.")
    private @Nullable String sql;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterEndpoints cluster = clientOptions.readEndpoints();
        String text = sql != null ? sql : new String(System.in.readAllBytes(), StandardCharsets.UTF_8);
        try (ApiClient api = new ApiClient(cluster)) {
            CoordinatorClient client = new CoordinatorClient(api, cluster.coordinators(), 0);
            JsonNode answer = runQuery(client, text);
            printPages(client, answer);
            System.err.printf(
                    "Rows: %d, snapshot version %s, staleness %s ms, query id %s%n",
                    answer.path("row_count").asLong(),
                    answer.path("snapshot_version"),
                    answer.path("staleness_ms"),
                    answer.path("query_id").asText());
            if (answer.path("stale").asBoolean()) {
                System.err.println("Warning: the answer is stale. Lagging sites: " + answer.path("lagging_sites"));
            }
        }
        return 0;
    }

    /** Returns the answer's first page. A signal that stops the process cancels the query. */
    private JsonNode runQuery(CoordinatorClient client, String text) throws InterruptedException {
        Duration timeout = Duration.ofSeconds(timeoutSeconds);
        String queryId = ClientOptions.requireSuccess(client.submitQuery(
                        text, UUID.randomUUID().toString(), timeout, minVersion, ClientOptions.getFailoverDeadline()))
                .path("query_id")
                .asText();
        Thread canceller = new Thread(() -> cancelQuery(client, queryId));
        Runtime.getRuntime().addShutdownHook(canceller);
        ApiClient.Response outcome =
                client.awaitQuery(queryId, ClientOptions.getFailoverDeadline() + timeout.toNanos());
        if (canceller.getState() == Thread.State.NEW) {
            Runtime.getRuntime().removeShutdownHook(canceller);
        }
        JsonNode answer = ClientOptions.requireSuccess(outcome);
        if (!answer.path("state").asText().equals("succeeded")) {
            throw new CarpoolException(
                    ErrorCode.QUERY_CANCELED,
                    "query_id=%s is unfinished after --timeout=%d".formatted(queryId, timeoutSeconds));
        }
        return answer;
    }

    private static void cancelQuery(CoordinatorClient client, String queryId) {
        try {
            client.cancelQuery(queryId);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void printPages(CoordinatorClient client, JsonNode firstPage) throws InterruptedException {
        TextTable table = new TextTable(
                output,
                firstPage
                        .path("columns")
                        .valueStream()
                        .map(column -> new TextTable.Column(
                                column.path("name").asText(),
                                NUMERIC_TYPE
                                        .matcher(column.path("type").asText())
                                        .matches()))
                        .toList());
        if (isCsv) {
            printCsvLine(firstPage.path("columns").valueStream().map(column -> column.path("name")));
        }
        JsonNode page = firstPage;
        while (true) {
            if (isCsv) {
                page.path("rows").forEach(row -> printCsvLine(row.valueStream()));
            } else {
                table.printRows(page.path("rows")
                        .valueStream()
                        .map(row -> row.valueStream()
                                .map(value -> value.asText("NULL"))
                                .toList())
                        .toList());
            }
            // checkError flushes.
            if (output.checkError()) {
                throw new UncheckedIOException(new IOException("Cannot write to standard output"));
            }
            if (!page.path("next_url").isTextual()) {
                return;
            }
            page = ClientOptions.requireSuccess(
                    client.readResource(page.path("next_url").asText(), ClientOptions.getFailoverDeadline()));
        }
    }

    private void printCsvLine(Stream<JsonNode> values) {
        output.println(values.map(value -> value.isTextual()
                                && NEEDS_CSV_QUOTES.matcher(value.asText()).find()
                        ? '"' + value.asText().replace("\"", "\"\"") + '"'
                        : value.asText(""))
                .collect(Collectors.joining(",")));
    }
}
