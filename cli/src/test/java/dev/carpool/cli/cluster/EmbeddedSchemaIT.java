package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Schema changes and writes that a cluster with the embedded source must refuse. */
class EmbeddedSchemaIT {
    @TempDir
    Path directory;

    @Test
    void aDroppedNameWaitsForEverySiteAndNoDefaultIsSkipped() throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            chain.start(1, 1, 1, 2);
            chain.cluster.stopNode(chain.cluster.readClusterFile().getNode("site-2"));
            setColumns(chain, "");

            assertThatThrownBy(() -> setColumns(chain, "amount bigint DEFAULT 9,"))
                    .hasMessageContaining("column sales.amount: sites [2] have not reported catalog_version=1");

            chain.cluster.startNode("site-2");
            chain.cluster.stopNode(chain.cluster.readClusterFile().getNode("site-2"));
            setColumns(chain, "amount bigint DEFAULT 9,");
            chain.cluster.startNode("site-2");
            assertThat(chain.querySum()).isEqualTo(18);

            assertThatThrownBy(() -> setColumns(chain, "amount bigint, day date DEFAULT current_date,"))
                    .hasMessageContaining("column \"day\" needs a value");
            setColumns(chain, "amount bigint DEFAULT length('abc'),");
            assertThatThrownBy(() -> upsertSale(chain, Map.of("sale_id", 2)))
                    .hasMessageContainingAll("status=400", "unsupported default");
            upsertSale(chain, Map.of("sale_id", 2, "amount", 0));
            assertThat(chain.querySum()).isEqualTo(18);

            // The catalog of an earlier release has no trace of such a default.
            setColumns(chain, "amount bigint,");
            Path schemaFile = chain.clusterDirectory.getSchemaFile();
            Files.writeString(
                    schemaFile,
                    Files.readString(schemaFile)
                            .replace("amount bigint", "amount bigint DEFAULT length('abc'), draft text"));
            new ClusterSchema(chain.clusterDirectory, _ -> {}).recordUnsupportedDefaults();
            assertThatThrownBy(() -> upsertSale(chain, Map.of("sale_id", 3, "amount", 0, "draft", "x")))
                    .hasMessageContainingAll("status=400", "draft");
            assertThatThrownBy(() -> upsertSale(chain, Map.of("sale_id", 3)))
                    .hasMessageContainingAll("status=400", "unsupported default");
        }
    }

    private void setColumns(TestingCluster chain, String columnsSql) throws Exception {
        Path file = Files.writeString(directory.resolve("new.sql"), """
CREATE TABLE products (product_id integer PRIMARY KEY, name text NOT NULL);
CREATE TABLE sales (site_id integer, sale_id integer, %s PRIMARY KEY (site_id, sale_id));""".formatted(columnsSql));
        new ClusterSchema(chain.clusterDirectory, _ -> {}).setSchema(file, Map.of(), false, true);
    }

    private static void upsertSale(TestingCluster chain, Map<String, Object> row) throws Exception {
        chain.send(
                chain.cluster.readClusterFile().getNode("site-1"),
                "/v1/transactions",
                Map.of("changes", List.of(Map.of("table", "sales", "operation", "upsert", "row", row))));
    }
}
