package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.core.query.View;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A CREATE VIEW or DROP VIEW. A transaction applies it to its own copy of the views, and again to the latest at commit. */
public sealed interface ViewChange {
    /** Bounds the memory of the query log, and the time to load the catalog. */
    int MAX_VIEW_COUNT = 2000;

    int MAX_VIEW_COUNT_PER_ANALYST = 200;
    int MAX_SQL_LENGTH = 32_768;

    /** Changes the map, or throws PostgreSQL's error. */
    void applyTo(Map<String, View> views, User user);

    /** CREATE [OR REPLACE] VIEW. */
    record Create(View view, boolean allowsReplacement) implements ViewChange {
        @Override
        public void applyTo(Map<String, View> views, User user) {
            View old = views.get(view.name());
            if (old == null) {
                checkCount(views, user);
            } else {
                checkReplacement(old, user);
            }
            if (view.sql().length() > MAX_SQL_LENGTH) {
                throw fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "the view's query has %d characters; the limit is %d",
                        view.sql().length(),
                        MAX_SQL_LENGTH);
            }
            Set<String> dependentNames = findDependents(views, List.of(view.name()));
            view.inputs().forEach((name, input) -> {
                View current = views.get(name);
                if (input.isView() && dependentNames.contains(name)) {
                    throw fail(ErrorCode.INVALID_RECURSION, "view \"%s\" would depend on itself", view.name());
                }
                if (input.isView()
                        && (current == null || !current.getColumnNames().containsAll(input.columnNames()))) {
                    throw fail(ErrorCode.SERIALIZATION_FAILURE, "view \"%s\" was dropped concurrently", name);
                }
            });
            views.put(view.name(), old == null ? view : view.withOwnerName(old.ownerName()));
        }

        private static void checkCount(Map<String, View> views, User user) {
            long ownedCount = views.values().stream()
                    .filter(other -> other.ownerName().equals(user.name()))
                    .count();
            if (views.size() >= MAX_VIEW_COUNT
                    || (user.role() != UserRole.OPERATOR && ownedCount >= MAX_VIEW_COUNT_PER_ANALYST)) {
                throw fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "a cluster holds at most %d views, and an analyst owns at most %d",
                        MAX_VIEW_COUNT,
                        MAX_VIEW_COUNT_PER_ANALYST);
            }
        }

        private void checkReplacement(View old, User user) {
            if (!allowsReplacement) {
                throw fail(ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists", view.name());
            }
            checkOwner(old, user);
            if (Collections.indexOfSubList(formatColumns(view), formatColumns(old)) != 0
                    || IntStream.range(0, old.columns().size()).anyMatch(index -> changesScale(old, index))) {
                throw fail(
                        ErrorCode.INVALID_TABLE_DEFINITION,
                        "cannot drop, rename or change the type of a column of view \"%s\"; drop the view first",
                        view.name());
            }
        }

        /** A view from before scales were stored has none, and may get any. */
        private boolean changesScale(View old, int columnIndex) {
            SqlType type = old.columns().get(columnIndex).type();
            return type.isExactNumber()
                    && !type.equals(view.columns().get(columnIndex).type());
        }

        private static List<List<String>> formatColumns(View view) {
            return view.columns().stream()
                    .map(column -> List.of(column.name(), column.type().getPostgresName()))
                    .toList();
        }
    }

    /** DROP VIEW. */
    record Drop(List<String> names, boolean allowsMissing, boolean isCascade) implements ViewChange {
        @Override
        public void applyTo(Map<String, View> views, User user) {
            for (String name : names) {
                View view = views.get(name);
                if (view != null) {
                    checkOwner(view, user);
                } else {
                    checkMissingView(name);
                }
            }
            Set<String> droppedNames = findDependents(views, names);
            if (!isCascade && !names.containsAll(droppedNames)) {
                throw fail(
                        ErrorCode.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop view %s because other views depend on it; CASCADE drops them too",
                        String.join(", ", names));
            }
            views.keySet().removeAll(droppedNames);
        }

        /** Returns the statement without the hidden views, which it treats like missing ones. */
        Drop excludeHiddenViews(Predicate<String> isHidden) {
            names.stream().filter(isHidden).forEach(this::checkMissingView);
            return new Drop(names.stream().filter(isHidden.negate()).toList(), allowsMissing, isCascade);
        }

        /** Returns the views that CASCADE drops in addition to {@code names}. */
        List<String> findUnnamedDependents(Map<String, View> views) {
            return findDependents(views, names).stream()
                    .filter(name -> !names.contains(name))
                    .sorted()
                    .toList();
        }

        private void checkMissingView(String name) {
            if (!allowsMissing) {
                throw fail(ErrorCode.UNDEFINED_TABLE, "view \"%s\" does not exist", name);
            }
        }
    }

    private static void checkOwner(View view, User user) {
        if (user.role() != UserRole.OPERATOR && !view.ownerName().equals(user.name())) {
            throw fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "must be owner of view %s", view.name());
        }
    }

    /** Returns the given names, and those of the views that read them directly or indirectly. */
    private static Set<String> findDependents(Map<String, View> views, List<String> names) {
        Set<String> found = new HashSet<>(names);
        for (int previousCount = 0; previousCount < found.size(); ) {
            previousCount = found.size();
            for (View view : views.values()) {
                if (view.streamInputViewNames().anyMatch(found::contains)) {
                    found.add(view.name());
                }
            }
        }
        return found;
    }
}
