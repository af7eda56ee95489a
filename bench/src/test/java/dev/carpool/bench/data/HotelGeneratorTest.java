package dev.carpool.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.bench.oracle.Oracle;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotelGeneratorTest {
    private static final ChainSpec SPEC = new ChainSpec(2, 0, 200, 100, 60, ChainSpec.DEFAULT_END_DATE, 1);

    @Test
    void everyTemplateSelectsGeneratedRows(@TempDir Path directory) throws Exception {
        Path dataDirectory = directory.resolve("data");
        long rowCount = new HotelGenerator(SPEC, dataDirectory).generateSites(Set.of());
        assertThat(SourceRows.countFileRows(dataDirectory).count()).isEqualTo(rowCount);

        Set<String> templatesWithRows = new HashSet<>();
        try (Oracle oracle =
                new Oracle(Files.readString(dataDirectory.resolve("schema.sql")), dataDirectory, directory)) {
            for (TraceQuery query : WorkloadGenerator.generate(
                    dataDirectory,
                    new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD, 1, 1, 2000, 1))) {
                if (!templatesWithRows.contains(query.template())
                        && oracle.queryRows(query.sql()).stream().anyMatch(row -> row.getLast() != null)) {
                    templatesWithRows.add(query.template());
                }
            }
        }
        assertThat(templatesWithRows)
                .hasSameSizeAs(QueryTemplate.Group.STANDARD.readTemplates(HotelGenerator.SCHEMA_NAME));
        assertThatThrownBy(() -> new DataGenerator(SPEC, dataDirectory).generateSites(Set.of(), _ -> {}))
                .hasMessageContaining("holds a hotel group");
    }
}
