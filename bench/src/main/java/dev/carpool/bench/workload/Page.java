package dev.carpool.bench.workload;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.Site;
import java.util.List;
import java.util.SplittableRandom;

/** An open dashboard page: panels that share the values of their filters, and that are sent together. */
final class Page {
    static final int MIN_PANEL_COUNT = 4;
    static final int MAX_PANEL_COUNT = 12;

    /** The placeholders that a viewer can change. */
    private static final List<String> FILTERS =
            List.of("stores", "products", "assortment", "category", "supplier", "since", "hours", "rolling_days");

    private static final int MAX_CHANGE_ATTEMPTS = 30;

    private final PageTemplate template;
    private final Chain chain;
    private final SplittableRandom random;
    private final ChainParameters parameters;

    Page(PageTemplate template, Chain chain, SplittableRandom random) {
        this.template = template;
        this.chain = chain;
        this.random = random;
        parameters = drawParameters();
        if (template.isForOneStore()) {
            // Every manager reads these pages, and a few do so far more often.
            Site store = random.nextBoolean()
                    ? Randomness.choose(random, chain.getStores())
                    : Randomness.chooseZipf(random, chain.getStores());
            parameters.setValue("stores", "AND s.site_id = " + store.id());
        }
    }

    List<TraceQuery> createQueries() {
        return template.panels().stream()
                .map(panel -> new QuerySession(panel.template(), parameters)
                        .createQuery(0)
                        .withKind(template.isForOneStore() ? "store-page" : panel.kind()))
                .toList();
    }

    /** Gives one of the page's filters another value. A tiny chain may have none. */
    void changeFilter() {
        List<String> filters = FILTERS.stream()
                .filter(filter -> !(template.isForOneStore() && filter.equals("stores")))
                .filter(filter -> template.panels().stream()
                        .anyMatch(panel -> panel.template().sql.contains("{" + filter + "}")))
                .toList();
        for (int attemptCount = 0; attemptCount < MAX_CHANGE_ATTEMPTS; attemptCount++) {
            String filter = Randomness.choose(random, filters);
            String value = drawParameters().getValue(filter);
            if (!value.equals(parameters.getValue(filter))) {
                parameters.setValue(filter, value);
                return;
            }
        }
    }

    private ChainParameters drawParameters() {
        return new ChainParameters(chain, Period.getHistory(chain.getSpec()), random);
    }
}
