package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The leader must not keep the definitions of finished queries without bound. */
class LargeDefinitionTest {
    private static final int MAX_BYTES = 4 << 20;
    private static final ClusterView VIEW = new ClusterView(
            new Topology(
                    List.of(),
                    List.of(new NodeAddress("hub-1", "localhost", 0, 0, "region")),
                    List.of(new SiteLink(1, "region", 50, 20)),
                    1000),
            Map.of("hub-1", IntRanges.of(1)),
            Map.of(),
            List.of());

    private final Planner planner = new Planner(TestingSimulation.CATALOG, SharingMode.FULL);
    private final WindowHistory history = new WindowHistory(new SimpleMeterRegistry(), MAX_BYTES);

    @Test
    void plannerAndHistoryReleaseOldDefinitions() {
        WeakReference<String> first = planWindow(0);
        for (int windowId = 1; windowId < 10; windowId++) {
            planWindow(windowId);
        }

        for (int attempt = 0; attempt < 10 && !first.refersTo(null); attempt++) {
            System.gc();
        }

        assertThat(first.refersTo(null)).isTrue();
        assertThat(history.getWindows().getLast().windowId).isEqualTo(9);
    }

    /** Returns the large constant of the window's only query. */
    private WeakReference<String> planWindow(int windowId) {
        String text = windowId + "x".repeat(1 << 20);
        Expression conjunct = new Expression.Call(
                "f",
                "f({0}, {1})",
                List.of(new Expression.Column("a", SqlType.INTEGER), new Expression.Literal(text, SqlType.TEXT)),
                SqlType.BOOLEAN,
                false);
        AggregateDefinition definition =
                new AggregateDefinition(new Source.Table("facts"), List.of(conjunct), List.of(), List.of());
        planner.admitDefinitions(List.of(definition), MAX_BYTES);
        WindowPlan plan = planner.plan(
                List.of(new QueryDemand(windowId, List.of(new Slice(definition, IntRanges.of(1), IntRanges.ALL)))),
                VIEW,
                Duration.ofMinutes(1));
        history.add(new PlacedWindow(
                windowId,
                new Window(1, 0, List.of(), List.of(), Window.Kind.COLD, false),
                plan,
                TestingSimulation.CATALOG,
                new TestingEventLoop()));
        return new WeakReference<>(text);
    }
}
