package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class UserCommandsTest {
    @Test
    void mergesGrantsOnOneTable() {
        UserCommands.SetUser command = CommandLine.populateCommand(
                new UserCommands.SetUser(),
                "--directory=cluster",
                "ann",
                "--table=sales=a,b",
                "--table=stock",
                "--table=sales=c");

        assertThat(command.mergeTableGrants()).isEqualTo(Map.of("sales", Set.of("a", "b", "c"), "stock", Set.of("*")));
    }
}
