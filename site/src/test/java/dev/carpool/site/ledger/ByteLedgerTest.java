package dev.carpool.site.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.site.ledger.ByteLedger.QueryBytes;
import dev.carpool.site.ledger.ByteLedger.Totals;
import dev.carpool.site.ledger.ByteLedger.TransferBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class ByteLedgerTest {
    @TempDir
    Path directory;

    private Duration clockOffset = Duration.ZERO;
    private Instant now = Instant.EPOCH;

    @Test
    void dividesEachTransferExactlyAmongItsQueries() {
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L, 2L, 3L)).accept(100);
        ledger.openTransfer(5, "hub-1", List.of(3L)).accept(7);
        ledger.openTransfer(5, "hub-2", List.of()).accept(9);

        assertThat(ledger.getQueries())
                .containsExactly(
                        new QueryBytes(null, 9),
                        new QueryBytes("1", 33),
                        new QueryBytes("2", 33),
                        new QueryBytes("3", 41));
        assertThat(ledger.getTotals().transferBytesSent()).isEqualTo(116);
    }

    @Test
    void expiresOverlappingTransfersByTheirLastBytesAfterARestart() {
        ByteLedger ledger = openLedger();
        LongConsumer longTransfer = ledger.openTransfer(5, "hub-1", List.of(1L));
        longTransfer.accept(100);
        ledger.openTransfer(5, "hub-2", List.of(2L)).accept(7);
        now = now.plus(Duration.ofHours(1));
        longTransfer.accept(20);
        ledger.flush();
        now = now.plus(Duration.ofMinutes(90));

        assertThat(openLedger().getQueries()).containsExactly(new QueryBytes(null, 7), new QueryBytes("1", 120));
    }

    @Test
    void jumpOfTheWallClockExpiresNoTransfer() {
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L)).accept(100);
        clockOffset = Duration.ofHours(4);
        ledger.flush();

        assertThat(ledger.getQueries()).containsExactly(new QueryBytes("1", 100));
    }

    @Test
    void reportsExpiredTransfersUnderANullId() {
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L)).accept(100);
        now = now.plus(Duration.ofHours(3));
        ledger.openTransfer(6, "hub-1", List.of(2L)).accept(20);
        ledger.flush();

        for (ByteLedger instance : List.of(ledger, openLedger())) {
            assertThat(instance.getTransfers())
                    .containsExactly(
                            new TransferBytes(null, null, null, 100, List.of()),
                            new TransferBytes("site-7-2", 6L, "hub-1", 20, List.of("2")));
            assertThat(instance.getQueries()).containsExactly(new QueryBytes(null, 100), new QueryBytes("2", 20));
        }
    }

    @Test
    void recoversUpToATornUpdate() throws IOException {
        ByteLedger ledger = openLedger();
        LongConsumer transfer = ledger.openTransfer(5, "hub-1", List.of(1L));
        transfer.accept(100);
        ledger.addControlBytes(3);
        ledger.addReceivedBytes(4);
        ledger.flush();
        transfer.accept(50);
        ledger.flush();
        byte[] content = Files.readAllBytes(getPath());
        Files.write(getPath(), Arrays.copyOf(content, content.length - 1));

        ByteLedger recovered = openLedger();

        assertThat(recovered.getTotals()).isEqualTo(new Totals(100, 3, 4));
        assertThat(recovered.getQueries()).containsExactly(new QueryBytes("1", 100));
    }

    @Test
    void keepsItsFileBounded() throws IOException {
        ByteLedger ledger = openLedger();
        List<Long> queryIds = IntStream.range(0, 10_000).mapToObj(Long::valueOf).toList();
        for (int index = 0; index < 400; index++) {
            now = now.plus(Duration.ofHours(1));
            ledger.openTransfer(5, "hub-1", queryIds).accept(1);
            ledger.flush();
        }

        assertThat(Files.size(getPath())).isLessThan(1_200_000);
        assertThat(openLedger().getTotals().transferBytesSent()).isEqualTo(400);
    }

    @Test
    void keepsItsTotalsWhicheverByteIsDamaged() throws IOException {
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L)).accept(100);
        ledger.flush();
        openLedger();
        byte[] content = Files.readAllBytes(getPath());
        for (int index = 0; index < content.length; index++) {
            byte[] damaged = content.clone();
            damaged[index] ^= 4;
            Files.write(getPath(), damaged);
            assertThat(openLedger().getTotals()).isEqualTo(new Totals(100, 0, 0));
        }
    }

    @Test
    void reportsAFileWithoutAnIntactUpdate() throws IOException {
        assertThat(openLedger().findDamage()).isEmpty();
        Files.write(getPath(), new byte[] {9});
        now = now.plusSeconds(1);
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L)).accept(100);

        assertThat(ledger.findDamage()).get().asString().contains("start again at 0");
        assertThat(ledger.getTransfers()).map(TransferBytes::transferId).containsExactly("site-7-1000");
    }

    @Test
    void neverLosesTotalsThatItHasReported() {
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L)).accept(100);
        Totals reported = ledger.readDurably(ledger::getTotals);
        assertThat(openLedger().getTotals()).isEqualTo(reported);
    }

    @Test
    @ExpectedToFail(value = "kill_loses_ledger_entries", withExceptions = AssertionFailedError.class)
    void keepsUnreadBytesAfterAKill() {
        ByteLedger ledger = openLedger();
        ledger.openTransfer(5, "hub-1", List.of(1L)).accept(100);
        assertThat(openLedger().getTotals().transferBytesSent()).isEqualTo(100);
    }

    private ByteLedger openLedger() {
        return new ByteLedger(
                getPath(),
                "site-7",
                Duration.ofHours(2),
                () -> now.plus(clockOffset),
                () -> Duration.ofMillis(now.toEpochMilli()).toNanos());
    }

    private Path getPath() {
        return directory.resolve("ledger");
    }
}
