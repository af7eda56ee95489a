package dev.carpool.coordinator.log;

import dev.carpool.core.query.View;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The views in the query log. Their inputs form no cycle, and each input that is a view exists. */
public record ViewState(long version, Map<String, View> viewsByName) {
    static final ViewState INITIAL = new ViewState(1, Map.of());

    /** Returns whether a submission was compiled against the current views, or reads none. */
    public boolean permits(Submission submission) {
        long usedVersion = submission.context().namespace().viewVersion();
        return usedVersion == 0 || usedVersion == version;
    }

    /** Gives newOwnerName each view whose owner is not in remainingNames, so that no later user of that name owns it. */
    ViewState reassignViews(Set<String> remainingNames, String newOwnerName) {
        Map<String, View> views = new TreeMap<>(viewsByName);
        views.replaceAll(
                (_, view) -> remainingNames.contains(view.ownerName()) ? view : view.withOwnerName(newOwnerName));
        return views.equals(viewsByName) ? this : new ViewState(version + 1, views);
    }

    ViewState apply(Command.ChangeViews change) {
        if (change.expectedVersion() != version) {
            return this;
        }
        Map<String, View> views = new TreeMap<>(viewsByName);
        change.droppedNames().forEach(views::remove);
        change.storedViews().forEach(view -> views.put(view.name(), view));
        return new ViewState(version + 1, views);
    }
}
