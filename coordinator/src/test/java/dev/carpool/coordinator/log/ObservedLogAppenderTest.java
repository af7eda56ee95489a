package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.server.leader.LogAppender;
import org.junit.jupiter.api.Test;

class ObservedLogAppenderTest {
    private final List<String> calls = new ArrayList<>();
    private final LogAppender appender = (LogAppender) Proxy.newProxyInstance(
            LogAppender.class.getClassLoader(), new Class<?>[] {LogAppender.class}, (_, method, _) -> {
                calls.add(method.getName());
                return null;
            });
    private final LogAppender observed = ObservedLogAppender.wrap(appender, () -> calls.add("callback"));

    @Test
    void runsTheCallbackOnlyBeforeGetFollower() {
        observed.triggerHeartbeat();
        observed.getFollower();

        assertThat(calls).containsExactly("triggerHeartbeat", "callback", "getFollower");
    }

    /** This is how Ratis's leader removes an appender. */
    @Test
    void isRemovedFromAListByItselfAndByItsAppender() {
        for (LogAppender removed : List.of(appender, observed)) {
            List<LogAppender> senders = new CopyOnWriteArrayList<>(List.of(observed));

            assertThat(senders.removeAll(Collections.singleton(removed))).isTrue();
        }
    }
}
