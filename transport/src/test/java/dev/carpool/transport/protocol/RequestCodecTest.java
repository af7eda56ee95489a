package dev.carpool.transport.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.transport.protocol.TransferKey.ReferenceStamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestCodecTest {
    private static final long VERSION = 1_798_761_600_000_000L;
    private static final Column AMOUNT = new Column("amount", SqlType.numeric(10, 2));

    private final RequestCodec encoder = new RequestCodec();
    private final RequestCodec decoder = new RequestCodec();

    @Test
    void staysConsistentWhileItsTablesEvict() {
        Random random = new Random(3);
        for (int round = 0; round < 300; round++) {
            List<SiteRequest> requests = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                requests.add(createFetch(random.nextInt(40_000), VERSION + random.nextInt(3000)));
            }
            requests.add(new SiteRequest.Advance(
                    VERSION, VERSION + round, Map.of("sales", List.of("a" + round)), List.of()));
            requests.add(new SiteRequest.Cancel(round));
            requests.add(new SiteRequest.GetStatistics());
            requests.add(new SiteRequest.CopyReferenceTables(VERSION, round));

            assertThat(decoder.decode(encoder.encode(requests))).isEqualTo(requests);
        }
    }

    @Test
    void bothEndsForgetLargeDefinitionsTogether() {
        int firstBytes = encoder.encode(List.of(createFetch(1, VERSION))).length;
        RequestCodec sender = new RequestCodec();
        Object first =
                decoder.decode(sender.encode(List.of(createFetch(1, VERSION)))).getFirst();
        for (int round = 0; round < 12; round++) {
            Literal text = new Literal(round + "x".repeat(1 << 20), SqlType.TEXT);
            List<SiteRequest> requests = List.of(new SiteRequest.Fetch(
                    new TransferKey(
                            new AggregateDefinition(new Source.Table("sales"), List.of(), List.of(text), List.of()),
                            IntRanges.ALL,
                            0,
                            VERSION,
                            TransferKey.ReferenceStamp.NONE),
                    List.of()));
            assertThat(decoder.decode(sender.encode(requests))).isEqualTo(requests);
        }

        byte[] repeated = sender.encode(List.of(createFetch(1, VERSION)));

        assertThat(repeated.length).isGreaterThan(firstBytes / 2);
        assertThat(decoder.decode(repeated)).containsExactly((SiteRequest) first);
    }

    @Test
    void sendsEachSubexpressionOnce() {
        int firstBytes = encoder.encode(List.of(createFetch(1, VERSION))).length;
        int repeatedBytes = encoder.encode(List.of(createFetch(1, VERSION))).length;
        int similarBytes = encoder.encode(List.of(createFetch(3, VERSION))).length;

        assertThat(firstBytes).isGreaterThan(100);
        assertThat(repeatedBytes).isEqualTo(8);
        assertThat(similarBytes).isLessThan(32);
    }

    @Test
    void refusesATruncatedPacket() {
        byte[] packet = encoder.encode(List.of(createFetch(1, VERSION)));
        for (int length = 1; length < packet.length; length++) {
            byte[] truncated = Arrays.copyOf(packet, length);
            assertThatThrownBy(() -> new RequestCodec().decode(truncated))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.PROTOCOL_VIOLATION);
        }
    }

    @Test
    void derivedSourceWithAnotherLiteralCostsFewBytesAndKeepsItsPlan() {
        int byteCount = 0;
        for (String amount : List.of("1", "2")) {
            RowPlan input = new RowPlan.Filter(
                    new RowPlan.Input("sales", List.of("amount"), List.of(AMOUNT)),
                    List.of(new Call(
                            ">",
                            "({0} > {1})",
                            List.of(AMOUNT, new Literal(amount, AMOUNT.type())),
                            SqlType.BOOLEAN,
                            false)));
            RowPlan.Query query = new RowPlan.Query(
                    new RowPlan.Limit(input, List.of(new RowPlan.SortKey(AMOUNT, true, false)), 300), List.of(AMOUNT));
            Source source = new Source.Derived(
                    "SELECT amount%s FROM sales WHERE amount > '%s' LIMIT 300".formatted(" ".repeat(500), amount),
                    List.of(AMOUNT),
                    Map.of("sales", List.of("amount")),
                    null,
                    300,
                    new Source.Structure(null, List.of(), query));
            SiteRequest fetch = new SiteRequest.Fetch(
                    new TransferKey(
                            new AggregateDefinition(source, List.of(), List.of(AMOUNT), List.of()),
                            IntRanges.ALL,
                            0,
                            VERSION,
                            new ReferenceStamp(VERSION - 5, List.of())),
                    List.of(VERSION));
            byte[] bytes = encoder.encode(List.of(fetch));
            byteCount = bytes.length;

            SiteRequest.Fetch decoded =
                    (SiteRequest.Fetch) decoder.decode(bytes).getFirst();
            assertThat(decoded).isEqualTo(fetch);
            assertThat(((Source.Derived) decoded.key().definition().source())
                            .structure()
                            .query())
                    .isEqualTo(query);
        }
        assertThat(byteCount).isLessThan(80);
    }

    private static SiteRequest createFetch(int bound, long version) {
        Source source = bound % 2 == 1
                ? new Source.Table("sales")
                : new Source.Derived("SELECT 'é' FROM sales", List.of(AMOUNT), Map.of("sales", List.of("amount")));
        Literal literal = new Literal(bound == 0 ? null : Integer.toString(bound), AMOUNT.type());
        AggregateDefinition definition = new AggregateDefinition(
                source,
                List.of(new Call(">", "({0} > {1})", List.of(AMOUNT, literal), SqlType.BOOLEAN, false)),
                List.of(new Lookup("sites", "region", List.of(AggregateRows.SITE), SqlType.TEXT)),
                List.of(Measure.of(Measure.Kind.SUM, AMOUNT)));
        ReferenceStamp stamp = new ReferenceStamp(VERSION - 5, List.of(1L));
        return new SiteRequest.Fetch(
                new TransferKey(definition, IntRanges.range(Integer.MIN_VALUE, 20_000), 0, version, stamp),
                List.of(version, version + 2));
    }
}
