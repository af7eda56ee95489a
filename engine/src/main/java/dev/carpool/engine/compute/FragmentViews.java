package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The views from which one request can compute its fragment. It is thread-safe. */
final class FragmentViews {
    private static final int MAX_SHARED_VIEW_COUNT = 8;

    /** This view and the shared ones assume that the distinct counts of dates and blocks add up. */
    final View ownView;

    /** The shared view that suits the fragment best; null if the blocks do not determine it. */
    final @Nullable View proposal;

    private final ScanSource source;
    private final AggregateDefinition fragment;
    private final ViewDefinitions definitions;
    private final SharedViews registry;
    private final Predicate<AggregateDefinition> isCovered;

    /** The roll-up from each view that has been considered, if the view can be both built and used. */
    private final Map<View, Optional<Rollup>> rollups = new ConcurrentHashMap<>();

    FragmentViews(ScanSource source, AggregateDefinition fragment, List<SiteBlocks> sites) {
        this.source = source;
        this.fragment = fragment;
        definitions = new ViewDefinitions(source.date());
        ownView = source.getView(definitions.defineOwnView(fragment, true));
        registry = ComputeCaches.getOrCompute(
                source.context().caches().summaries, List.of(source.getId()), SharedViews.class, SharedViews::new);
        isCovered = source.createCoverageTest(sites);
        proposal = source instanceof GroupedRows ? null : proposeSharedView();
    }

    /** Returns the view for a site at which a counted value may occur on two dates. */
    View getViewByCountedValues() {
        return source.getView(definitions.defineOwnView(fragment, false));
    }

    /** A view that is too large by date may still be compact for the exact dates of a split. */
    private @Nullable View proposeSharedView() {
        List<Column> summedColumns = registry.addSummedColumns(fragment).stream()
                .filter(column -> isCovered.test(new AggregateDefinition(
                        fragment.source(), List.of(), List.of(), List.of(Measure.of(Measure.Kind.SUM, column)))))
                .toList();

        View dated = source.getView(definitions.defineSharedView(ownView.definition, summedColumns, true));
        View view = (dated.isCompact() || ownView.isDated)
                ? dated
                : source.getView(definitions.defineSharedView(ownView.definition, summedColumns, false));
        if (!isCovered.test(view.definition)) {
            return null;
        }
        registry.proposeView(view);
        return view;
    }

    /** The result can change while a request is queued, as other requests propose and build views. */
    List<View> findSharedViews() {
        return proposal == null
                ? List.of()
                : registry.findCandidates(proposal).stream()
                        .filter(view -> findRollup(view).isPresent())
                        .limit(MAX_SHARED_VIEW_COUNT)
                        .toList();
    }

    Optional<Rollup> findRollup(View view) {
        return rollups.computeIfAbsent(
                view,
                _ -> Rollup.fromAggregateRows(
                                view.definition, fragment, source.context().catalog())
                        .filter(_ ->
                                source instanceof GroupedRows || (isCovered.test(view.definition) && canLookUp(view))));
    }

    /** Another fragment's view may read reference columns that this request has no snapshot of, or that have been dropped. */
    private boolean canLookUp(View view) {
        ComputeContext context = source.context();
        return view.equals(ownView)
                || view.definition
                        .streamExpressions()
                        .flatMap(Expressions::streamLookups)
                        .allMatch(lookup -> context.references() != null
                                && context.references().hasColumn(lookup.table(), lookup.column())
                                && context.catalog().isCurrent(lookup.table(), lookup.column()));
    }
}
