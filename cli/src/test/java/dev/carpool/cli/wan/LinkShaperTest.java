package dev.carpool.cli.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkShaperTest {
    /** A busy machine only makes the link slower, so the test asserts the limits and the seeded loss. */
    @Test
    void measuredLinkStaysWithinItsProfile() throws Exception {
        assumeTrue(
                new ProcessBuilder("unshare", "-Urn", "test", "-w", "/dev/net/tun")
                                .start()
                                .waitFor()
                        == 0,
                "user namespaces or /dev/net/tun are not available");
        Process probe = new ProcessBuilder(
                        "unshare",
                        "-Urn",
                        System.getProperty("java.home") + "/bin/java",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        TestingLinkProbe.class.getName(),
                        "2mbit,40ms,3%",
                        "1")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        double[] measured = Arrays.stream(
                        probe.inputReader().readAllAsString().strip().split(" ", -1))
                .mapToDouble(Double::parseDouble)
                .toArray();
        assertThat(measured[0]).as("Mbit/s").isLessThanOrEqualTo(2);
        assertThat(measured[1]).as("round trip in ms").isGreaterThanOrEqualTo(40);
        assertThat(measured[2]).as("loss in percent").isBetween(1.5, 5.0);
    }

    @Test
    void queueDrainsAtTheBandwidthAndDropsWhenFull() {
        LinkQueue queue = new LinkQueue(1, 0);
        LinkProfile profile = LinkProfile.parse("8mbit,10ms", 0);
        assertThat(queue.schedule(profile, 1000, 0)).hasValue(6_000_000);
        assertThat(queue.schedule(profile, 1000, 0)).hasValue(7_000_000);
        assertThat(IntStream.range(0, 200)
                        .filter(_ -> queue.schedule(profile, 1000, 0).isPresent()))
                .hasSize(99);
    }

    @Test
    void unknownProfileIsRefused() {
        assertThatThrownBy(() -> LinkProfile.parse("fast", 1))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_PARAMETER_VALUE))
                .hasMessageContaining("20mbit,40ms,0.5%");
    }
}
