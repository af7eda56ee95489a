package dev.carpool.bench.workload;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.WeightedSampler;
import java.util.List;
import java.util.SplittableRandom;

/** Draws a chain's dashboard pages by their popularity. */
final class PageSampler {
    private final Chain chain;
    private final List<PageTemplate> templates;
    private final WeightedSampler popularity;

    PageSampler(Chain chain, QueryTemplate.Group group) {
        this.chain = chain;
        templates = PageTemplate.readAll(group);
        popularity = new WeightedSampler(
                templates.stream().mapToDouble(PageTemplate::weight).toArray());
    }

    Page drawPage(SplittableRandom random) {
        return new Page(templates.get(popularity.sampleIndex(random)), chain, random);
    }
}
