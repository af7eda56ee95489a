package dev.carpool.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** One-step stream pipelines as loops, for code that runs for each query. Setting up a stream costs more than a short list does. */
public final class Lists {
    private Lists() {}

    public static <T, R> List<R> map(Collection<T> elements, Function<? super T, ? extends R> mapper) {
        List<R> results = new ArrayList<>(elements.size());
        for (T element : elements) {
            results.add(mapper.apply(element));
        }
        return Collections.unmodifiableList(results);
    }

    public static <T> List<T> filter(Collection<T> elements, Predicate<? super T> condition) {
        List<T> matches = new ArrayList<>(elements.size());
        for (T element : elements) {
            if (condition.test(element)) {
                matches.add(element);
            }
        }
        return Collections.unmodifiableList(matches);
    }

    public static <T> boolean anyMatch(Collection<T> elements, Predicate<? super T> condition) {
        for (T element : elements) {
            if (condition.test(element)) {
                return true;
            }
        }
        return false;
    }

    public static <T> boolean allMatch(Collection<T> elements, Predicate<? super T> condition) {
        for (T element : elements) {
            if (!condition.test(element)) {
                return false;
            }
        }
        return true;
    }
}
