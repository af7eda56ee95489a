package dev.carpool.engine.compute;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.TimestampBounds;
import dev.carpool.sql.SqlCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The fragments that a hub reads for the queries of a workload's trace. */
final class TestingTrace {
    private static final int BURST_INTERVAL_S = 900;

    private final SqlCompiler compiler;
    private final List<JsonNode> queries = new ArrayList<>();

    /**
     * One fragment of a query.
     *
     * @param second the time since the start of its step
     */
    record Read(String template, String sql, Fragment fragment, FragmentUse use, long second) {}

    TestingTrace(Catalog catalog, Path file) throws IOException {
        compiler = new SqlCompiler(catalog);
        for (String line : Files.readAllLines(file).stream().skip(1).toList()) {
            queries.add(Json.MAPPER.readTree(line));
        }
    }

    /** Returns the distinct reads of the burst with an index. */
    List<Read> listBurst(int index) {
        Map<Fragment, Read> reads = new LinkedHashMap<>();
        listReads(index, false, BURST_INTERVAL_S).forEach(read -> reads.putIfAbsent(read.fragment(), read));
        return List.copyOf(reads.values());
    }

    /** Returns the reads of the ordinary traffic that follows the burst with an index. */
    List<Read> listTraffic(int index, int durationSeconds) {
        return listReads(index, true, durationSeconds);
    }

    private List<Read> listReads(int index, boolean isOrdinary, int durationSeconds) {
        List<Read> reads = new ArrayList<>();
        for (JsonNode query : queries) {
            long second = query.get("time_ms").asLong() / 1000 - (long) index * BURST_INTERVAL_S;
            if (second >= 0
                    && second < durationSeconds
                    && query.get("phase").asText().startsWith("between") == isOrdinary) {
                String sql = query.get("sql").asText();
                addReads(
                        compiler.compile(sql, new QueryContext(0, "UTC", List.of())),
                        query.get("template").asText(),
                        sql,
                        second,
                        reads);
            }
        }
        return reads;
    }

    /** Each timestamp is on its row's date. The deferred input of a join is left out, since it depends on the other. */
    private static void addReads(CompiledQuery compiled, String template, String sql, long second, List<Read> reads) {
        CompiledQuery query = compiled;
        for (TimestampBounds bounds : compiled.timestampBounds()) {
            addReads(bounds.dayQuery(), "day_query", sql, second, reads);
            query = TimestampBounds.splitFragment(
                    query,
                    bounds.fragmentIndex(),
                    bounds.conjuncts(),
                    bounds.possibleDays(),
                    IntRanges.ALL.subtract(bounds.certainDays()));
        }
        for (int index = 0; index < query.fragments().size(); index++) {
            Fragment fragment = query.fragments().get(index);
            FragmentUse use = query.partitioning() == null
                    ? FragmentUse.ALL_ROWS
                    : query.partitioning().findUse(query.getInputIndex(index), fragment.definition());
            if (!use.isDeferred()) {
                reads.add(new Read(
                        template, sql, fragment, query.edgeInputs().isEmpty() ? use : use.toPartial(), second));
            }
        }
    }
}
