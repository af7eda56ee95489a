package dev.carpool.cli;

import dev.carpool.cli.cluster.JsonFiles;
import dev.carpool.cli.wan.LinkShaper;
import dev.carpool.cli.wan.PortForwarder;
import dev.carpool.cli.wan.WanConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The two processes that {@code cluster up --wan} starts. */
@Command(name = "wan", hidden = true)
final class WanCommand {
    private static final Duration RELOAD_INTERVAL = Duration.ofMillis(200);

    @Command(name = "shape")
    void shapeLinks(@Parameters Path configFile) throws IOException, InterruptedException {
        WanConfig config = JsonFiles.read(configFile, WanConfig.class);
        LinkShaper shaper = new LinkShaper(config);
        PortForwarder.listenInside(config);
        while (true) {
            Thread.sleep(RELOAD_INTERVAL);
            shaper.setConfig(JsonFiles.read(configFile, WanConfig.class));
        }
    }

    @Command(name = "forward")
    void forwardPorts(@Parameters Path configFile) throws IOException, InterruptedException {
        PortForwarder.listenOutside(JsonFiles.read(configFile, WanConfig.class));
        Thread.currentThread().join();
    }
}
