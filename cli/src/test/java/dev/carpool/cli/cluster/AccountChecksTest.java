package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountChecksTest {
    @TempDir
    Path directory;

    @Test
    void sourceNeedsASiteId() throws IOException {
        Path file = Files.writeString(directory.resolve("topology.json"), """
                {"schema": "schema.sql", "coordinators": [{"host": "a"}], "hubs": [{"host": "b"}],
                 "sites": [{"site_id": 0, "host": "c"}], "users": [{"name": "till", "role": "source"}]}""");

        assertThatThrownBy(() -> ClusterSpec.read(file)).hasMessageContaining("needs a site_id");
    }

    @Test
    void analystHasNoSiteId() {
        List<ClusterSpec.Account> accounts =
                List.of(new ClusterSpec.Account("manager", "analyst", 2, Map.of(), null, null));

        assertThatThrownBy(() -> UserFile.update(directory.resolve("users.json"), accounts))
                .hasMessageContaining("only a source");
    }

    @Test
    void invalidByteaOutputIsAcceptedOnlyIfTheUserHasIt() throws IOException {
        Path file = directory.resolve("users.json");
        UserFile.update(file, List.of(createAnalyst("ana", "escape")));
        Files.writeString(file, Files.readString(file).replace("\"escape\"", "\"base64\""));

        UserFile users = UserFile.update(file, List.of(createAnalyst("ana", "base64"), createAnalyst("bob", "HEX")));

        assertThatThrownBy(() -> users.withAccount("ana", createAnalyst("ana", "escaep")))
                .hasMessageContainingAll("bytea_output", "escaep");
        assertThatThrownBy(() -> users.withAccounts(List.of(createAnalyst("eve", "base64"))))
                .hasMessageContainingAll("bytea_output", "base64");
    }

    private static ClusterSpec.Account createAnalyst(String name, String byteaOutput) {
        return new ClusterSpec.Account(name, "analyst", 0, Map.of("bytea_output", byteaOutput), null, null);
    }
}
