package dev.carpool.coordinator.log;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * Runs a callback whenever Ratis's leader gets an appender's follower, which it does before it checks that follower's last
 * reply. Ratis casts the follower to its own class, so only the appender can be wrapped.
 */
record ObservedLogAppender(LogAppender appender, Runnable beforeGetFollower) implements InvocationHandler {
    static LogAppender wrap(LogAppender appender, Runnable beforeGetFollower) {
        return (LogAppender) Proxy.newProxyInstance(
                LogAppender.class.getClassLoader(),
                new Class<?>[] {LogAppender.class},
                new ObservedLogAppender(appender, beforeGetFollower));
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Appenders are compared by identity.
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("equals")) {
            // A failed appender asks the leader to remove it, and passes itself and not the proxy.
            return arguments[0] == proxy || arguments[0] == appender;
        }
        if (method.getName().equals("getFollower")) {
            beforeGetFollower.run();
        }
        try {
            return method.invoke(appender, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
