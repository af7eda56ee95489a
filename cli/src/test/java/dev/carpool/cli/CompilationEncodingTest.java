package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.protocol.DefinitionJson;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.SqlCompiler.Compilation;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader runs the compilation that a follower has encoded, so the encoding must lose nothing. */
class CompilationEncodingTest {
    @Test
    void compilationOfEveryTemplateIsEqualAfterDecoding(@TempDir Path directory) throws Exception {
        new DataGenerator(new ChainSpec(2, 1, 60, 20, 100, ChainSpec.DEFAULT_END_DATE, 1), directory)
                .generateSites(Set.of(), _ -> {});
        List<CompiledQuery> queries = new ArrayList<>();
        SqlCompiler compiler = new SqlCompiler(SchemaParser.parse(
                Files.readString(directory.resolve("schema.sql")),
                Set.of("sites", "products", "suppliers", "promotions", "calendar"),
                Settings.EMPTY));
        for (QueryTemplate.Group group : List.of(QueryTemplate.Group.ALL, QueryTemplate.Group.VARIED)) {
            for (TraceQuery query : WorkloadGenerator.generate(
                    directory, new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, group, 1, 1000, 600, 1))) {
                Compilation compilation =
                        compiler.compileUncached(query.bindClock(0, 0, 1).sql(), new QueryContext(0, "UTC", List.of()));
                byte[] bytes = DefinitionJson.MAPPER.writeValueAsBytes(compilation);
                assertThat(DefinitionJson.MAPPER.readValue(bytes, Compilation.class))
                        .as(query.sql())
                        .isEqualTo(compilation);
                queries.add(compilation.query());
            }
        }
        assertThat(queries)
                .anyMatch(query -> !query.reductions().isEmpty())
                .anyMatch(query -> !query.timestampBounds().isEmpty())
                .anyMatch(query -> query.partitioning() != null);
    }
}
